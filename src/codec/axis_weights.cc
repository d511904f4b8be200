#include "codec/axis_weights.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#include "codec/matrix_util.h"

namespace farpipe {
namespace {

// The gradients' variance understates the curvature along axes that the model does not use yet.
constexpr double kSensitivityFloor = 0.2;

}  // namespace

std::vector<float> ComputeSensitivities(const Matrix<float>& covariance, const Matrix<float>& axes,
                                        ThreadPool& pool) {
  const Matrix<float> product = ComputeProduct(covariance, axes, pool);
  std::vector<double> variances(axes.column_count());
  for (size_t row = 0; row < axes.row_count(); ++row) {
    for (size_t i = 0; i < variances.size(); ++i) variances[i] += axes(row, i) * product(row, i);
  }
  // Rounding can leave the covariance slightly indefinite.
  for (double& variance : variances) variance = std::max(variance, 0.0);
  const double mean = std::accumulate(variances.begin(), variances.end(), 0.0) /
                      static_cast<double>(variances.size());
  std::vector<float> sensitivities;
  sensitivities.reserve(variances.size());
  for (const double variance : variances) {
    sensitivities.push_back(mean > 0 ? static_cast<float>(variance / mean + kSensitivityFloor) : 1);
  }
  return sensitivities;
}

Matrix<float> WeightAxes(const Matrix<float>& axes, std::span<const float> sensitivities,
                         Weighting weighting) {
  std::vector<float> weights;
  for (const double sensitivity : sensitivities) {
    const double weight = std::sqrt(sensitivity);
    weights.push_back(static_cast<float>(weighting == Weighting::kApply ? weight : 1 / weight));
  }
  Matrix<float> weighted = CopyMatrix(axes);
  for (size_t row = 0; row < axes.row_count(); ++row) {
    for (size_t i = 0; i < weights.size(); ++i) weighted(row, i) *= weights[i];
  }
  return weighted;
}

}  // namespace farpipe
