// The sampled backward pass in bf16. The formulas are those of kernels/attention_backward.cc, and
// the layout and the centered keys those of kernels/sampled_int8_attention.cc.

#include <algorithm>

#include "kernels/bf16_attention.h"

#define HWY_TARGET_INCLUDE "kernels/sampled_bf16_attention.cc"
#include "kernels/simd.h"
// After simd.h.
#include "kernels/attention-inl.h"
#include "kernels/attention_sampler-inl.h"

HWY_BEFORE_NAMESPACE();
namespace farpipe::HWY_NAMESPACE {
namespace {

constexpr size_t kSquareSize = AttentionSampler::kSquareSize;
static_assert(kSquareSize == kPanelWidth);

Matrix<Bf16> SubtractMeanRow(MatrixView<const Bf16> rows) {
  Matrix<Bf16> centered(rows.row_count, rows.column_count);
  ForEachVector(rows.column_count, [&](size_t column, size_t count) FARPIPE_KERNEL_LAMBDA {
    FloatVector sum = hn::Zero(kFloatTag);
    for (size_t row = 0; row < rows.row_count; ++row) sum += LoadFloats(&rows(row, column), count);
    const FloatVector mean = sum / Broadcast(static_cast<float>(rows.row_count));
    for (size_t row = 0; row < rows.row_count; ++row) {
      StoreFloats(LoadFloats(&rows(row, column), count) - mean, &centered(row, column), count);
    }
  });
  return centered;
}

class SampledKernel {
 public:
  SampledKernel(const AttentionInputs& inputs, const AttentionResult& result,
                MatrixView<const Bf16> output_gradient)
      : inputs_(inputs), result_(result), output_gradient_(output_gradient) {}

  AttentionGradients Run(size_t first_query) && {
    const auto slice = [&](auto rows) { return rows.SliceRows(first_query, length_); };
    ComputeRowProducts(slice(result_.output), slice(output_gradient_),
                       means_.span().subspan(first_query));
    Buffer<float> norms(length_ - first_query);
    ComputeRowProducts(slice(output_gradient_), slice(output_gradient_), norms.span());
    for (float& norm : norms.span()) norm = std::sqrt(norm);
    std::ranges::fill(gradients_.query.span(), 0.0F);
    const Matrix<Bf16> centered_keys = SubtractMeanRow(inputs_.key);
    QuerySample sample(*result_.sampler, first_query, norms.span());
    for (first_key_ = 0; first_key_ < length_; first_key_ += kSquareSize) {
      transposed_keys_ = PackOnThisThread(Transpose(SliceKeys(inputs_.key)));
      transposed_values_ = PackOnThisThread(Transpose(SliceKeys(inputs_.value)));
      keys_ = PackOnThisThread(SliceKeys(centered_keys.view()));
      sample.DrawQueries(first_key_ / kSquareSize);
      // A sample may be empty.
      std::ranges::fill(SliceKeySpan(gradients_.key), 0.0F);
      std::ranges::fill(SliceKeySpan(gradients_.value), 0.0F);
      for (size_t first = 0; first < sample.queries().size(); first += kSquareSize) {
        const size_t count = std::min(kSquareSize, sample.queries().size() - first);
        RunQueries(sample.queries().subspan(first, count), &sample.log_weights()[first]);
      }
    }
    return std::move(gradients_);
  }

 private:
  template <typename T>
  MatrixView<T> SliceKeys(MatrixView<T> rows) const {
    return rows.SliceRows(first_key_, kSquareSize);
  }
  std::span<float> SliceKeySpan(Matrix<float>& gradient) const {
    return {&gradient(first_key_, 0), keys_.row_count() * head_size_};
  }

