#pragma once

#include <memory>
#include <utility>

#include "base/bytes.h"
#include "kernels/buffer.h"

namespace farpipe {

// Makes `buffer` immutable and shareable, without copying.
inline SharedBytes ShareBuffer(Buffer<uint8_t> buffer) {
  auto owner = std::make_shared<const Buffer<uint8_t>>(std::move(buffer));
  const ByteSpan bytes = owner->span();
  return {std::move(owner), bytes};
}

}  // namespace farpipe
