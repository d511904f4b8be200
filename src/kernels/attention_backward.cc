// With weights P = 2^(Q K^T - log_sums):
//   dV = P^T dO,   dS = P * (dO V^T - rowsum(dO * O)),   dK = dS^T Q,   dQ = dS K.
// dQ accumulates over ascending keys, and dK and dV over ascending queries.

#include <algorithm>

#include "kernels/attention.h"

#define HWY_TARGET_INCLUDE "kernels/attention_backward.cc"
#include "kernels/simd.h"
// After simd.h.
#include "kernels/attention-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

constexpr size_t kKeyBlockSize = kQueryBlockSize;

class BackwardKernel {
 public:
  BackwardKernel(const AttentionInputs& inputs, MatrixView<const Bf16> output,
                 std::span<const float> log_sums, MatrixView<const Bf16> output_gradient)
      : length_(output.row_count),
        keys_(CopyHead(inputs.key)),
        values_(CopyHead(inputs.value)),
        packed_keys_(PackHead(keys_.view().SliceRows(0, length_))),
        log_sums_(RoundUp(length_, kQueryBlockSize)),
        mean_weight_gradients_(log_sums_.size()),
        gradients_{{length_, output.column_count},
                   {length_, output.column_count},
                   {length_, output.column_count}} {
    PackBothWays(CopyHead(inputs.query), queries_, transposed_queries_);
    const Matrix<Bf16> gradient = CopyHead(output_gradient);
    PackBothWays(gradient, output_gradients_, transposed_output_gradients_);
    std::fill(std::ranges::copy(log_sums, log_sums_.data()).out,
              log_sums_.data() + log_sums_.size(), 0.0F);
    ComputeMeanWeightGradients(CopyHead(output), gradient);
  }

  AttentionGradients Run() && {
    for (size_t query = 0; query < length_; query += kQueryBlockSize) {
      for (size_t key = 0; key <= query; key += kKeyBlockSize) RunBlock(key, query);
    }
    return std::move(gradients_);
  }

 private:
  void PackBothWays(const Matrix<Bf16>& padded, PackedMatrix& packed,
                    PackedMatrix& transposed) const {
    packed = PackHead(padded.view().SliceRows(0, length_));
    transposed = PackHead(Transpose(padded.view().SliceRows(0, length_)));
  }

  void ComputeMeanWeightGradients(const Matrix<Bf16>& output, const Matrix<Bf16>& gradient) {
    std::ranges::fill(mean_weight_gradients_.span().subspan(length_), 0.0F);
    for (size_t query = 0; query < length_; ++query) {
      LaneSum sum;
      for (size_t i = 0; i < output.column_count(); i += kLaneCount) {
        const size_t count = output.column_count() - i;
        sum.AddProduct(LoadFloats(&output(query, i), count),
                       LoadFloats(&gradient(query, i), count));
      }
      mean_weight_gradients_[query] = sum.ComputeTotal();
    }
  }

  void RunBlock(size_t first_key, size_t first_query) {
    const size_t key_count = std::min(kKeyBlockSize, length_ - first_key);
    const size_t query_count = std::min(kQueryBlockSize, length_ - first_query);
    // Products over queries read whole pairs, which never straddle a tile.
    for (size_t lane = 0; lane < query_count; lane += kTileWidth) {
      ComputeScoreGradients(first_key, key_count, first_query, lane);
    }
    const bool has_earlier_queries = first_query != first_key;
    MultiplyByRows(ViewKeyRows(weights_), output_gradients_, first_query, query_count,
                   gradients_.value.view().SliceRows(first_key, key_count), has_earlier_queries);
    MultiplyByRows(ViewKeyRows(score_gradients_), queries_, first_query, query_count,
                   gradients_.key.view().SliceRows(first_key, key_count), has_earlier_queries);
    MultiplyByRows(LeftWords::ViewTransposedPanel(score_gradient_panel_.data()), packed_keys_,
                   first_key, key_count,
                   gradients_.query.view().SliceRows(first_query, query_count), first_key != 0);
  }

