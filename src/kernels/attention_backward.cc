// With weights P = 2^(Q K^T - log_sums):
//   dV = P^T dO,   dS = P * (dO V^T - rowsum(dO * O)),   dK = dS^T Q,   dQ = dS K.
// dQ accumulates over ascending keys, and dK and dV over ascending queries.

#include <algorithm>
#include <vector>

#include "kernels/attention.h"

#define HWY_TARGET_INCLUDE "kernels/attention_backward.cc"
#include "kernels/simd.h"
// After simd.h.
#include "kernels/attention-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

// Blocks of scores give the three products their depth. They consist of squares of kPanelWidth, of
// which those above the diagonal are skipped.
constexpr size_t kQueryBlockSize = 256;
constexpr size_t kKeyBlockSize = 256;

std::vector<float> PadToPanels(std::span<const float> values) {
  std::vector<float> padded(RoundUp(values.size(), kPanelWidth));
  std::ranges::copy(values, padded.begin());
  return padded;
}

class BackwardKernel {
 public:
  BackwardKernel(const AttentionInputs& inputs, std::span<const float> log_sums,
                 std::span<const float> mean_weight_gradients,
                 MatrixView<const Bf16> output_gradient)
      : length_(output_gradient.row_count),
        inputs_(inputs),
        output_gradient_(output_gradient),
        log_sums_(PadToPanels(log_sums)),
        mean_weight_gradients_(PadToPanels(mean_weight_gradients)),
        keys_(CreateKeyRows(inputs.key)),
        values_(CreateKeyRows(inputs.value)),
        packed_keys_(length_, inputs.key.column_count),
        gradients_{{length_, inputs.query.column_count},
                   {length_, inputs.key.column_count},
                   {length_, inputs.value.column_count}} {}

  AttentionGradients Run() && {
    for (first_query_ = 0; first_query_ < length_; first_query_ = end_query_) {
      end_query_ = std::min(first_query_ + kQueryBlockSize, length_);
      LoadQueryBlock();
      for (size_t key = 0; key < end_query_; key += kKeyBlockSize) {
        RunKeyBlock(key, std::min(key + kKeyBlockSize, end_query_));
      }
    }
    return std::move(gradients_);
  }

 private:
  // Converts the rows of the current block, which are the first to need its keys and values.
  void LoadQueryBlock() {
    const auto slice = [&](auto rows) { return rows.SliceRows(first_query_, kQueryBlockSize); };
    CopyMatrix(slice(inputs_.key), slice(keys_.view()));
    CopyMatrix(slice(inputs_.value), slice(values_.view()));
    packed_keys_.PackRows(first_query_, slice(keys_.view().SliceRows(0, end_query_)));
    queries_ = PackOnThisThread(slice(inputs_.query));
    transposed_queries_ = PackOnThisThread(Transpose(slice(inputs_.query)));
    output_gradients_ = PackOnThisThread(slice(output_gradient_));
    transposed_output_gradients_ = PackOnThisThread(Transpose(slice(output_gradient_)));
  }

  void RunKeyBlock(size_t first_key, size_t end_key) {
    for (size_t key = first_key; key < end_key; key += kPanelWidth) {
      AddKeyGradients(key, std::min(kPanelWidth, end_key - key));
    }
    for (size_t query = std::max(first_query_, first_key); query < end_query_;
         query += kPanelWidth) {
      MultiplyByRows(LeftWords::ViewTransposedPanel(GetPanelWords(first_key, query)), packed_keys_,
                     first_key, std::min(end_key, query + kPanelWidth) - first_key,
                     gradients_.query.view().SliceRows(query, kPanelWidth), first_key != 0);
    }
  }

  // Handles at most kPanelWidth keys, and leaves their part of `score_gradient_panels_`.
  void AddKeyGradients(size_t first_key, size_t key_count) {
    const size_t first_query = std::max(first_query_, first_key);
    // Products over queries read whole pairs, which never straddle a tile.
    for (size_t query = first_query; query < end_query_; query += kTileWidth) {
      ComputeScoreGradients(first_key, key_count, query);
    }
    const size_t column = first_query - first_query_;
    const auto add_product = [&](const Matrix<Bf16>& left, const PackedMatrix& right,
                                 Matrix<float>& gradient) {
      MultiplyByRows(LeftWords::ViewRows(left.view()).Advance(0, column / 2), right, column,
                     end_query_ - first_query, gradient.view().SliceRows(first_key, key_count),
                     first_query != first_key);
    };
    add_product(weights_, output_gradients_, gradients_.value);
    add_product(score_gradients_, queries_, gradients_.key);
  }

  // The word of `score_gradient_panels_` that holds an even key.
  uint32_t* GetPanelWords(size_t key, size_t query) {
    return &score_gradient_panels_(
        query % kQueryBlockSize / kPanelWidth * (kKeyBlockSize / 2) + key % kKeyBlockSize / 2,
        query % kPanelWidth);
  }

