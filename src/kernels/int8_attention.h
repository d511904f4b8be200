#pragma once

// The int8 kernels behind kernels/attention.h.
//
// Queries, keys, values and output gradients are rotated and quantized with one scale per token, so
// a query's result does not depend on later tokens. Where tokens are the inner dimension of a
// product, their scales are multiplied into the other factor before that is quantized, in squares
// of 64 keys by 64 queries.

#include "kernels/attention.h"
#include "kernels/int8_panel.h"

namespace farpipe {

// A head's position in the product over features. In a right factor, the first two and the last two
// integers of each word add up to at most 128 in magnitude.
enum class FactorRole { kLeft, kRight };

// The rows of a head, rotated and rounded as in kernels/int8_panel.h, as bytes plus 128. They are
// padded with zero rows to whole squares.
class QuantizedHead {
 public:
  static constexpr size_t kBlockWordCount = kGroupSize * kGroupDepth;

  QuantizedHead(MatrixView<const Bf16> rows, FactorRole role);

  size_t GetSquareCount() const { return scales_.size() / kGroupSize; }
  size_t GetGroupCount() const { return group_count_; }
  // Returns the words of one square of tokens and one group of features: [token][kGroupDepth]. The
  // groups of a square are consecutive.
  const uint32_t* GetBlock(size_t square, size_t group) const {
    return &words_[(square * group_count_ + group) * kBlockWordCount];
  }
  const uint32_t* GetWords(size_t token, size_t group) const {
    return GetBlock(token / kGroupSize, group) + token % kGroupSize * kGroupDepth;
  }
  std::span<const float> scales() const { return scales_.span(); }

 private:
  size_t group_count_;
  Buffer<float> scales_;
  Buffer<uint32_t> words_;
};

struct Int8AttentionInputs {
  explicit Int8AttentionInputs(const AttentionInputs& inputs);

  QuantizedHead query;
  QuantizedHead key;
  QuantizedHead value;
  // The leading queries whose scores are accurate in int8. A score's error grows with the norms of
  // its query and key, even where a large bias in either leaves the softmax unchanged.
  size_t accurate_query_count;
};

// `output` has at most `inputs.accurate_query_count` rows.
void RunInt8AttentionForward(const Int8AttentionInputs& inputs, MatrixView<Bf16> output,
                             std::span<float> log_sums, size_t first_query,
                             AttentionSampler* sampler);

// `result` must come from RunInt8AttentionForward.
void RunInt8AttentionBackward(const Int8AttentionInputs& inputs, const AttentionResult& result,
                              MatrixView<const Bf16> output_gradient, AttentionGradientSink sink);
// The same with `result.sampler`.
void RunSampledInt8AttentionBackward(const Int8AttentionInputs& inputs,
                                     const AttentionResult& result,
                                     MatrixView<const Bf16> output_gradient,
                                     AttentionGradientSink sink);

}  // namespace farpipe
