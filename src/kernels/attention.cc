#include "kernels/attention.h"

#include "kernels/bf16_attention.h"
#include "kernels/int8_attention.h"

namespace farpipe {

void RunAttentionForward(NumberFormat format, const AttentionInputs& inputs,
                         MatrixView<Bf16> output, std::span<float> log_sums, size_t first_query) {
  if (format == NumberFormat::kBf16) {
    return RunBf16AttentionForward(inputs, output, log_sums, first_query);
  }
  const Int8AttentionInputs quantized(inputs);
  const size_t int8_count = quantized.accurate_query_count;
  if (int8_count < output.row_count) {
    RunBf16AttentionForward(inputs, output, log_sums, std::max(first_query, int8_count));
  }
  if (first_query < int8_count) {
    RunInt8AttentionForward(quantized, output.SliceRows(0, int8_count), log_sums, first_query);
  }
}

AttentionGradients RunAttentionBackward(NumberFormat format, const AttentionInputs& inputs,
                                        const AttentionResult& result,
                                        MatrixView<const Bf16> output_gradient) {
  if (format == NumberFormat::kBf16) {
    return RunBf16AttentionBackward(inputs, result, output_gradient);
  }
  const size_t length = result.output.row_count;
  const Int8AttentionInputs quantized(inputs);
  const size_t int8_count = quantized.accurate_query_count;
  if (int8_count == length) return RunInt8AttentionBackward(quantized, result, output_gradient);
  // A query's score gradients add up to zero only with the result of the same scores.
  Matrix<Bf16> output(length, result.output.column_count);
  Buffer<float> log_sums(length);
  CopyMatrix(result.output, output.view());
  std::ranges::copy(result.log_sums, log_sums.data());
  if (int8_count > 0) {
    const auto slice = [&](auto rows) { return rows.SliceRows(0, int8_count); };
    RunBf16AttentionForward({slice(inputs.query), slice(inputs.key), slice(inputs.value)},
                            slice(output.view()), log_sums.span(), 0);
  }
  return RunBf16AttentionBackward(inputs, {output.view(), log_sums.span()}, output_gradient);
}

}  // namespace farpipe
