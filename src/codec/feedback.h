#pragma once

#include <vector>

#include "codec/codec_context.h"
#include "kernels/matrix.h"

namespace farpipe {

// Decodes BoundaryCodec::EncodeFeedback to one matrix per term of the backward direction, or none
// for step 0. Throws RefusalError.
std::vector<Matrix<float>> DecodeFeedback(const CodecContext& context, Step step, ByteSpan bytes);

size_t ComputeFeedbackSizeBytes(const CodecContext& context);

}  // namespace farpipe
