#pragma once

#include <optional>
#include <span>

#include "codec/codec_context.h"

namespace farpipe {

// One message before quantization.
struct MessageValues {
  ConstMatrixView<float> input;  // Before projection; possibly only a sample of the rows.
  double input_energy = 0;
  std::span<const int32_t> row_tokens;
  ConstMatrixView<float> coded;        // What the quantizer received.
  std::optional<double> coded_energy;  // Saves a pass over `coded` if it is known.
};

// Returns the terms that the sender of a message contributes, with the projector's left empty. Each
// is divided by the microbatch count, so that its sum over a step is a mean.
Terms CollectStatistics(const CodecContext& context, const CodecVersion& version,
                        DirectionIndex index, const MessageValues& values,
                        const QuantizationResult& result, ThreadPool& pool);
// Returns the owner's term for decoded `gradients`, which are along the backward axes.
std::vector<float> ComputeGradientCovariance(const CodecContext& context,
                                             ConstMatrixView<float> gradients, ThreadPool& pool);

}  // namespace farpipe
