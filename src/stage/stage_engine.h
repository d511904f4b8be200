#pragma once

#include <memory>
#include <span>

#include "base/bytes.h"
#include "base/digest.h"
#include "base/error.h"
#include "base/ids.h"
#include "base/microbatch_set.h"
#include "codec/boundary_codec.h"
#include "codec/errors.h"
#include "stage/state_info.h"
#include "stage/sum_shard.h"

namespace farpipe {

class Activations;  // What one microbatch's forward pass keeps. Pins the state and codec it used.
class Dataset;
class GradientSum;  // The integer sums of a set of microbatches of one step.
class MicrobatchReader;
class StageState;  // One stage's immutable state after one step.
class ThreadPool;
struct RunDefinition;
struct StageContext;

using StatePtr = std::shared_ptr<const StageState>;

const StateInfo& GetStateInfo(const StageState& state);
// Hashes the integer total from which ApplyUpdate computed `state`. Zero for any other state.
Digest GetTotalDigest(const StageState& state);
// The canonical encoding, which is what a checkpoint stores. Does not copy.
SharedBytes GetStateBytes(const StatePtr& state);
// The codec version that the next stage needs for the messages of `step`, where `step` is one that
// `state` can compute. Validation of state n uses the codec of step n + 1 + GetMaxDelay().
SharedBytes GetCodecBytes(const StatePtr& state, Step step);
// This stage's term of the projector gradient and its codebook statistics from the state's step.
// The previous stage needs it for its next update. Never empty, except on stage 0.
SharedBytes GetFeedbackBytes(const StatePtr& state);

// What enters a stage in the forward direction. Both are empty on stage 0, which reads the data.
struct StageInput {
  CodecPtr codec;
  SharedBytes message;
};

struct ForwardResult {
  std::shared_ptr<Activations> activations;
  SharedBytes message;  // For the next stage; empty on the last.
};

struct ValidationResult {
  SharedBytes message;   // For the next stage; empty on the last.
  int64_t loss_sum = 0;  // In fixed point, on the last stage.
};

// Converts the total of ValidationResult::loss_sum over all validation microbatches to a mean.
double ComputeValidationLoss(const RunDefinition& definition, int64_t loss_sum);

// The pure functions that make up one stage's part of a step. All methods are thread-safe for
// distinct Activations objects, except that a GradientSum must not change while it is encoded.
// Results do not depend on `pool`.
//
// State n can compute the tasks of step n + 1, and those of step n + 2 whose
// RunDefinition::GetWeightDelay is 1, with identical results whichever state is used.
class StageEngine {
 public:
  // `dataset` may be null except on stage 0.
  StageEngine(std::shared_ptr<const RunDefinition> definition, Digest run_id, Stage stage,
              std::shared_ptr<const Dataset> dataset);

  // The stage's parameters and layouts (stage/stage_context.h).
  const StageContext& context() const { return *context_; }

  StatePtr CreateInitialState(ThreadPool& pool) const;
  // Throws Error if `bytes` is damaged, belongs to another run or stage, or has a projector that
  // is not orthonormal.
  StatePtr DecodeState(SharedBytes bytes, ThreadPool& pool) const;
  // Decodes the previous stage's GetCodecBytes for `step`. Throws RefusalError.
  CodecPtr DecodeCodec(Step step, SharedBytes bytes, ThreadPool& pool) const;

  ForwardResult RunForward(const StatePtr& state, Step step, Microbatch microbatch,
                           const StageInput& input, ThreadPool& pool) const;
  // The input-gradient task. `gradient_message` is empty on the last stage. Returns the message for
  // the previous stage, empty on stage 0. After a RefusalError, `activations` is still usable.
  SharedBytes RunBackward(Activations& activations, const SharedBytes& gradient_message,
                          ThreadPool& pool) const;
  // Throw ArithmeticError unless the result of RunForward or RunBackward can be decoded.
  void VerifyActivationMessage(const StatePtr& state, Step step, Microbatch microbatch,
                               ByteSpan message, ThreadPool& pool) const;
  void VerifyGradientMessage(const CodecPtr& input_codec, Step step, Microbatch microbatch,
                             ByteSpan message, ThreadPool& pool) const;
  // The weight-gradient task, after RunBackward. Adds the microbatch to `sum` (sign 1), subtracts
  // it exactly (sign -1), or only hashes it (`sum` null). Adding a member or subtracting a
  // non-member is an invariant violation. Returns a digest of the microbatch's output messages and
  // rounded gradients.
  Digest RunWeightGradient(Activations& activations, GradientSum* sum, int sign,
                           ThreadPool& pool) const;
  // The forward pass of one validation microbatch, with the weights after the step of `state`.
  // A positive `microbatch_count` replaces training.validation_microbatches.
  ValidationResult RunValidation(const StatePtr& state, Microbatch microbatch,
                                 const StageInput& input, ThreadPool& pool,
                                 int microbatch_count = 0) const;

  std::shared_ptr<GradientSum> CreateSum(Step step) const;
  // A lossless encoding that names its step and its set of microbatches. `compact` spends CPU time
  // on entropy coding, for sums that cross a slow link; decoders accept both forms.
  SharedBytes EncodeSum(const GradientSum& sum, bool compact, ThreadPool& pool,
                        SumShard shard = {}) const;
  // Returns `shard` of the total of encoded sums or shards. Throws RefusalError if one is damaged,
  // their sets overlap, or they lack a block.
  SharedBytes MergeSums(Step step, std::span<const SharedBytes> sums, bool compact,
                        ThreadPool& pool, SumShard shard = {}) const;
  // See VerifySumValues.
  void VerifySum(Step step, const SharedBytes& sum, ThreadPool& pool) const;
  // Returns the state after the next step. `sums` must partition that step's microbatches, and
  // `feedback` is GetFeedbackBytes of the next stage's state at the step of `parent` (empty on the
  // last stage); otherwise throws RefusalError.
  StatePtr ApplyUpdate(const StatePtr& parent, std::span<const SharedBytes> sums,
                       const SharedBytes& feedback, ThreadPool& pool) const;

  // Upper bounds, for memory budgets and for refusing oversized objects.
  size_t GetActivationSizeBytes() const;
  size_t GetStateSizeBytes() const { return state_size_bytes_; }

 private:
  std::shared_ptr<const StageContext> context_;
  std::shared_ptr<const MicrobatchReader> reader_;
  size_t state_size_bytes_;  // Computing it allocates the codec's matrices.
};

}  // namespace farpipe
