#include <algorithm>
#include <limits>

#include "kernels/attention.h"

#define HWY_TARGET_INCLUDE "kernels/attention_forward.cc"
#include "kernels/simd.h"
// After simd.h.
#include "kernels/attention-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

constexpr size_t kKeyBlockSize = 128;

// The exponent range of fp32 and bf16 usually holds 2^score without subtracting the maximum, which
// saves the running maximum and all rescaling. A query whose sum of weights leaves this range is
// recomputed with its maximum subtracted.
constexpr float kMinWeightSum = 0x1p-80F;
constexpr float kMaxWeightSum = 0x1p100F;

class ForwardKernel {
 public:
  explicit ForwardKernel(const AttentionInputs& inputs)
      : length_(inputs.query.row_count),
        transposed_queries_(PackHead(Transpose(CopyHead(inputs.query)).SliceColumns(0, length_))),
        keys_(CopyHead(inputs.key)),
        values_(PackHead(CopyHead(inputs.value).view().SliceRows(0, length_))),
        weighted_sums_(std::min(length_, kQueryBlockSize), inputs.value.column_count) {}

  void RunQueryBlock(size_t first_query, MatrixView<Bf16> output, std::span<float> log_sums) {
    first_query_ = first_query;
    query_count_ = output.row_count;
    offsets_.fill(0);
    AccumulateAllKeys();
    if (!std::all_of(sums_.begin(), sums_.begin() + query_count_, IsSumInRange)) {
      OffsetByMaximumWhereOutOfRange();
      AccumulateAllKeys();
    }
    for (size_t query = 0; query < query_count_; ++query) {
      const FloatVector inverse = Broadcast(1 / sums_[query]);
      for (size_t i = 0; i < output.column_count; i += kLaneCount) {
        const size_t count = output.column_count - i;
        StoreFloats(LoadFloats(&weighted_sums_(query, i), count) * inverse, &output(query, i),
                    count);
      }
    }
    for (size_t i = 0; i < query_count_; i += kLaneCount) {
      StoreFloats(ComputeLog2(LoadFloats(&sums_[i])) + LoadFloats(&offsets_[i]), &log_sums[i],
                  query_count_ - i);
    }
  }

 private:
  static bool IsSumInRange(float sum) { return sum >= kMinWeightSum && sum <= kMaxWeightSum; }

  void AccumulateAllKeys() {
    sums_.fill(0);
    const size_t key_end = first_query_ + query_count_;
    for (size_t first_key = 0; first_key < key_end; first_key += kKeyBlockSize) {
      const size_t key_count = std::min(kKeyBlockSize, key_end - first_key);
      for (size_t lane = 0; lane < query_count_; lane += kTileWidth) {
        ComputeWeights(first_key, key_count, lane);
      }
      MultiplyByRows(LeftWords::ViewTransposedPanel(weights_.data()), values_, first_key, key_count,
                     weighted_sums_.view().SliceRows(0, query_count_), first_key != 0);
    }
  }

  HWY_NOINLINE void ComputeWeights(size_t first_key, size_t key_count, size_t first_lane) {
    for (size_t key = 0; key < key_count; key += kTileKeyCount) {
      ScoreTile scores;
      ComputeScores(keys_, first_key + key, transposed_queries_, first_query_ + first_lane, scores);
      FARPIPE_UNROLL
      for (size_t v = 0; v < kTileVectorCount; ++v) {
        const size_t lane = first_lane + v * kLaneCount;
        const FloatVector offset = LoadFloats(&offsets_[lane]);
        FloatVector sum = LoadFloats(&sums_[lane]);
        FARPIPE_UNROLL
        for (size_t row = 0; row < kTileKeyCount; row += 2) {
          const FloatVector even = ComputeExp2<true>(scores[row][v] - offset);
          const FloatVector odd = ComputeExp2<true>(scores[row + 1][v] - offset);
          sum += even + odd;
          hn::StoreU(RoundToPairs(even, odd), kUint32Tag,
                     &weights_[(key + row) / 2 * kPanelWidth + lane]);
        }
        StoreFloats(sum, &sums_[lane]);
      }
    }
  }

  void OffsetByMaximumWhereOutOfRange() {
    QueryValues maxima;
    maxima.fill(-std::numeric_limits<float>::infinity());
    for (size_t lane = 0; lane < query_count_; lane += kTileWidth) {
      for (size_t key = 0; key < first_query_ + query_count_; key += kTileKeyCount) {
        ScoreTile scores;
        ComputeScores(keys_, key, transposed_queries_, first_query_ + lane, scores);
        FARPIPE_UNROLL
        for (size_t v = 0; v < kTileVectorCount; ++v) {
          float* maximum = &maxima[lane + v * kLaneCount];
          StoreFloats(hn::Max(hn::Max(hn::Max(scores[0][v], scores[1][v]),
                                      hn::Max(scores[2][v], scores[3][v])),
                              LoadFloats(maximum)),
                      maximum);
        }
      }
    }
    for (size_t query = 0; query < query_count_; ++query) {
      if (!IsSumInRange(sums_[query])) offsets_[query] = maxima[query];
    }
  }

  const size_t length_;
  const PackedMatrix transposed_queries_;
  const Matrix<Bf16> keys_;
  const PackedMatrix values_;

  // The current block of queries. A weight is 2^(score - offset).
  size_t first_query_ = 0;
  size_t query_count_ = 0;
  alignas(64) QueryValues offsets_;
  alignas(64) QueryValues sums_;
  alignas(
      64) std::array<uint32_t, kKeyBlockSize / 2 * kPanelWidth> weights_;  // A panel: [key, query].
  Matrix<float> weighted_sums_;
};

}  // namespace

void RunAttentionForward(const AttentionInputs& inputs, MatrixView<Bf16> output,
                         std::span<float> log_sums) {
  ForwardKernel kernel(inputs);
  for (size_t query = 0; query < output.row_count; query += kQueryBlockSize) {
    kernel.RunQueryBlock(query, output.SliceRows(query, kQueryBlockSize), log_sums.subspan(query));
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

void RunAttentionForward(const AttentionInputs& inputs, MatrixView<Bf16> output,
                         std::span<float> log_sums) {
  FARPIPE_DISPATCH(RunAttentionForward)(inputs, output, log_sums);
}

}  // namespace farpipe
#endif
