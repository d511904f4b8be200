#include "kernels/cross_entropy.h"

#include <limits>
#include <numbers>

#include "kernels/math.h"

#define HWY_TARGET_INCLUDE "kernels/cross_entropy.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

// Lanes past the end are -infinity.
HWY_INLINE FloatVector LoadLogits(std::span<const float> logits, size_t index) {
  const size_t count = logits.size() - index;
  if (HWY_LIKELY(count >= kLaneCount)) return LoadFloats(&logits[index]);
  return hn::IfThenElse(hn::FirstN(kFloatTag, count), LoadFloats(&logits[index], count),
                        Broadcast(-std::numeric_limits<float>::infinity()));
}

}  // namespace

double ComputeCrossEntropy(std::span<float> logits, size_t target, std::span<Bf16> gradient,
                           double z_loss) {
  const size_t size = logits.size();
  FloatVector maximum = LoadLogits(logits, 0);
  for (size_t i = kLaneCount; i < size; i += kLaneCount) {
    maximum = hn::Max(maximum, LoadLogits(logits, i));
  }
  maximum = hn::MaxOfLanes(kFloatTag, maximum);
  const double target_logit = static_cast<double>(logits[target]) - hn::GetLane(maximum);

  LaneSum sum;
  for (size_t i = 0; i < size; i += kLaneCount) {
    const FloatVector weights =
        ComputeExp2((LoadLogits(logits, i) - maximum) * Broadcast(std::numbers::log2e_v<float>));
    sum.Add(weights);
    StoreFloats(weights, &logits[i], size - i);
  }
  const float total = sum.ComputeTotal();

  // gradient = factor * softmax - onehot
  const double log_total = ComputeLog(total);
  const auto factor = static_cast<float>(1 + 2 * z_loss * (log_total + hn::GetLane(maximum)));
  const FloatVector scale = Broadcast(factor / total);
  for (size_t i = 0; i < size; i += kLaneCount) {
    StoreFloats(LoadFloats(&logits[i], size - i) * scale, &gradient[i], size - i);
  }
  StoreFloats(Broadcast((logits[target] * factor - total) * (1 / total)), &gradient[target], 1);
  return log_total - target_logit;
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

double ComputeCrossEntropy(std::span<float> logits, size_t target, std::span<Bf16> gradient,
                           double z_loss) {
  return FARPIPE_DISPATCH(ComputeCrossEntropy)(logits, target, gradient, z_loss);
}

}  // namespace farpipe
#endif
