#pragma once

// The codec of one boundary. Stage p is the "owner" of boundary p and stage p + 1 its "receiver".
// All matrices are row-major fp32; activations and gradients are row_count x hidden_size.

#include <cstdint>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/digest.h"
#include "base/ids.h"
#include "codec/errors.h"
#include "codec/layout.h"
#include "codec/loss_mask.h"
#include "kernels/matrix.h"
#include "kernels/number_format.h"
#include "kernels/projected_rows.h"
#include "kernels/thread_pool.h"

namespace farpipe {

class CodecVersion;   // One immutable version, named by its content digest.
class CodecState;     // The owner's immutable state after one step.
struct OwnerPass;     // What the owner keeps of one microbatch. Pins the version.
struct ReceiverPass;  // What the receiver keeps of one microbatch. Pins the version.
struct CodecContext;

using CodecPtr = std::shared_ptr<const CodecVersion>;
using CodecStatePtr = std::shared_ptr<const CodecState>;

// A term is a tensor that each microbatch contributes and the stage sums over the step's
// microbatches, like a parameter gradient but without clipping, scaling or an optimizer.
struct TermShape {
  std::string name;
  int row_count = 0;
  int column_count = 0;
};
using Terms = std::vector<std::vector<float>>;  // One tensor per TermShape, in the same order.

Digest GetCodecDigest(const CodecVersion& codec);
SharedBytes GetCodecBytes(const CodecVersion& codec);
// The orthonormal hidden_size x rank matrix B of the forward direction: X' = X B B^T before
// quantization. Empty on an uncompressed boundary.
std::span<const float> GetProjector(const CodecVersion& codec);
// Returns the codec digest in the header of a boundary message, without decoding the message.
// Throws RefusalError if the message is shorter than a header.
Digest GetMessageCodecDigest(ByteSpan message);

// The canonical encoding, to embed in the stage's state.
ByteSpan GetCodecStateBytes(const CodecState& state);
// State n holds the versions of steps n + 1 to n + 1 + update_delay.
CodecPtr GetCodecVersion(const CodecState& state, Step step);
// "orthogonality_error", "retained_energy", "quantization_error", "codebook_use" and others.
const std::map<std::string, double>& GetCodecMetrics(const CodecState& state);

struct EncodedActivations {
  SharedBytes message;
  std::shared_ptr<OwnerPass> pass;  // Null for validation.
};

struct DecodedActivations {
  std::vector<int32_t> tokens;  // sequence_length + 1 IDs per sequence, all below vocab_size.
  Matrix<float> hidden;         // From DecodeActivationCodes: the codes, with `rank` columns.
  std::shared_ptr<ReceiverPass> pass;  // Null for validation.
  LossMask loss_mask;
};

// Thread-safe for distinct passes. No result depends on `pool` or on the instruction set. Decoders
// throw RefusalError before they modify anything; encoders throw NonFiniteError.
class BoundaryCodec {
 public:
  // With kInt8, a subspace with axis weights projects and expands its gradients in int8.
  BoundaryCodec(const PipelineShape& shape, const BoundaryLayout& layout, Digest run_id,
                Stage boundary, uint64_t seed, NumberFormat model_format = NumberFormat::kBf16);

  const BoundaryLayout& layout() const;

  // Owner, per microbatch. `kind` is kActivation (`step` is the version's) or kValidation.
  EncodedActivations EncodeActivations(const CodecPtr& version, MessageKind kind, Step step,
                                       Microbatch microbatch, std::span<const int32_t> tokens,
                                       std::span<const float> hidden, ThreadPool& pool,
                                       LossMask loss_mask = {}) const;
  // Succeeds at most once per pass.
  Matrix<float> DecodeGradient(OwnerPass& pass, ByteSpan message, ThreadPool& pool) const;
  // After DecodeGradient. Repeatable.
  Terms ComputeOwnerTerms(const OwnerPass& pass, ThreadPool& pool) const;

