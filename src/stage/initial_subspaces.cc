#include "stage/initial_subspaces.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <set>

#include "codec/anchors.h"
#include "codec/codec_state.h"
#include "codec/matrix_util.h"
#include "optimizer/stiefel.h"
#include "stage/initial_weights.h"

namespace farpipe {
namespace {

// Rounding to bf16 changes a value by at most this share, and a product of two by twice as much.
constexpr double kBf16RelativeError = 1.0 / 256;

// Throws Error unless the tensor has this shape and finite values.
Matrix<float> ReadMatrix(const InitialWeights& weights, const std::string& name, size_t row_count,
                         size_t column_count) {
  const std::vector<size_t> shape = weights.GetShape(name);
  if (shape.empty()) throw Error("tensor {} is missing", name);
  if (shape != std::vector{row_count, column_count}) {
    throw Error("tensor {} has shape [{}], but the model needs [{}, {}]", name,
                fmt::join(shape, ", "), row_count, column_count);
  }
  Matrix<float> matrix(row_count, column_count);
  weights.ReadTensor(name, matrix.span());
  return matrix;
}

size_t GetColumnCount(const InitialWeights& weights, const std::string& name) {
  const std::vector<size_t> shape = weights.GetShape(name);
  return shape.size() == 2 && shape[0] > 0 ? shape[1] : 0;
}

// Whether `exported` is a basis of the subspace of `trained`, after the rounding of each row to
// 8 bits in a codec version and to bf16 in an export.
bool HasSameSubspace(const Matrix<float>& exported, const Matrix<float>& trained,
                     ThreadPool& pool) {
  constexpr double kMaxCode = 127;
  const Matrix<float> projected =
      ComputeProduct(trained, ComputeProduct(Transpose(trained), exported, pool), pool);
  std::vector<double> square_errors(exported.column_count());
  double square_step_sum = 0;
  for (size_t row = 0; row < exported.row_count(); ++row) {
    double step = 0;
    for (size_t column = 0; column < exported.column_count(); ++column) {
      const double error = exported(row, column) - projected(row, column);
      square_errors[column] += error * error;
      step = std::max(step, std::abs(exported(row, column)) / kMaxCode);
    }
    square_step_sum += step * step;
  }
  return std::sqrt(std::ranges::max(square_errors)) <=
         std::sqrt(square_step_sum) + kBf16RelativeError;
}

void CheckProjector(const RunDefinition& definition, Stage boundary, int rank) {
  const ScopedFlushToZero flush_to_zero;
  const InitialWeights& weights = *definition.initial_weights;
  const std::string name = GetProjectorName(boundary);
  const Matrix<float> projector = ReadMatrix(weights, name, definition.model.hidden_size, rank);
  ThreadPool pool;
  if (const double error = MeasureOrthogonalityError(projector.view(), pool);
      error > 3 * kBf16RelativeError) {
    throw Error(
        "tensor {} is not orthonormal: max|B^T B - I| is {:.2g}; it must stay frozen during "
        "fine-tuning and must not be averaged, so restore it from the export",
        name, error);
  }
  const SharedBytes state = weights.GetCodecState(boundary, rank);
  if (state.empty()) return;
  Matrix<float> trained(projector.row_count(), projector.column_count());
  ReadSavedProjector(state.span(), trained);
  if (HasSameSubspace(projector, trained, pool)) return;
  throw Error(
      "tensor {0} differs from the projector in tensor {1}; restore it from the export, or remove "
      "{2} to start from the changed {0}",
      name, GetCodecStateName(boundary), kCodecStatesFileName);
}

// The expansion is a constant of the run.
void CheckExpansion(const RunDefinition& definition, Stage stage, int anchor_rank) {
  const std::string name = GetAnchorExpansionName(stage);
  const Matrix<float> given =
      ReadMatrix(*definition.initial_weights, name, definition.model.hidden_size, anchor_rank);
  const Anchors anchors(definition.GetPipelineShape(), anchor_rank,
                        definition.compression.axis_aligned);
  const std::span<const float> expected(anchors.GetExpansion().data, given.span().size());
  constexpr double kHalfPrecisionStep = 6e-8;  // Between subnormal fp16 values.
  if (std::ranges::equal(given.span(), expected, [](float value, float expected_value) {
        return std::abs(value - expected_value) <=
               kBf16RelativeError * std::abs(expected_value) + kHalfPrecisionStep;
      })) {
    return;
  }
  throw Error(
      "tensor {} differs from this run's, which is a constant; it must stay frozen during "
      "fine-tuning, so restore it from the export, and leave compression.axis_aligned unset",
      name);
}

// Returns the names of the tensors that it has checked.
std::set<std::string> CheckSubspacesAreKept(const RunDefinition& definition) {
  const StartingPoint& start = definition.starting_point;
  const CompressionLayout layout =
      ResolveCompression(definition.compression, definition.GetPipelineShape());
  if (layout.boundaries.size() < start.ranks.size()) {
    throw Error(
        "the model depends on the projectors of {} boundaries, but model.layers_per_stage has {}; "
        "set compression.rank = 0 to discard them, which raises the loss",
        start.ranks.size(), layout.boundaries.size());
  }
  std::set<std::string> names;
  for (Stage boundary; boundary.value() < std::ssize(start.ranks); ++boundary) {
    const BoundaryLayout& own = layout.boundaries[boundary.value()];
    const int rank = own.IsSubspace() ? own.rank : 0;
    if (rank != start.ranks[boundary.value()]) {
      throw Error(
          "the model was trained with a subspace of rank {} at boundary {}, but this run would "
          "have rank {}; leave compression.rank, compression.bits and compression.standard_model "
          "unset, lower compression.ratio, or raise the tokens per step",
          start.ranks[boundary.value()], boundary, rank);
    }
    if (rank > 0) {
      CheckProjector(definition, boundary, rank);
      names.insert({GetProjectorName(boundary), GetCodecStateName(boundary)});
    }
    const Stage stage = boundary + 1;
    const int anchor_rank = layout.anchor_ranks[stage.value()];
    const size_t trained_rank =
        GetColumnCount(*definition.initial_weights, GetAnchorTableName(stage));
    if (std::cmp_not_equal(anchor_rank, trained_rank)) {
      throw Error(
          "this run would change the rank of tensor {} from {} to {}; leave compression.anchors "
          "and compression.anchor_rank unset",
          GetAnchorTableName(stage), trained_rank, anchor_rank);
    }
    if (anchor_rank > 0) {
      CheckExpansion(definition, stage, anchor_rank);
      names.insert({GetAnchorTableName(stage), GetAnchorExpansionName(stage)});
    }
  }
  for (int index = static_cast<int>(start.ranks.size()); index < std::ssize(layout.boundaries);
       ++index) {
    const auto given = definition.compression.boundaries.find(index);
    if (!layout.boundaries[index].IsSubspace() ||
        (given != definition.compression.boundaries.end() && given->second.rank != 0)) {
      continue;
    }
    throw Error(
        "the model has no projector at boundary {0}, and an untrained one raises the loss; set "
        "compression.boundary.{0}.ratio = 1, or compression.boundary.{0}.rank = {1} to add one",
        index, layout.boundaries[index].rank);
  }
  return names;
}

}  // namespace

void CheckAllTensorsAreUsed(const RunDefinition& definition) {
  const StartingPoint& start = definition.starting_point;
  const bool discards_subspaces = start.has_projectors && start.ranks.empty();
  std::set<std::string> used_names;
  if (!start.ranks.empty()) used_names = CheckSubspacesAreKept(definition);
  for (const std::string& name : definition.initial_weights->ListAuxiliaryTensors()) {
    if (used_names.contains(name) || (discards_subspaces && IsSubspaceTensor(name))) continue;
    throw Error("tensor {} is not part of the model that this run trains; remove it", name);
  }
}

Matrix<float> ReadInitialProjector(const RunDefinition& definition, Stage boundary, int rank,
                                   ThreadPool& pool) {
  const ScopedFlushToZero flush_to_zero;
  const InitialWeights& weights = *definition.initial_weights;
  const std::string name = GetProjectorName(boundary);
  if (rank == 0 || std::cmp_not_equal(GetColumnCount(weights, name), rank)) return {};
  Matrix<float> projector = ReadMatrix(weights, name, definition.model.hidden_size, rank);
  OrthonormalizeColumns(projector.view(), pool);
  return projector;
}

bool ReadInitialAnchorTable(const RunDefinition& definition, Stage stage, MatrixView<float> table) {
  const InitialWeights& weights = *definition.initial_weights;
  const std::string name = GetAnchorTableName(stage);
  if (GetColumnCount(weights, name) != table.column_count) return false;
  const Matrix<float> trained =
      ReadMatrix(weights, name, weights.GetShape(name).front(), table.column_count);
  std::vector<double> sums(table.column_count);
  for (size_t row = 0; row < trained.row_count(); ++row) {
    for (size_t column = 0; column < sums.size(); ++column) sums[column] += trained(row, column);
  }
  const auto row_count = static_cast<double>(trained.row_count());
  for (size_t row = 0; row < table.row_count; ++row) {
    for (size_t column = 0; column < sums.size(); ++column) {
      table.GetRow(row)[column] = row < trained.row_count()
                                      ? trained(row, column)
                                      : static_cast<float>(sums[column] / row_count);
    }
  }
  return true;
}

}  // namespace farpipe
