#include "kernels/attention_sampler.h"

#include <algorithm>
#include <cmath>
#include <numeric>

#define HWY_TARGET_INCLUDE "kernels/attention_sampler.cc"
#include "kernels/simd.h"
// After simd.h.
#include "kernels/attention_sampler-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

// Probabilities are multiples of its inverse.
constexpr uint32_t kProbabilityUnit = 1 << 16;
constexpr float kMinProbability = 1.0F / (1 << QuerySample::kMaxLogWeight);

// Returns the factor of `weights` at which the probabilities, which are at most 1, just fill whole
// squares. The kernels would otherwise multiply padding.
float FindFillingFactor(std::span<const float> weights) {
  constexpr int kNewtonStepCount = 2;
  constexpr float kSquareSize = AttentionSampler::kSquareSize;
  float factor = 1;
  float target_count = 0;
  for (int step = 0; step < kNewtonStepCount; ++step) {
    LaneSum total;
    LaneSum slope;
    ForEachVector(weights.size(), [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
      const FloatVector weight = LoadFloats(&weights[i], count);
      const FloatVector probability = weight * Broadcast(factor);
      total.Add(hn::Min(probability, Broadcast(1)));
      slope.Add(hn::IfThenElseZero(probability < Broadcast(1), weight));
    });
    if (step == 0) target_count = std::ceil(total.ComputeTotal() / kSquareSize) * kSquareSize;
    if (target_count >= static_cast<float>(weights.size())) return 1 / kMinProbability;
    if (slope.ComputeTotal() == 0) break;
    // The total is concave in `factor`, so no step exceeds `target_count`.
    factor += std::max(target_count - 0.5F - total.ComputeTotal(), 0.0F) / slope.ComputeTotal();
  }
  return factor;
}

}  // namespace

float ComputeMeanNorm(std::span<const float> norms) {
  LaneSum sum;
  ForEachVector(norms.size(), [&](size_t i, size_t count)
                                  FARPIPE_KERNEL_LAMBDA { sum.Add(LoadFloats(&norms[i], count)); });
  return sum.ComputeTotal() / static_cast<float>(norms.size());
}

// In multiples of 1 / kProbabilityUnit.
void ComputeProbabilities(const uint8_t* importances, const float* norms, float norm_factor,
                          std::span<float> probabilities) {
  ForEachVector(probabilities.size(), [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
    const FloatVector weight = LoadImportances(importances + i, count) *
                               (LoadFloats(norms + i, count) * Broadcast(norm_factor));
    // MAXPS returns its second operand for NaN.
    StoreFloats(hn::Max(weight, Broadcast(kMinProbability)), &probabilities[i], count);
  });
  const FloatVector factor = Broadcast(FindFillingFactor(probabilities));
  ForEachVector(probabilities.size(), [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
    const FloatVector probability =
        hn::Min(LoadFloats(&probabilities[i], count) * factor, Broadcast(1));
    StoreFloats(hn::Floor(probability * Broadcast(kProbabilityUnit)), &probabilities[i], count);
  });
}

// Systematic sampling: takes each query at which the running sum of the probabilities, from a
// random phase, passes an integer. Returns their count, and may write one element more.
size_t SelectQueries(std::span<const float> probabilities, size_t first_query, uint64_t random_bits,
                     uint32_t* queries, float* log_weights) {
  uint64_t phase = random_bits % kProbabilityUnit;
#pragma GCC unroll 4
  for (size_t i = 0; i < probabilities.size(); ++i) {
    queries[phase / kProbabilityUnit] = first_query + i;
    phase += static_cast<int64_t>(probabilities[i]);
  }
  const size_t query_count = phase / kProbabilityUnit;
  for (size_t i = 0; i < query_count; ++i) log_weights[i] = probabilities[queries[i] - first_query];
  ForEachVector(query_count, [&](size_t i, size_t count) FARPIPE_KERNEL_LAMBDA {
    StoreFloats(ComputeLog2(Broadcast(kProbabilityUnit) / LoadFloats(log_weights + i, count)),
                log_weights + i, count);
  });
  return query_count;
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {
namespace {

// The probability per importance of a query whose output gradient has the mean norm.
constexpr float kSamplingRate = 8;

}  // namespace

QuerySample::QuerySample(const AttentionSampler& sampler, size_t first_query,
                         std::span<const float> gradient_norms)
    : sampler_(sampler),
      first_query_(first_query),
      gradient_norms_(gradient_norms),
      norm_factor_(kSamplingRate / FARPIPE_DISPATCH(ComputeMeanNorm)(gradient_norms)),
      probabilities_(gradient_norms.size()),
      queries_(gradient_norms.size() + 1),
      log_weights_(gradient_norms.size()) {}

void QuerySample::DrawQueries(size_t key_square) {
  const size_t end_query = first_query_ + gradient_norms_.size();
  const auto find_first_query = [&](size_t square) {
    return std::clamp(square * AttentionSampler::kSquareSize, first_query_, end_query);
  };
  const size_t first_later_query = find_first_query(key_square + 1);
  count_ = first_later_query - find_first_query(key_square);
  std::iota(queries_.data(), queries_.data() + count_, find_first_query(key_square));
  std::fill_n(log_weights_.data(), count_, 0.0F);
  if (first_later_query == end_query) return;
  const std::span probabilities = probabilities_.span().first(end_query - first_later_query);
  FARPIPE_DISPATCH(ComputeProbabilities)
  (sampler_.GetImportances(key_square, first_later_query),
   &gradient_norms_[first_later_query - first_query_], norm_factor_, probabilities);
  count_ += FARPIPE_DISPATCH(SelectQueries)(
      probabilities, first_later_query, sampler_.random().GetBits(first_later_query + key_square),
      &queries_[count_], &log_weights_[count_]);
}

}  // namespace farpipe
#endif