  // Throws ArithmeticError unless `message`, which this machine has just encoded with `version`,
  // can be decoded.
  void VerifyOwnMessage(const CodecPtr& version, MessageKind kind, Step step, Microbatch microbatch,
                        ByteSpan message, ThreadPool& pool) const;

  // Receiver, per microbatch.
  DecodedActivations DecodeActivations(const CodecPtr& version, MessageKind kind, Step step,
                                       Microbatch microbatch, ByteSpan message,
                                       ThreadPool& pool) const;
  SharedBytes EncodeGradient(ReceiverPass& pass, std::span<const float> gradient,
                             ThreadPool& pool) const;
  // After EncodeGradient. Repeatable.
  Terms ComputeReceiverTerms(const ReceiverPass& pass, ThreadPool& pool) const;

  // Training on a subspace, for a caller that projects and expands by itself. Decoded codes are
  // along the forward axes, and a `sample` holds the rows of GetProjectorRows.
  RowSelection GetProjectorRows(Microbatch microbatch) const;
  EncodedActivations EncodeActivationCodes(const CodecPtr& version, Step step,
                                           Microbatch microbatch, std::span<const int32_t> tokens,
                                           ProjectedRows hidden, ThreadPool& pool,
                                           LossMask loss_mask = {}) const;
  DecodedActivations DecodeActivationCodes(const CodecPtr& version, Step step,
                                           Microbatch microbatch, ByteSpan message,
                                           ThreadPool& pool) const;
  SharedBytes EncodeGradientCodes(ReceiverPass& pass, ProjectedRows gradient,
                                  ThreadPool& pool) const;
  Matrix<float> DecodeGradientCodes(OwnerPass& pass, ByteSpan message, ThreadPool& pool) const;

  // Both are empty on an uncompressed boundary.
  std::vector<TermShape> ListOwnerTerms() const;
  std::vector<TermShape> ListReceiverTerms() const;
  // Upper bounds on the memory of each pass until its gradient arrives, and on GetCodecStateBytes.
  size_t GetOwnerPassSizeBytes() const;
  size_t GetReceiverPassSizeBytes() const;
  size_t GetStateSizeBytes() const;

  // Receiver, per step.
  CodecPtr DecodeVersion(Step step, SharedBytes bytes, ThreadPool& pool) const;
  // `sums` are the totals of ComputeReceiverTerms over `step`; empty for step 0. Never returns an
  // empty result.
  Bytes EncodeFeedback(Step step, const Terms& sums) const;

  // Owner, per step. `previous_run_state`, if not empty, is GetCodecStateBytes from another run
  // with the same hidden size and rank, whose projector is carried over.
  CodecStatePtr CreateInitialState(ThreadPool& pool, ByteSpan previous_run_state = {}) const;
  // The same with a hidden_size x rank `projector` that has orthonormal columns.
  CodecStatePtr CreateInitialState(ThreadPool& pool, Matrix<float> projector) const;
  // Throws Error if `bytes` is malformed or the projector is not orthonormal.
  CodecStatePtr DecodeState(ByteSpan bytes, ThreadPool& pool) const;
  // Returns state n from state n - 1. `sums` are the totals of ComputeOwnerTerms over step n; they
  // are stored for the next update. This update applies those of step n - 1 together with
  // `feedback`, the receiver's EncodeFeedback of step n - 1. `projector_rate` is
  // CompressionSettings::projector_step times the scheduled learning rate.
  CodecStatePtr UpdateState(const CodecState& parent, Terms sums, ByteSpan feedback,
                            double projector_rate, ThreadPool& pool) const;

  // For a fork. Whether this codec can use the states and the feedback of `parent` as they are.
  bool SharesStates(const BoundaryCodec& parent) const;
  // Otherwise: returns a state of the same step that keeps as much of the projector and its
  // statistics as the layout allows. Its first update ignores the feedback.
  CodecStatePtr ConvertState(const BoundaryCodec& parent, const CodecState& parent_state,
                             ThreadPool& pool) const;

 private:
  std::shared_ptr<const CodecContext> context_;
};

}  // namespace farpipe
