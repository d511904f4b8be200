#pragma once

// The element-wise kernels of the optimizers. Spans passed together have equal sizes. The caller
// sets flush-to-zero.

#include <span>

#include "kernels/bf16.h"
#include "kernels/thread_pool.h"

namespace farpipe {

// The elements per task of a parallel element-wise loop.
inline constexpr size_t kElementRangeSize = 1 << 15;

// An array in the parent state, and its storage in the new state.
struct ArrayUpdate {
  std::span<const float> before;
  std::span<float> after;

  ArrayUpdate GetRange(size_t begin, size_t end) const {
    if (before.empty()) return {};
    return {before.subspan(begin, end - begin), after.subspan(begin, end - begin)};
  }
};

struct AdamCoefficients {
  float gradient_scale;
  float beta1;
  float beta2;
  float first_correction;   // 1 / (1 - beta1^step)
  float second_correction;  // 1 / (1 - beta2^step)
  float epsilon;
};

double ComputeSquareSum(std::span<const float> values);
void ScaleValues(std::span<float> values, float scale);
// rounded = bf16(values), then values *= scale.
void RoundAndScaleValues(std::span<float> values, std::span<Bf16> rounded, float scale,
                         ThreadPool& pool);
// values = source_scale * source + scale * values.
void CombineValues(float source_scale, std::span<const float> source, float scale,
                   std::span<float> values, ThreadPool& pool);

// With g = gradient_scale * values: m' = momentum * m + g, and
// values = nesterov_weight * g + momentum * m'.
void ComputeNesterovDirection(std::span<float> values, const ArrayUpdate& moment,
                              float gradient_scale, float momentum, float nesterov_weight = 1);

// Updates both moments with the gradient in `values`, and replaces it by Adam's direction.
void ComputeAdamDirection(std::span<float> values, const ArrayUpdate& first_moment,
                          const ArrayUpdate& second_moment, const AdamCoefficients& coefficients);

// With u = rate * direction + decay * w: w' = w - u. If `last_update` is not empty, it holds the
// previous u and receives this one, and w' = w - (2 u - previous u).
void ApplyDirection(std::span<const float> direction, const ArrayUpdate& weights,
                    const ArrayUpdate& last_update, float rate, float decay);

}  // namespace farpipe
