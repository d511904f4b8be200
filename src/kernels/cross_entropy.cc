#include "kernels/cross_entropy.h"

#include <bit>
#include <cmath>
#include <limits>
#include <numbers>
#include <utility>

#include "base/error.h"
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

// The gradient is factor * weights / total - onehot.
struct Softmax {
  double loss;
  float total;
  float factor;

  float ComputeTargetGradient(float weight) const {
    return (weight * factor - total) * (1 / total);
  }
};

// Replaces `logits` with their weights, exp(logit - the largest logit). Calls prefetch(i) along the
// way, with the index of each vector.
template <typename Prefetch>
HWY_INLINE Softmax ComputeSoftmax(std::span<float> logits, size_t target, double z_loss,
                                  const Prefetch& prefetch) {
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
    prefetch(i);
    const FloatVector weights = ComputeExp2((LoadLogits(&logits[i], count) - maximum) *
                                            Broadcast(std::numbers::log2e_v<float>));
    sum.Add(weights);
    StoreFloats(weights, &logits[i], count);
  });
  const float total = sum.ComputeTotal();
  const double log_total = ComputeLog(total);
  return {log_total - target_logit, total,
          static_cast<float>(1 + 2 * z_loss * (log_total + hn::GetLane(maximum)))};
}

// The running sum of each stratum's selection probabilities, in units of 2^-31. An element is
// selected when the sum passes an integer, which flips its highest bit.
class SystematicSampler {
 public:
  HWY_INLINE SystematicSampler(uint64_t random_bits, float threshold)
      : scale_(Broadcast(0x1p31F / threshold)) {
    const Uint32Vector first = hn::Set(kUint32Tag, static_cast<uint32_t>(random_bits));
    const Uint32Vector stride = hn::Set(kUint32Tag, static_cast<uint32_t>(random_bits >> 32));
    next_ = first + hn::Iota(kUint32Tag, 0) * stride;
    other_ = first + hn::Iota(kUint32Tag, kLaneCount) * stride;
  }

  // Returns a bit for each selected lane of the next vector.
  HWY_INLINE uint64_t SelectLanes(FloatVector weights) {
    // The conversion returns 2^31 for any larger value.
#if HWY_TARGET == HWY_AVX2
    const Uint32Vector sums = next_ + Uint32Vector{_mm256_cvttps_epi32((weights * scale_).raw)};
    const uint64_t lanes = _mm256_movemask_ps(hn::BitCast(kFloatTag, sums ^ next_).raw);
#else
    const Uint32Vector sums =
        next_ + Uint32Vector{_mm512_maskz_cvttps_epi32(0xffff, (weights * scale_).raw)};
    const uint64_t lanes = _mm512_movepi32_mask((sums ^ next_).raw);
#endif
    next_ = kLaneCount == kLogitStratumCount ? sums : other_;
    other_ = sums;
    return lanes;
  }

 private:
  FloatVector scale_;
  // With 8 lanes, the two halves of the strata take turns.
  Uint32Vector next_;
  Uint32Vector other_;
};

// Fills a prefix of `entries` with the sampled weights times `scale`, and returns its size.
HWY_INLINE size_t SampleWeights(std::span<const float> weights, float threshold, float scale,
                                uint64_t random_bits, std::span<SparseEntry> entries) {
  constexpr size_t kWordSize = 64;
  SystematicSampler sampler(random_bits, threshold);
  size_t entry_count = 0;
  const auto sample_word = [&](size_t first, size_t size) FARPIPE_KERNEL_LAMBDA {
    uint64_t selected = 0;
#pragma GCC unroll 8
    for (size_t i = 0; i < size; i += kLaneCount) {
      selected |= sampler.SelectLanes(LoadFloats(&weights[first + i], size - i)) << i;
    }
    for (; selected != 0; selected &= selected - 1) {
      const size_t index = first + std::countr_zero(selected);
      FARPIPE_CHECK(entry_count < entries.size());
      entries[entry_count++] = {static_cast<uint32_t>(index),
                                std::max(weights[index], threshold) * scale};
    }
  };
  size_t first = 0;
  for (; first + kWordSize <= weights.size(); first += kWordSize) sample_word(first, kWordSize);
  sample_word(first, weights.size() - first);
  return entry_count;
}

}  // namespace

double ComputeCrossEntropy(std::span<float> logits, size_t target, std::span<Bf16> gradient,
                           double z_loss) {
  const Softmax softmax = ComputeSoftmax(
      logits, target, z_loss, [&](size_t i) { __builtin_prefetch(gradient.data() + i, 0, 2); });
  const FloatVector scale = Broadcast(softmax.factor / softmax.total);
  ForEachVector(logits.size(), [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
    StoreFloats(LoadFloats(&logits[i], count) * scale, &gradient[i], count);
  });
  StoreFloats(Broadcast(softmax.ComputeTargetGradient(logits[target])), &gradient[target], 1);
  return softmax.loss;
}

SampledCrossEntropy ComputeSampledCrossEntropy(
    std::span<float> logits, size_t target, double z_loss, uint64_t random_bits,
    std::span<SparseEntry, kMaxSampledLogitCount> gradient) {
  const Softmax softmax = ComputeSoftmax(logits, target, z_loss, [](size_t /*i*/) {});
  const float target_weight = std::exchange(logits[target], 0);
  gradient[0] = {static_cast<uint32_t>(target), softmax.ComputeTargetGradient(target_weight)};
  if (!std::isfinite(softmax.total)) return {softmax.loss, 1};
  // With a bound on the rounding errors of LaneSum, this is at least the sum of the other weights.
  const size_t rounding_count = logits.size() / 16 + 16;
  const float other_weight = (softmax.total - target_weight) +
                             static_cast<float>(rounding_count) * 0x1p-24F * softmax.total;
  return {softmax.loss,
          1 + SampleWeights(logits, other_weight / kLogitSampleCount,
                            softmax.factor / softmax.total, random_bits, gradient.subspan(1))};
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

double ComputeCrossEntropy(std::span<float> logits, size_t target, std::span<Bf16> gradient,
                           double z_loss) {
  return FARPIPE_DISPATCH(ComputeCrossEntropy)(logits, target, gradient, z_loss);
}

SampledCrossEntropy ComputeSampledCrossEntropy(
    std::span<float> logits, size_t target, double z_loss, uint64_t random_bits,
    std::span<SparseEntry, kMaxSampledLogitCount> gradient) {
  return FARPIPE_DISPATCH(ComputeSampledCrossEntropy)(logits, target, z_loss, random_bits,
                                                      gradient);
}

}  // namespace farpipe
#endif
