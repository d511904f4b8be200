#pragma once

#include <memory>
#include <optional>
#include <span>
#include <vector>

#include "stage/gradient_sum.h"
#include "stage/matrix_direction.h"
#include "stage/stage_state.h"

namespace farpipe {

// One update of a stage's state. Call either UpdateParameters, or PrepareMatrices and then
// ApplyDirection for each matrix; both give the same bits. Finish comes last.
class StageUpdate {
 public:
  // See StageEngine::ApplyUpdate. References `context`. `sums` are those of `segment`, which is the
  // whole sum or segment 0.
  StageUpdate(const StageContext& context, StatePtr parent, std::span<const SharedBytes> sums,
              const SharedBytes& feedback, ThreadPool& pool, SumShard segment = {});
  // Adds the total of the next segment. `sums` have no other blocks. Throws RefusalError.
  void DecodeSegment(SumShard segment, std::span<const SharedBytes> sums, ThreadPool& pool);

  // Updates those whose segments have been decoded since the last call.
  void UpdateParameters(ThreadPool& pool);

  // Does everything but the orthogonalizations. Returns their inputs, which outlast this object, in
  // the order of ListMuonParameters.
  std::vector<MatrixInput> PrepareMatrices(ThreadPool& pool);
  // `direction` is ComputeDirection of that input. Thread-safe for distinct matrices.
  void ApplyDirection(size_t matrix_index, ByteSpan direction, ThreadPool& pool);

  // Throws NonFiniteError.
  StatePtr Finish() &&;

 private:
  // Of the total gradient or of a codec term.
  MatrixView<float> GetTensor(size_t index);
  Terms CopyTerms(size_t first_index, size_t end_index);
  IndexRange GetParameterRange(SumShard segment) const;
  TensorUpdate DescribeTensorUpdate(size_t index);
  // Writes what follows from the parameter's new weights.
  void FinishParameter(size_t index);
  double ComputeWeightNorm() const;

  const StageContext& context_;
  StatePtr parent_;
  Step step_;
  double schedule_factor_;
  std::shared_ptr<Buffer<float>> total_;
  ScalarSums scalars_;
  Digest total_digest_;
  // Segments descend through the parameters. These are the lowest that are decoded and updated.
  size_t decoded_begin_;
  size_t updated_begin_;
  std::optional<StateBuilder> builder_;
  std::vector<size_t> matrix_parameters_;  // The index of each matrix among the parameters.
  // By parameter.
  std::vector<double> gradient_square_sums_;
  std::vector<double> clip_scales_;
  std::vector<double> weight_square_sums_;
};

}  // namespace farpipe