  void RunQueries(std::span<const uint32_t> queries, const float* log_weights) {
    const size_t count = queries.size();
    // Returns the gathered rows as a right factor.
    const auto multiply_rows = [&](MatrixView<const Bf16> all, const PackedMatrix& right,
                                   Matrix<float>& products) {
      for (size_t row = 0; row < count; ++row) {
        std::copy_n(all.GetRow(queries[row]), head_size_, &gathered_rows_(row, 0));
      }
      const MatrixView<const Bf16> rows = gathered_rows_.view().SliceRows(0, count);
      MultiplyByRows(LeftWords::ViewRows(rows), right, 0, head_size_,
                     products.view().SliceRows(0, count), false);
      return PackOnThisThread(rows);
    };
    const PackedMatrix query_factor = multiply_rows(inputs_.query, transposed_keys_, scores_);
    const PackedMatrix gradient_factor =
        multiply_rows(output_gradient_, transposed_values_, weight_gradients_);
    ComputeScoreGradients(queries, log_weights);
    MultiplyByRows(LeftWords::ViewTransposedPanel(&weight_panel_(0, 0)), gradient_factor, 0, count,
                   SliceKeys(gradients_.value.view()), true);
    MultiplyByRows(LeftWords::ViewTransposedPanel(&score_gradient_panel_(0, 0)), query_factor, 0,
                   count, SliceKeys(gradients_.key.view()), true);
    MultiplyByRows(LeftWords::ViewRows(score_gradients_.view()), keys_, 0, keys_.row_count(),
                   query_terms_.view().SliceRows(0, count), false);
    for (size_t row = 0; row < count; ++row) {
      float* const sums = &gradients_.query(queries[row], 0);
      ForEachVector(head_size_, [&](size_t i, size_t lane_count) FARPIPE_KERNEL_LAMBDA {
        StoreFloats(
            LoadFloats(sums + i, lane_count) + LoadFloats(&query_terms_(row, i), lane_count),
            sums + i, lane_count);
      });
    }
  }

  // An odd count of queries is padded with zeros.
  void ComputeScoreGradients(std::span<const uint32_t> queries, const float* log_weights) {
    for (size_t first_row = 0; first_row < queries.size(); first_row += 2) {
      FARPIPE_UNROLL
      for (size_t key = 0; key < kSquareSize; key += kLaneCount) {
        std::array weights = {hn::Zero(kFloatTag), hn::Zero(kFloatTag)};
        std::array gradients = weights;
        FARPIPE_UNROLL
        for (size_t i = 0; i < 2; ++i) {
          const size_t row = first_row + i;
          if (row == queries.size()) break;
          const size_t query = queries[row];
          const FloatVector exponent = LoadFloats(&scores_(row, key)) -
                                       Broadcast(result_.log_sums[query]) +
                                       Broadcast(log_weights[row]);
          weights[i] = ComputeExp2<true>(MaskKeysAfter(exponent, first_key_ + key, query));
          gradients[i] =
              (LoadFloats(&weight_gradients_(row, key)) - Broadcast(means_[query])) * weights[i];
          StoreFloats(gradients[i], &score_gradients_(row, key));
        }
        hn::StoreU(RoundToPairs(weights[0], weights[1]), kUint32Tag,
                   &weight_panel_(first_row / 2, key));
        hn::StoreU(RoundToPairs(gradients[0], gradients[1]), kUint32Tag,
                   &score_gradient_panel_(first_row / 2, key));
      }
    }
  }

  const AttentionInputs inputs_;
  const AttentionResult result_;
  const MatrixView<const Bf16> output_gradient_;
  const size_t length_ = output_gradient_.row_count;
  const size_t head_size_ = output_gradient_.column_count;
  Buffer<float> means_{length_};  // Of the gradients of each query's weights.
  AttentionGradients gradients_{
      {length_, head_size_}, {length_, head_size_}, {length_, head_size_}};

  // Of the current square of keys.
  size_t first_key_ = 0;
  PackedMatrix transposed_keys_;
  PackedMatrix transposed_values_;
  PackedMatrix keys_;

  // One row per gathered query, or per pair of them in a panel.
  Matrix<Bf16> gathered_rows_{kSquareSize, head_size_};
  Matrix<float> scores_{kSquareSize, kSquareSize};
  Matrix<float> weight_gradients_{kSquareSize, kSquareSize};
  Matrix<Bf16> score_gradients_{kSquareSize, kSquareSize};
  Matrix<uint32_t> weight_panel_{kSquareSize / 2, kPanelWidth};
  Matrix<uint32_t> score_gradient_panel_{kSquareSize / 2, kPanelWidth};
  Matrix<float> query_terms_{kSquareSize, head_size_};
};

}  // namespace

AttentionGradients RunSampledBf16AttentionBackward(const AttentionInputs& inputs,
                                                   const AttentionResult& result,
                                                   MatrixView<const Bf16> output_gradient,
                                                   size_t first_query) {
  return SampledKernel(inputs, result, output_gradient).Run(first_query);
}

}  // namespace farpipe::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace farpipe {

AttentionGradients RunSampledBf16AttentionBackward(const AttentionInputs& inputs,
                                                   const AttentionResult& result,
                                                   MatrixView<const Bf16> output_gradient,
                                                   size_t first_query) {
  return FARPIPE_DISPATCH(RunSampledBf16AttentionBackward)(inputs, result, output_gradient,
                                                           first_query);
}

}  // namespace farpipe
#endif
