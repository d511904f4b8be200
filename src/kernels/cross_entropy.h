#pragma once

#include <cstdint>
#include <span>

#include "kernels/bf16.h"
#include "kernels/sparse_rows.h"

namespace farpipe {

// Returns -log(softmax(logits)[target]), and sets `gradient` to the gradient of that plus
// z_loss * logsumexp(logits)^2. Overwrites `logits`. Requires flush-to-zero.
double ComputeCrossEntropy(std::span<float> logits, size_t target, std::span<Bf16> gradient,
                           double z_loss = 0);

// A sampled gradient has at most this many elements besides the target's on average.
inline constexpr size_t kLogitSampleCount = 64;
inline constexpr size_t kLogitStratumCount = 16;
inline constexpr size_t kMaxSampledLogitCount = 1 + kLogitSampleCount + kLogitStratumCount;

struct SampledCrossEntropy {
  double loss;
  size_t entry_count;
};

// Returns the loss of ComputeCrossEntropy, and fills a prefix of `gradient` with an unbiased sparse
// estimate of its gradient. With threshold = (1 - the target's probability) / kLogitSampleCount,
// the target and each probability of at least the threshold are exact. A smaller one, p, becomes
// the threshold with probability p / threshold, and is omitted otherwise. So the variance is about
// 1 / kLogitSampleCount of the gradient's squared norm at most, also for a confident prediction.
//
// Logit i is in stratum i % kLogitStratumCount. Each stratum is sampled systematically, from a
// phase that `random_bits` determines, which bounds the number of entries.
SampledCrossEntropy ComputeSampledCrossEntropy(
    std::span<float> logits, size_t target, double z_loss, uint64_t random_bits,
    std::span<SparseEntry, kMaxSampledLogitCount> gradient);

}  // namespace farpipe
