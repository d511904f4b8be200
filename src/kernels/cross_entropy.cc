#include "kernels/cross_entropy.h"

#include <limits>
#include <numbers>

#include "kernels/math.h"

#define HWY_TARGET_INCLUDE "kernels/cross_entropy.cc"
#include "kernels/simd.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

// Lanes from `count` on are -infinity.
HWY_INLINE FloatVector LoadLogits(const float* logits, size_t count) {
  if (HWY_LIKELY(count >= kLaneCount)) return LoadFloats(logits);
  return hn::IfThenElse(hn::FirstN(kFloatTag, count), LoadFloats(logits, count),
                        Broadcast(-std::numeric_limits<float>::infinity()));
}

}  // namespace

double ComputeCrossEntropy(std::span<float> logits, size_t target, std::span<Bf16> gradient,
                           double z_loss) {
  const size_t size = logits.size();
  // The two take turns, which halves the dependency chain.
  FloatVector maximum = LoadLogits(logits.data(), size);
  FloatVector other_maximum = maximum;
  ForEachVector(size, [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
    const FloatVector larger = hn::Max(maximum, LoadLogits(&logits[i], count));
    maximum = other_maximum;
    other_maximum = larger;
  });
  maximum = hn::MaxOfLanes(kFloatTag, hn::Max(maximum, other_maximum));
  const double target_logit = static_cast<double>(logits[target]) - hn::GetLane(maximum);

  LaneSum sum;
  ForEachVector(size, [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
    // A block's logits exceed L2, and the next row usually follows this one.
    __builtin_prefetch(logits.data() + size + i, 0, 2);
    __builtin_prefetch(gradient.data() + i, 0, 2);
    const FloatVector weights = ComputeExp2((LoadLogits(&logits[i], count) - maximum) *
                                            Broadcast(std::numbers::log2e_v<float>));
    sum.Add(weights);
    StoreFloats(weights, &logits[i], count);
  });
  const float total = sum.ComputeTotal();

  // gradient = factor * softmax - onehot
  const double log_total = ComputeLog(total);
  const auto factor = static_cast<float>(1 + 2 * z_loss * (log_total + hn::GetLane(maximum)));
  const FloatVector scale = Broadcast(factor / total);
  ForEachVector(size, [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
    StoreFloats(LoadFloats(&logits[i], count) * scale, &gradient[i], count);
  });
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
