#include "kernels/attention.h"

#include <algorithm>
#include <array>
#include <functional>

#include "kernels/bf16_attention.h"
#include "kernels/int8_attention.h"

namespace farpipe {
namespace {

AttentionInputs SliceTokens(const AttentionInputs& inputs, size_t token_count) {
  return {inputs.query.SliceRows(0, token_count), inputs.key.SliceRows(0, token_count),
          inputs.value.SliceRows(0, token_count)};
}

MatrixView<float> SelectGradient(AttentionGradients& gradients, AttentionOperand operand) {
  return std::array{&gradients.query, &gradients.key, &gradients.value}
      .at(static_cast<size_t>(operand))
      ->view();
}

void EmitGradients(const AttentionGradients& gradients, AttentionGradientSink sink) {
  sink(AttentionOperand::kQuery, 0, gradients.query.view());
  sink(AttentionOperand::kKey, 0, gradients.key.view());
  sink(AttentionOperand::kValue, 0, gradients.value.view());
}

// Each query's terms are computed in the format of its forward pass.
void RunSampledBackward(NumberFormat format, const AttentionInputs& inputs,
                        const AttentionResult& result, MatrixView<const Bf16> output_gradient,
                        AttentionGradientSink sink) {
  size_t int8_count = 0;
  if (format == NumberFormat::kInt8) {
    const Int8AttentionInputs quantized(inputs);
    int8_count = quantized.accurate_query_count;
    if (int8_count == output_gradient.row_count) {
      return RunSampledInt8AttentionBackward(quantized, result, output_gradient, sink);
    }
  }
  AttentionGradients gradients =
      RunSampledBf16AttentionBackward(inputs, result, output_gradient, int8_count);
  if (int8_count > 0) {
    RunSampledInt8AttentionBackward(
        Int8AttentionInputs(SliceTokens(inputs, int8_count)),
        {result.output.SliceRows(0, int8_count), result.log_sums, result.sampler},
        output_gradient.SliceRows(0, int8_count),
        [&](AttentionOperand operand, size_t first_token, MatrixView<const float> rows) {
          for (size_t row = 0; row < rows.row_count; ++row) {
            const std::span sums = SelectGradient(gradients, operand).GetRowSpan(first_token + row);
            std::ranges::transform(sums, rows.GetRowSpan(row), sums.begin(), std::plus());
          }
        });
  }
  EmitGradients(gradients, sink);
}

}  // namespace

void RunAttentionForward(NumberFormat format, const AttentionInputs& inputs,
                         MatrixView<Bf16> output, std::span<float> log_sums, size_t first_query,
                         AttentionSampler* sampler) {
  if (format == NumberFormat::kBf16) {
    return RunBf16AttentionForward(inputs, output, log_sums, first_query, sampler);
  }
  const Int8AttentionInputs quantized(inputs);
  const size_t int8_count = quantized.accurate_query_count;
  if (int8_count < output.row_count) {
    RunBf16AttentionForward(inputs, output, log_sums, std::max(first_query, int8_count), sampler);
  }
  if (first_query < int8_count) {
    RunInt8AttentionForward(quantized, output.SliceRows(0, int8_count), log_sums, first_query,
                            sampler);
  }
}

void RunAttentionBackward(NumberFormat format, const AttentionInputs& inputs,
                          const AttentionResult& result, MatrixView<const Bf16> output_gradient,
                          AttentionGradientSink sink) {
  if (result.sampler != nullptr)
    return RunSampledBackward(format, inputs, result, output_gradient, sink);
  if (format == NumberFormat::kBf16) {
    return EmitGradients(RunBf16AttentionBackward(inputs, result, output_gradient), sink);
  }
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
    RunBf16AttentionForward(SliceTokens(inputs, int8_count), output.view().SliceRows(0, int8_count),
                            log_sums.span(), 0);
  }
  EmitGradients(RunBf16AttentionBackward(inputs, {output.view(), log_sums.span()}, output_gradient),
                sink);
}

AttentionGradients RunAttentionBackward(NumberFormat format, const AttentionInputs& inputs,
                                        const AttentionResult& result,
                                        MatrixView<const Bf16> output_gradient) {
  const auto create_matrix = [&] {
    return Matrix<float>(output_gradient.row_count, output_gradient.column_count);
  };
  AttentionGradients gradients{create_matrix(), create_matrix(), create_matrix()};
  RunAttentionBackward(
      format, inputs, result, output_gradient,
      [&](AttentionOperand operand, size_t first_token, MatrixView<const float> rows) {
        CopyMatrix(rows, SelectGradient(gradients, operand).SliceRows(first_token, rows.row_count));
      });
  return gradients;
}

}  // namespace farpipe
