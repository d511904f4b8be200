#pragma once

// Chooses the scores that a sampled backward pass of attention computes.
//
// Each square of 64 keys takes the queries of its diagonal square, and each later query with a
// probability that grows with the query's weights in that square and with its output gradient.
// Dividing the weights by that probability keeps all three gradients unbiased. See
// journal/sampled-attention.md.

#include <cstdint>
#include <span>

#include "base/random.h"
#include "kernels/matrix.h"

namespace farpipe {

// What one head keeps from its forward pass to sample its backward pass.
class AttentionSampler {
 public:
  static constexpr size_t kSquareSize = 64;

  AttentionSampler(size_t length, RandomStream random)
      : square_count_(DivideRoundingUp(length, kSquareSize)),
        random_(random),
        importances_(ComputeSizeBytes(length)) {}

  static size_t ComputeSizeBytes(size_t length) {
    return CountImportances(DivideRoundingUp(length, kSquareSize));
  }

  const RandomStream& random() const { return random_; }
  // Returns the importance of `key_square` for `query`, which is in a later square. Those of the
  // following queries are consecutive. See kernels/attention_sampler-inl.h for the format.
  uint8_t* GetImportances(size_t key_square, size_t query) {
    return &importances_[GetOffset(key_square, query)];
  }
  const uint8_t* GetImportances(size_t key_square, size_t query) const {
    return &importances_[GetOffset(key_square, query)];
  }

 private:
  static size_t CountImportances(size_t square_count) {
    return square_count * (square_count - 1) / 2 * kSquareSize;
  }
  size_t GetOffset(size_t key_square, size_t query) const {
    return importances_.size() - CountImportances(square_count_ - key_square) + query -
           (key_square + 1) * kSquareSize;
  }

  size_t square_count_;
  RandomStream random_;
  Buffer<uint8_t> importances_;
};

// The queries of one square of keys after another. Requires flush-to-zero.
class QuerySample {
 public:
  // No query has a probability below 2^-kMaxLogWeight.
  static constexpr int kMaxLogWeight = 6;

  // Draws among the queries from `first_query`, for each of which `gradient_norms` has a value
  // proportional to the norm of its output gradient.
  QuerySample(const AttentionSampler& sampler, size_t first_query,
              std::span<const float> gradient_norms);

  void DrawQueries(size_t key_square);

  // Ascending, so those of the diagonal square come first.
  std::span<const uint32_t> queries() const { return queries_.span().first(count_); }
  // For each of `queries`: -log2 of its probability.
  std::span<const float> log_weights() const { return log_weights_.span().first(count_); }

 private:
  const AttentionSampler& sampler_;
  size_t first_query_;
  std::span<const float> gradient_norms_;
  float norm_factor_;
  size_t count_ = 0;
  Buffer<float> probabilities_;
  Buffer<uint32_t> queries_;
  Buffer<float> log_weights_;
};

}  // namespace farpipe
