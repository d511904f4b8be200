// A key's weight is multiplied by its value's scale. For each query and square, the largest such
// product is mapped to about 255, so the square's scale is known only once all its query's squares
// are: the products with the values follow the softmax of a whole row of squares.

#include <algorithm>

#include "kernels/int8_attention.h"
#include "kernels/int8_panel.h"

#define HWY_TARGET_INCLUDE "kernels/int8_attention_forward.cc"
#include "kernels/simd.h"
// After simd.h.
#include "kernels/int8_attention-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

// log2 of the largest weight: with the error of the exponential, it still rounds to 255.
constexpr float kMaxLogWeight = 7.99F;

class Int8ForwardKernel {
 public:
  explicit Int8ForwardKernel(const AttentionInputs& inputs)
      : queries_(inputs.query),
        keys_(inputs.key),
        values_(inputs.value),
        value_panels_(values_, /*has_offsets=*/false),
        log_value_scales_(values_.scales().size()),
        inverse_value_scales_(values_.scales().size()),
        weights_(values_.scales().size() / kWordBytes, kPanelWidth),
        maxima_(values_.scales().size() / kSquareSize, kSquareSize),
        sums_(maxima_.row_count(), kSquareSize),
        rotated_output_(kSquareSize, values_.GetDepth() * kWordBytes) {
    for (size_t key = 0; key < values_.scales().size(); key += kLaneCount) {
      const FloatVector scales = LoadFloats(&values_.scales()[key]);
      StoreFloats(ComputeLog2(scales), &log_value_scales_[key]);
      StoreFloats(Broadcast(1) / scales + PropagateNonFinite(scales) +
                      PropagateNonFinite(LoadFloats(&keys_.scales()[key])),
                  &inverse_value_scales_[key]);
    }
  }

  // Computes the queries of the square from `first_token`, from lane `first_lane` on. `output` and
  // `log_sums` start at `first_token`.
  void RunQueries(size_t first_token, size_t first_lane, MatrixView<Bf16> output,
                  std::span<float> log_sums) {
    const QuantizedHead queries(queries_.SliceRows(first_token, kSquareSize));
    const TransposedRows transposed_queries(queries, 0);
    const size_t square_count = first_token / kSquareSize + 1;
    const size_t first_strip = first_lane / kTileWidth * kTileWidth;
    for (size_t square = 0; square < square_count; ++square) {
      transposed_queries.ComputeScores(keys_, square * kSquareSize, square + 1 == square_count,
                                       scores_);
      for (size_t lane = first_strip; lane < output.row_count; lane += kTileWidth) {
        ComputeWeights(square, lane);
      }
    }
    for (size_t lane = first_strip; lane < output.row_count; lane += kLaneCount) {
      StoreFloats(NormalizeWeights(square_count, lane, LoadFloats(&queries.scales()[lane])),
                  &log_sums[lane], output.row_count - lane);
    }
    // The widened path reads whole vectors of a transposed factor.
    const size_t first_row = first_lane / kLaneCount * kLaneCount;
    for (size_t square = 0; square < square_count; square += kSquaresPerProduct) {
      value_panels_.MultiplyFromLeft(
          LeftWords::ViewTransposedPanel(&weights_(square * kGroupDepth, first_row)),
          &maxima_(square, first_row), square * kSquareSize,
          std::min(kSquaresPerProduct, square_count - square),
          rotated_output_.view().SliceRows(first_row, output.row_count - first_row), square != 0);
    }
    for (size_t row = first_lane; row < output.row_count; ++row) {
      RotateRowBack(&rotated_output_(row, 0), 1, output.GetRowSpan(row));
    }
  }

 private:
  using Strip = std::array<FloatVector, kTileVectorCount>;

  // Returns 0 for a finite scale and NaN for any other. The exponential would hide a NaN score.
  static HWY_INLINE FloatVector PropagateNonFinite(FloatVector scales) {
    return scales * hn::Zero(kFloatTag);
  }

  // Adds the logarithms of the values' scales to `scores_`, and returns the largest results.
  HWY_INLINE Strip AddLogValueScales(const float* log_scales, size_t lane) {
    Strip maxima;
    maxima.fill(Broadcast(std::numeric_limits<float>::lowest()));
#pragma GCC unroll 2
    for (size_t key = 0; key < kSquareSize; ++key) {
      const FloatVector log_scale = Broadcast(log_scales[key]);
      FARPIPE_UNROLL
      for (size_t v = 0; v < kTileVectorCount; ++v) {
        float* const score = scores_.GetRow(key) + lane + v * kLaneCount;
        const FloatVector sum = LoadFloats(score) + log_scale;
        StoreFloats(sum, score);
        maxima[v] = hn::Max(maxima[v], sum);
      }
    }
    return maxima;
  }