  HWY_NOINLINE void ComputeScoreGradients(size_t first_key, size_t key_count, size_t first_query,
                                          size_t first_lane) {
    const size_t query = first_query + first_lane;
    for (size_t key = 0; key < key_count; key += kTileKeyCount) {
      ScoreTile weights;
      ComputeScores(keys_, first_key + key, transposed_queries_, query, weights);
      FARPIPE_UNROLL
      for (size_t v = 0; v < kTileVectorCount; ++v) {
        const FloatVector log_sum = LoadFloats(&log_sums_[query + v * kLaneCount]);
        FARPIPE_UNROLL
        for (auto& row : weights) row[v] = ComputeExp2<true>(row[v] - log_sum);
      }
      StoreKeyRows(weights, &weights_[key * kQueryBlockSize + first_lane]);

      ScoreTile gradients;
      MultiplyKeyTile(values_, first_key + key, transposed_output_gradients_, query, gradients);
      FARPIPE_UNROLL
      for (size_t v = 0; v < kTileVectorCount; ++v) {
        const FloatVector mean = LoadFloats(&mean_weight_gradients_[query + v * kLaneCount]);
        FARPIPE_UNROLL
        for (size_t row = 0; row < kTileKeyCount; ++row) {
          gradients[row][v] = (gradients[row][v] - mean) * weights[row][v];
        }
        FARPIPE_UNROLL
        for (size_t row = 0; row < kTileKeyCount; row += 2) {
          hn::StoreU(
              RoundToPairs(gradients[row][v], gradients[row + 1][v]), kUint32Tag,
              &score_gradient_panel_[(key + row) / 2 * kPanelWidth + first_lane + v * kLaneCount]);
        }
      }
      StoreKeyRows(gradients, &score_gradients_[key * kQueryBlockSize + first_lane]);
    }
  }

  using KeyRows = std::array<Bf16, kKeyBlockSize * kQueryBlockSize>;

  static LeftWords ViewKeyRows(const KeyRows& rows) {
    return LeftWords::ViewRows(MatrixView<const Bf16>{rows.data(), kKeyBlockSize, kQueryBlockSize});
  }

  static HWY_INLINE void StoreKeyRows(const ScoreTile& tile, Bf16* destination) {
    FARPIPE_UNROLL
    for (size_t row = 0; row < kTileKeyCount; ++row) {
      FARPIPE_UNROLL
      for (size_t v = 0; v < kTileVectorCount; v += 2) {
        StoreTwoVectors(tile[row][v], tile[row][v + 1],
                        destination + row * kQueryBlockSize + v * kLaneCount);
      }
    }
  }

  const size_t length_;
  const Matrix<Bf16> keys_;
  const Matrix<Bf16> values_;
  const PackedMatrix packed_keys_;
  PackedMatrix queries_;
  PackedMatrix transposed_queries_;
  PackedMatrix output_gradients_;
  PackedMatrix transposed_output_gradients_;
  // Per query, padded with zeros to whole blocks.
  Buffer<float> log_sums_;
  Buffer<float> mean_weight_gradients_;  // rowsum(dO * O)
  AttentionGradients gradients_;

  // The current block, [key, query]. dS is needed with pairs along both dimensions.
  alignas(64) KeyRows weights_;
  alignas(64) KeyRows score_gradients_;
  alignas(64) std::array<uint32_t, kKeyBlockSize / 2 * kPanelWidth> score_gradient_panel_;
};

}  // namespace

AttentionGradients RunAttentionBackward(const AttentionInputs& inputs,
                                        MatrixView<const Bf16> output,
                                        std::span<const float> log_sums,
                                        MatrixView<const Bf16> output_gradient) {
  return BackwardKernel(inputs, output, log_sums, output_gradient).Run();
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

AttentionGradients RunAttentionBackward(const AttentionInputs& inputs,
                                        MatrixView<const Bf16> output,
                                        std::span<const float> log_sums,
                                        MatrixView<const Bf16> output_gradient) {
  return FARPIPE_DISPATCH(RunAttentionBackward)(inputs, output, log_sums, output_gradient);
}

}  // namespace farpipe
#endif
