#include "stage/update_costs.h"

#include <algorithm>

#include "kernels/bf16.h"
#include "stage/stage_context.h"

namespace farpipe {
namespace {

constexpr double kDirectionShare = 0.65;
constexpr double kApplicationShare = 0.15;

// The products of Newton-Schulz are with the matrix and with the Gram matrix of its shorter side.
double CountDirectionOperations(const Parameter& matrix) {
  const auto [short_side, long_side] = std::minmax(matrix.row_count, matrix.column_count);
  return static_cast<double>(short_side * short_side) * static_cast<double>(short_side + long_side);
}

}  // namespace

bool HasManySegments(const RunDefinition& definition, Stage stage) {
  size_t parameter_count = 0;
  for (const TensorSpec& tensor : ListTensors(definition.GetStageShape(stage))) {
    parameter_count += tensor.row_count * tensor.column_count;
  }
  const size_t group_parameter_count = definition.optimizer.clip_group_parameters;
  return group_parameter_count > 0 && parameter_count >= 4 * group_parameter_count;
}

UpdateCosts EstimateUpdateCosts(const RunDefinition& definition, Stage stage) {
  const std::vector<Parameter> matrices = ListMuonParameters(definition, stage);
  if (matrices.empty()) return {};
  double operation_count = 0;
  double value_count = 0;
  for (const Parameter& matrix : matrices) {
    operation_count += CountDirectionOperations(matrix);
    value_count += static_cast<double>(matrix.GetValueCount());
  }
  UpdateCosts costs{.preparation_share = 1 - kDirectionShare - kApplicationShare};
  for (const Parameter& matrix : matrices) {
    costs.matrices.push_back(
        {kDirectionShare * CountDirectionOperations(matrix) / operation_count,
         kApplicationShare * static_cast<double>(matrix.GetValueCount()) / value_count,
         matrix.GetValueCount() * sizeof(Bf16)});
  }
  return costs;
}

size_t ComputeMeanDirectionBytes(const RunDefinition& definition, Stage stage) {
  const UpdateCosts costs = EstimateUpdateCosts(definition, stage);
  size_t size_bytes = 0;
  for (const UpdateCosts::MatrixCost& matrix : costs.matrices) size_bytes += matrix.size_bytes;
  return size_bytes / std::max<size_t>(costs.matrices.size(), 1);
}

}  // namespace farpipe
