#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "codec/boundary_codec.h"
#include "codec/layout.h"
#include "codec/quantizer.h"

namespace farpipe {

// The rows of the "metrics" term.
enum MetricRow { kRetainedEnergy, kQuantizationError, kMetricRowCount };

// One direction of a boundary: its quantizer, and the terms that its sender contributes. The two
// directions are symmetric: the owner sends forward and the receiver sends backward.
struct Direction {
  Direction(const PipelineShape& shape, const BoundaryLayout& layout, bool is_gradient);

  size_t CountTermElements() const;

  QuantizerAxes axes;
  std::unique_ptr<const Quantizer> quantizer;

  std::vector<TermShape> terms;
  // Indices into `terms`, for those that exist.
  std::optional<size_t> metrics_term;
  std::optional<size_t> projector_term;   // Along the forward direction's axes.
  std::optional<size_t> covariance_term;  // Of the projected values, with trace 1.
  // Of the gradients as the owner decodes them. It replaces the covariance in the feedback.
  std::optional<size_t> gradient_covariance_term;
  std::optional<size_t> codebook_term;
  std::optional<size_t> frequency_term;  // Of the tokens; exists with `remainder_term`.
  std::optional<size_t> remainder_term;  // What the token means leave, summed by token.
};

// The bits of one token ID in a forward message.
int GetTokenBitCount(const PipelineShape& shape);
void AppendTokens(const PipelineShape& shape, std::span<const int32_t> tokens, Bytes& output);
// Throws RefusalError unless every token is below vocab_size.
void ReadTokens(const PipelineShape& shape, ByteReader& reader, std::span<int32_t> tokens);

}  // namespace farpipe
