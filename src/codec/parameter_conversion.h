#pragma once

#include "codec/codec_state.h"

namespace farpipe {

// Returns the parameters with which a fork's codec continues `parent`, whose layout differs. A
// lower rank keeps the axes of the largest variance, and a higher one adds axes to the parent's.
CodecParameters ConvertCodecParameters(const CodecContext& context,
                                       const CodecContext& parent_context,
                                       const CodecStateContents& parent, ThreadPool& pool);

}  // namespace farpipe
