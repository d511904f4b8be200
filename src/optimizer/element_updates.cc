#include "optimizer/element_updates.h"

#include <algorithm>

#define HWY_TARGET_INCLUDE "optimizer/element_updates.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {

HWY_INLINE FloatVector LoadAt(std::span<const float> values, size_t index) {
  return LoadFloats(values.data() + index, values.size() - index);
}

template <typename T>
HWY_INLINE void StoreAt(FloatVector vector, std::span<T> values, size_t index) {
  StoreFloats(vector, values.data() + index, values.size() - index);
}

double ComputeSquareSum(std::span<const float> values) {
  constexpr size_t kChunkSize = 1024;  // Short enough for fp32 partial sums.
  double total = 0;
  for (size_t begin = 0; begin < values.size(); begin += kChunkSize) {
    LaneSum sum;
    for (size_t i = begin; i < std::min(begin + kChunkSize, values.size()); i += kLaneCount) {
      sum.AddProduct(LoadAt(values, i), LoadAt(values, i));
    }
    total += sum.ComputeTotal();
  }
  return total;
}

void ScaleValues(std::span<float> values, float scale) {
  for (float& value : values) value *= scale;
}

void RoundAndScaleRange(std::span<float> values, std::span<Bf16> rounded, float scale) {
  for (size_t i = 0; i < values.size(); i += kLaneCount) {
    const FloatVector vector = LoadAt(values, i);
    StoreAt(vector, rounded, i);
    StoreAt(vector * Broadcast(scale), values, i);
  }
}

void CombineRange(float source_scale, std::span<const float> source, float scale,
                  std::span<float> values) {
  for (size_t i = 0; i < values.size(); i += kLaneCount) {
    StoreAt(hn::MulAdd(Broadcast(source_scale), LoadAt(source, i),
                       Broadcast(scale) * LoadAt(values, i)),
            values, i);
  }
}

void ComputeNesterovDirection(std::span<float> values, const ArrayUpdate& moment,
                              float gradient_scale, float momentum, float nesterov_weight) {
  for (size_t i = 0; i < values.size(); i += kLaneCount) {
    const FloatVector gradient = LoadAt(values, i) * Broadcast(gradient_scale);
    const FloatVector first = hn::MulAdd(Broadcast(momentum), LoadAt(moment.before, i), gradient);
    StoreAt(first, moment.after, i);
    StoreAt(hn::MulAdd(Broadcast(momentum), first, gradient * Broadcast(nesterov_weight)), values,
            i);
  }
}

void ComputeAdamDirection(std::span<float> values, const ArrayUpdate& first_moment,
                          const ArrayUpdate& second_moment, AdamCoefficients adam) {
  for (size_t i = 0; i < values.size(); i += kLaneCount) {
    const FloatVector gradient = LoadAt(values, i) * Broadcast(adam.gradient_scale);
    const FloatVector first = hn::MulAdd(Broadcast(adam.beta1), LoadAt(first_moment.before, i),
                                         Broadcast(1 - adam.beta1) * gradient);
    const FloatVector second = hn::MulAdd(Broadcast(adam.beta2), LoadAt(second_moment.before, i),
                                          Broadcast(1 - adam.beta2) * gradient * gradient);
    StoreAt(first, first_moment.after, i);
    StoreAt(second, second_moment.after, i);
    const FloatVector divisor =
        hn::Sqrt(second * Broadcast(adam.second_correction)) + Broadcast(adam.epsilon);
    StoreAt(first * Broadcast(adam.first_correction) / divisor, values, i);
  }
}

void ApplyDirection(std::span<const float> direction, const ArrayUpdate& weights,
                    const ArrayUpdate& last_update, float rate, float decay) {
  for (size_t i = 0; i < direction.size(); i += kLaneCount) {
    const FloatVector weight = LoadAt(weights.before, i);
    FloatVector update =
        hn::MulAdd(Broadcast(rate), LoadAt(direction, i), Broadcast(decay) * weight);
    if (!last_update.before.empty()) {
      StoreAt(update, last_update.after, i);
      update = update + update - LoadAt(last_update.before, i);
    }
    StoreAt(weight - update, weights.after, i);
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

double ComputeSquareSum(std::span<const float> values) {
  return FARPIPE_DISPATCH(ComputeSquareSum)(values);
}

void ScaleValues(std::span<float> values, float scale) {
  FARPIPE_DISPATCH(ScaleValues)(values, scale);
}

void RoundAndScaleValues(std::span<float> values, std::span<Bf16> rounded, float scale,
                         ThreadPool& pool) {
  pool.ParallelForRanges(values.size(), kElementRangeSize, [&](size_t begin, size_t end) {
    FARPIPE_DISPATCH(RoundAndScaleRange)
    (values.subspan(begin, end - begin), rounded.subspan(begin, end - begin), scale);
  });
}

void CombineValues(float source_scale, std::span<const float> source, float scale,
                   std::span<float> values, ThreadPool& pool) {
  pool.ParallelForRanges(values.size(), kElementRangeSize, [&](size_t begin, size_t end) {
    FARPIPE_DISPATCH(CombineRange)
    (source_scale, source.subspan(begin, end - begin), scale, values.subspan(begin, end - begin));
  });
}

void ComputeNesterovDirection(std::span<float> values, const ArrayUpdate& moment,
                              float gradient_scale, float momentum, float nesterov_weight) {
  FARPIPE_DISPATCH(ComputeNesterovDirection)
  (values, moment, gradient_scale, momentum, nesterov_weight);
}

void ComputeAdamDirection(std::span<float> values, const ArrayUpdate& first_moment,
                          const ArrayUpdate& second_moment, const AdamCoefficients& coefficients) {
  FARPIPE_DISPATCH(ComputeAdamDirection)(values, first_moment, second_moment, coefficients);
}

void ApplyDirection(std::span<const float> direction, const ArrayUpdate& weights,
                    const ArrayUpdate& last_update, float rate, float decay) {
  FARPIPE_DISPATCH(ApplyDirection)(direction, weights, last_update, rate, decay);
}

}  // namespace farpipe
#endif
