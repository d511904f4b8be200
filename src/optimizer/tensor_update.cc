#include "optimizer/tensor_update.h"

#include <algorithm>
#include <cmath>

#include "kernels/math.h"
#include "optimizer/fast_newton_schulz.h"
#include "optimizer/newton_schulz.h"

namespace farpipe {
namespace {

float ComputeBiasCorrection(double beta, Step step) {
  return static_cast<float>(1 / (1 - ComputePow(beta, static_cast<double>(step.value()))));
}

std::span<float> GetGradientRange(const TensorUpdate& update, size_t begin, size_t end) {
  return {update.gradient.data + begin, end - begin};
}

void ApplyDirectionToRange(const TensorUpdate& update, double direction_scale, size_t begin,
                           size_t end) {
  ApplyDirection(GetGradientRange(update, begin, end), update.weights.GetRange(begin, end),
                 update.last_update.GetRange(begin, end),
                 static_cast<float>(update.learning_rate * direction_scale),
                 static_cast<float>(update.learning_rate * update.weight_decay));
}

void UpdateWithAdamW(const OptimizerSettings& settings, const TensorUpdate& update,
                     ThreadPool& pool) {
  const AdamCoefficients coefficients{
      .gradient_scale = static_cast<float>(update.gradient_scale),
      .beta1 = static_cast<float>(settings.beta1),
      .beta2 = static_cast<float>(settings.beta2),
      .first_correction = ComputeBiasCorrection(settings.beta1, update.step),
      .second_correction = ComputeBiasCorrection(settings.beta2, update.step),
      .epsilon = static_cast<float>(settings.epsilon)};
  const size_t size = update.weights.before.size();
  pool.ParallelForRanges(size, kElementRangeSize, [&](size_t begin, size_t end) {
    ComputeAdamDirection(GetGradientRange(update, begin, end),
                         update.first_moment.GetRange(begin, end),
                         update.second_moment.GetRange(begin, end), coefficients);
    ApplyDirectionToRange(update, 1, begin, end);
  });
}

}  // namespace

void ComputeMuonInput(const OptimizerSettings& settings, const TensorUpdate& update,
                      ThreadPool& pool) {
  const size_t size = update.weights.before.size();
  pool.ParallelForRanges(size, kElementRangeSize, [&](size_t begin, size_t end) {
    ComputeNesterovDirection(GetGradientRange(update, begin, end),
                             update.first_moment.GetRange(begin, end),
                             static_cast<float>(update.gradient_scale),
                             static_cast<float>(settings.momentum), update.nesterov_weight);
  });
}

void OrthogonalizeDirection(const OptimizerSettings& settings, MatrixView<float> direction,
                            ThreadPool& pool) {
  const auto orthogonalize =
      settings.newton_schulz_version == 1 ? OrthogonalizeMatrix : OrthogonalizeMatrixFast;
  orthogonalize({direction.data, direction.GetRow(direction.row_count)}, direction.row_count,
                direction.column_count, pool);
}

void ApplyMuonDirection(const TensorUpdate& update, ThreadPool& pool) {
  const size_t size = update.weights.before.size();
  const size_t row_count = update.gradient.row_count;
  const size_t column_count = update.gradient.column_count;
  // Gives the elements of every update the same RMS, 1 / sqrt(inputs).
  const double shape_scale =
      std::sqrt(std::max(1.0, static_cast<double>(row_count) / static_cast<double>(column_count)));
  pool.ParallelForRanges(size, kElementRangeSize, [&](size_t begin, size_t end) {
    ApplyDirectionToRange(update, shape_scale, begin, end);
  });
}

void UpdateTensor(const OptimizerSettings& settings, const TensorUpdate& update, ThreadPool& pool) {
  if (update.rule == UpdateRule::kMuon) {
    ComputeMuonInput(settings, update, pool);
    OrthogonalizeDirection(settings, update.gradient, pool);
    ApplyMuonDirection(update, pool);
  } else {
    UpdateWithAdamW(settings, update, pool);
  }
}

}  // namespace farpipe
