#pragma once

#include <array>
#include <memory>
#include <optional>
#include <span>

#include "protocol/host.h"

namespace farpipe {

// On the wire a frame is this prefix, the header and the payload. The prefix holds the sizes of
// header and payload as little-endian 32-bit integers.
using FramePrefix = std::array<uint8_t, 8>;

FramePrefix EncodeFramePrefix(const Frame& frame);
size_t GetEncodedSize(const Frame& frame);

// Splits a byte stream into frames. The caller reads directly into the decoder's buffer, which
// becomes the frame's storage, so nothing is copied. Does no I/O.
class FrameDecoder {
 public:
  // Where the next bytes of the stream belong. Never empty.
  std::span<uint8_t> GetInputBuffer();
  // Accepts the first `byte_count` bytes of the input buffer, and returns the frame that they
  // complete. Throws Error, before allocating, if a declared size exceeds its limit.
  std::optional<Frame> CommitInput(size_t byte_count);

 private:
  void AllocateBody();

  FramePrefix prefix_{};
  std::shared_ptr<uint8_t[]> body_;  // Null while the prefix is incomplete.
  size_t header_bytes_ = 0;
  size_t body_bytes_ = 0;
  size_t filled_bytes_ = 0;  // Of the prefix or of the body.
};

}  // namespace farpipe
