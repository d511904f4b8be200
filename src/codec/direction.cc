#include "codec/direction.h"

#include <algorithm>
#include <bit>
#include <string>

namespace farpipe {

Direction::Direction(const PipelineShape& shape, const BoundaryLayout& layout, bool is_gradient) {
  const DirectionLayout& direction = is_gradient ? layout.backward : layout.forward;
  const QuantizerType* type = FindQuantizerType(direction.quantizer);
  FARPIPE_CHECK(type != nullptr);
  axes = type->axes;
  quantizer = type->create(
      {.row_count = static_cast<size_t>(shape.GetRowCount()),
       .column_count = static_cast<size_t>(layout.IsCompressed() ? layout.rank : shape.hidden_size),
       .bits = direction.bits,
       .is_gradient = is_gradient,
       .diffuses_errors = is_gradient && layout.diffuses_errors,
       .has_unit_slope = !is_gradient && layout.has_unit_slope,
       .fills_zero_rows = !is_gradient && layout.fills_zero_rows});
  if (!layout.IsCompressed()) return;

  const auto add_term = [&](const std::string& name, size_t row_count, size_t column_count) {
    terms.push_back({(is_gradient ? "input_codec." : "output_codec.") + name,
                     static_cast<int>(row_count), static_cast<int>(column_count)});
    return terms.size() - 1;
  };
  metrics_term = add_term("metrics", kMetricRowCount, 1);
  if (layout.learn_projector && !(layout.is_standard && is_gradient)) {
    projector_term = add_term("projector", shape.hidden_size, layout.rank);
  }
  if (axes == QuantizerAxes::kPrincipal && !(layout.HasCompactAxes() && is_gradient)) {
    covariance_term = add_term("covariance", layout.rank, layout.rank);
  }
  if (layout.HasCompactAxes() && !is_gradient) {
    gradient_covariance_term = add_term("gradient_covariance", layout.rank, layout.rank);
  }
  if (const MatrixShape statistics = quantizer->GetStatisticsShape(); statistics.row_count > 0) {
    codebook_term = add_term("codebook", statistics.row_count, statistics.column_count);
  }
  if (layout.mean_count > 0 && !is_gradient) {
    frequency_term = add_term("token_frequencies", 1, shape.vocab_size);
    remainder_term = add_term("token_remainders", layout.mean_count, layout.rank);
  }
}

size_t Direction::CountTermElements() const {
  size_t count = 0;
  for (const TermShape& term : terms) {
    count += static_cast<size_t>(term.row_count) * term.column_count;
  }
  return count;
}

int GetTokenBitCount(const PipelineShape& shape) {
  return static_cast<int>(std::bit_width(static_cast<unsigned>(std::max(shape.vocab_size - 1, 1))));
}

void AppendTokens(const PipelineShape& shape, std::span<const int32_t> tokens, Bytes& output) {
  const size_t offset = output.size();
  output.resize(offset + ComputePackedSizeBytes(tokens.size(), GetTokenBitCount(shape)));
  PackBits(tokens, GetTokenBitCount(shape), output.data() + offset);
}

void ReadTokens(const PipelineShape& shape, ByteReader& reader, std::span<int32_t> tokens) {
  const int bit_count = GetTokenBitCount(shape);
  UnpackBits(reader.ReadBytes(ComputePackedSizeBytes(tokens.size(), bit_count)), bit_count, tokens);
  for (const int32_t token : tokens) {
    if (token < shape.vocab_size) continue;
    throw RefusalError("refused codec data: token {} is not below vocab_size ({})", token,
                       shape.vocab_size);
  }
}

}  // namespace farpipe
