#include "model/head_norm.h"

#include <algorithm>

#include "kernels/convert.h"
#include "kernels/rms_norm.h"

namespace farpipe {

HeadNorm::HeadNorm(const ModuleParameters& parameters, size_t head_count, double epsilon)
    : tensor_index_(parameters.weight.tensor_index),
      gain_(parameters.weight.values.data, parameters.weight.values.GetRow(1)),
      head_count_(head_count),
      epsilon_(static_cast<float>(epsilon)) {}

void HeadNorm::RunForward(TokenBlock block, Matrix<float>& rows, Activations& activations) const {
  const size_t first_row = block.GetFirstToken() * head_count_;
  const size_t row_count = rows.row_count() * head_count_;
  const MatrixView<Bf16> normalized = activations.normalized.view().SliceRows(first_row, row_count);
  NormalizeRows({rows.span().data(), row_count, gain_.size()}, epsilon_, normalized,
                activations.inverse_rms.span().subspan(first_row));
  ConvertToFloat(ApplyGain(normalized, gain_).span(), rows.span());
}

void HeadNorm::RunBackward(TokenBlock block, Matrix<Bf16>& gradient, const Activations& activations,
                           MatrixView<float> gain_gradients) const {
  const size_t first_row = block.GetFirstToken() * head_count_;
  const size_t row_count = gradient.row_count() * head_count_;
  Matrix<float> output_gradient(row_count, gain_.size());
  ConvertToFloat(gradient.span(), output_gradient.span());
  Matrix<float> input_gradient(row_count, gain_.size());
  std::ranges::fill(input_gradient.span(), 0.0F);
  BackpropagateRmsNorm(output_gradient.view(),
                       activations.normalized.view().SliceRows(first_row, row_count),
                       activations.inverse_rms.span().subspan(first_row), gain_,
                       input_gradient.view(), gain_gradients.GetRowSpan(block.index));
  RoundToBf16(input_gradient.span(), gradient.span());
}

}  // namespace farpipe