  HWY_NOINLINE void ComputeScoreGradients(size_t first_key, size_t key_count, size_t first_query) {
    const size_t column = first_query - first_query_;
    Bf16* const weight_rows = &weights_(0, column);
    Bf16* const gradient_rows = &score_gradients_(0, column);
    uint32_t* const panel = GetPanelWords(first_key, first_query);
    for (size_t key = 0; key < key_count; key += kTileKeyCount) {
      ScoreTile weights;
      MultiplyKeyTile(keys_, first_key + key, transposed_queries_, column, weights);
      MaskLaterKeys(first_key + key, first_query, weights);
      FARPIPE_UNROLL
      for (size_t v = 0; v < kTileVectorCount; ++v) {
        const FloatVector log_sum = LoadFloats(&log_sums_[first_query + v * kLaneCount]);
        FARPIPE_UNROLL
        for (auto& row : weights) row[v] = ComputeExp2<true>(row[v] - log_sum);
      }
      StoreKeyRows(weights, weight_rows + key * kRowStride);

      ScoreTile gradients;
      MultiplyKeyTile(values_, first_key + key, transposed_output_gradients_, column, gradients);
      FARPIPE_UNROLL
      for (size_t v = 0; v < kTileVectorCount; ++v) {
        const FloatVector mean = LoadFloats(&mean_weight_gradients_[first_query + v * kLaneCount]);
        FARPIPE_UNROLL
        for (size_t row = 0; row < kTileKeyCount; ++row) {
          gradients[row][v] = (gradients[row][v] - mean) * weights[row][v];
        }
        FARPIPE_UNROLL
        for (size_t row = 0; row < kTileKeyCount; row += 2) {
          hn::StoreU(RoundToPairs(gradients[row][v], gradients[row + 1][v]), kUint32Tag,
                     panel + (key + row) / 2 * kPanelWidth + v * kLaneCount);
        }
      }
      StoreKeyRows(gradients, gradient_rows + key * kRowStride);
    }
  }

  static HWY_INLINE void StoreKeyRows(const ScoreTile& tile, Bf16* destination) {
    FARPIPE_UNROLL
    for (size_t row = 0; row < kTileKeyCount; ++row) {
      FARPIPE_UNROLL
      for (size_t v = 0; v < kTileVectorCount; v += 2) {
        StoreTwoVectors(tile[row][v], tile[row][v + 1],
                        destination + row * kRowStride + v * kLaneCount);
      }
    }
  }

  // One more cache line spreads the rows over all cache sets.
  static constexpr size_t kRowStride = kQueryBlockSize + 32;

  const size_t length_;
  const AttentionInputs inputs_;
  const MatrixView<const Bf16> output_gradient_;
  const std::vector<float> log_sums_;
  const std::vector<float> mean_weight_gradients_;
  // Filled up to `end_query_`.
  Matrix<Bf16> keys_;
  Matrix<Bf16> values_;
  PackedMatrix packed_keys_;
  AttentionGradients gradients_;

  // The current block of queries.
  size_t first_query_ = 0;
  size_t end_query_ = 0;
  PackedMatrix queries_;
  PackedMatrix transposed_queries_;
  PackedMatrix output_gradients_;
  PackedMatrix transposed_output_gradients_;

  // [key, query]. dS is needed with pairs along both dimensions: in rows for the current
  // kPanelWidth keys, and in panels for the whole block of keys.
  Matrix<Bf16> weights_{kPanelWidth, kRowStride};
  Matrix<Bf16> score_gradients_{kPanelWidth, kRowStride};
  Matrix<uint32_t> score_gradient_panels_{kQueryBlockSize / kPanelWidth * kKeyBlockSize / 2,
                                          kPanelWidth};
};

}  // namespace

void ComputeMeanWeightGradients(MatrixView<const Bf16> output,
                                MatrixView<const Bf16> output_gradient, std::span<float> means) {
  for (size_t query = 0; query < output.row_count; ++query) {
    LaneSum sum;
    for (size_t i = 0; i < output.column_count; i += kLaneCount) {
      const size_t count = output.column_count - i;
      sum.AddProduct(LoadFloats(&output(query, i), count),
                     LoadFloats(&output_gradient(query, i), count));
    }
    means[query] = sum.ComputeTotal();
  }
}

AttentionGradients RunAttentionBackward(const AttentionInputs& inputs,
                                        std::span<const float> log_sums,
                                        std::span<const float> mean_weight_gradients,
                                        MatrixView<const Bf16> output_gradient) {
  return BackwardKernel(inputs, log_sums, mean_weight_gradients, output_gradient).Run();
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

void ComputeMeanWeightGradients(MatrixView<const Bf16> output,
                                MatrixView<const Bf16> output_gradient, std::span<float> means) {
  FARPIPE_DISPATCH(ComputeMeanWeightGradients)(output, output_gradient, means);
}

AttentionGradients RunAttentionBackward(const AttentionInputs& inputs,
                                        std::span<const float> log_sums,
                                        std::span<const float> mean_weight_gradients,
                                        MatrixView<const Bf16> output_gradient) {
  return FARPIPE_DISPATCH(RunAttentionBackward)(inputs, log_sums, mean_weight_gradients,
                                                output_gradient);
}

}  // namespace farpipe
#endif
