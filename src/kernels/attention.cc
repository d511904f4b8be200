#include "kernels/attention.h"

#include <array>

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

void RunAttentionBackward(NumberFormat format, const AttentionInputs& inputs,
                          const AttentionResult& result, MatrixView<const Bf16> output_gradient,
                          AttentionGradientSink sink) {
  const auto run_bf16_backward = [&](const AttentionResult& bf16_result) {
    const AttentionGradients gradients =
        RunBf16AttentionBackward(inputs, bf16_result, output_gradient);
    sink(AttentionOperand::kQuery, 0, gradients.query.view());
    sink(AttentionOperand::kKey, 0, gradients.key.view());
    sink(AttentionOperand::kValue, 0, gradients.value.view());
  };
  if (format == NumberFormat::kBf16) return run_bf16_backward(result);
  const size_t length = result.output.row_count;
  const Int8AttentionInputs quantized(inputs);
  const size_t int8_count = quantized.accurate_query_count;
  if (int8_count == length)
    return RunInt8AttentionBackward(quantized, result, output_gradient, sink);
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
  run_bf16_backward({output.view(), log_sums.span()});
}

AttentionGradients RunAttentionBackward(NumberFormat format, const AttentionInputs& inputs,
                                        const AttentionResult& result,
                                        MatrixView<const Bf16> output_gradient) {
  const auto create_matrix = [&] {
    return Matrix<float>(output_gradient.row_count, output_gradient.column_count);
  };
  AttentionGradients gradients{create_matrix(), create_matrix(), create_matrix()};
  const std::array matrices = {&gradients.query, &gradients.key, &gradients.value};
  RunAttentionBackward(
      format, inputs, result, output_gradient,
      [&](AttentionOperand operand, size_t first_token, MatrixView<const float> rows) {
        CopyMatrix(rows, matrices.at(static_cast<size_t>(operand))
                             ->view()
                             .SliceRows(first_token, rows.row_count));
      });
  return gradients;
}

}  // namespace farpipe