  HWY_NOINLINE void ComputeWeights(size_t square, size_t lane) {
    const Strip maxima = AddLogValueScales(&log_value_scales_[square * kSquareSize], lane);
    const float* const inverse_scales = &inverse_value_scales_[square * kSquareSize];
    uint32_t* const words = &weights_(square * kGroupDepth, lane);
    Strip sums;
    sums.fill(hn::Zero(kFloatTag));
    for (size_t depth = 0; depth < kGroupDepth; ++depth) {
      FARPIPE_UNROLL
      for (size_t v = 0; v < kTileVectorCount; ++v) {
        std::array<FloatVector, kWordBytes> biased;
        FARPIPE_UNROLL
        for (size_t i = 0; i < kWordBytes; ++i) {
          const size_t key = depth + i * kGroupDepth;
          const FloatVector exponent =
              LoadFloats(scores_.GetRow(key) + lane + v * kLaneCount) - maxima[v];
          const FloatVector weight = ComputeExp2FromBits(
              hn::MulAdd(exponent, Broadcast(kExponentUnit),
                         Broadcast(kExponentBias + kMaxLogWeight * kExponentUnit)));
          sums[v] = hn::MulAdd(weight, Broadcast(inverse_scales[key]), sums[v]);
          biased[i] = weight + Broadcast(kByteBias);
        }
        hn::StoreU(PackBiasedBytes(biased), kUint32Tag,
                   words + depth * kPanelWidth + v * kLaneCount);
      }
    }
    FARPIPE_UNROLL
    for (size_t v = 0; v < kTileVectorCount; ++v) {
      StoreFloats(maxima[v], &maxima_(square, lane + v * kLaneCount));
      StoreFloats(sums[v], &sums_(square, lane + v * kLaneCount));
    }
  }

  // Replaces `maxima_` by the scales of the squares' weights, and returns the log sums.
  FloatVector NormalizeWeights(size_t square_count, size_t lane, FloatVector query_scales) {
    FloatVector maximum = LoadFloats(&maxima_(0, lane));
    for (size_t square = 1; square < square_count; ++square) {
      maximum = hn::Max(maximum, LoadFloats(&maxima_(square, lane)));
    }
    FloatVector total = PropagateNonFinite(query_scales);
    for (size_t square = 0; square < square_count; ++square) {
      const FloatVector scale = ComputeExp2(LoadFloats(&maxima_(square, lane)) - maximum);
      total = hn::MulAdd(scale, LoadFloats(&sums_(square, lane)), total);
      StoreFloats(scale, &maxima_(square, lane));
    }
    const FloatVector inverse = Broadcast(1) / total;
    for (size_t square = 0; square < square_count; ++square) {
      StoreFloats(LoadFloats(&maxima_(square, lane)) * inverse, &maxima_(square, lane));
    }
    return ComputeLog2(total) - Broadcast(kMaxLogWeight) + maximum;
  }

  const MatrixView<const Bf16> queries_;
  const QuantizedHead keys_;
  const QuantizedHead values_;
  const TokenPanels value_panels_;
  Buffer<float> log_value_scales_;
  Buffer<float> inverse_value_scales_;

  // Of the current queries.
  Square scores_;
  Matrix<uint32_t> weights_;  // [key, query] as a panel.
  Matrix<float> maxima_;      // [square, query]
  Matrix<float> sums_;        // [square, query]
  Matrix<float> rotated_output_;
};

}  // namespace

void RunInt8AttentionForward(const AttentionInputs& inputs, MatrixView<Bf16> output,
                             std::span<float> log_sums, size_t first_query) {
  Int8ForwardKernel kernel(inputs);
  for (size_t query = first_query / kSquareSize * kSquareSize; query < output.row_count;
       query += kSquareSize) {
    kernel.RunQueries(query, std::max(query, first_query) - query,
                      output.SliceRows(query, kSquareSize), log_sums.subspan(query));
  }
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

void RunInt8AttentionForward(const AttentionInputs& inputs, MatrixView<Bf16> output,
                             std::span<float> log_sums, size_t first_query) {
  FARPIPE_DISPATCH(RunInt8AttentionForward)(inputs, output, log_sums, first_query);
}

}  // namespace farpipe
#endif
