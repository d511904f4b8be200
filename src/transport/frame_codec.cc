#include "transport/frame_codec.h"

#include <bit>
#include <utility>

#include "base/error.h"

namespace farpipe {
namespace {

struct FrameSizes {
  uint32_t header_bytes;
  uint32_t payload_bytes;
};
static_assert(std::endian::native == std::endian::little);

}  // namespace

FramePrefix EncodeFramePrefix(const Frame& frame) {
  FARPIPE_CHECK(frame.header.size() <= kMaxFrameHeaderBytes);
  FARPIPE_CHECK(frame.payload.size() <= kMaxFramePayloadBytes);
  return std::bit_cast<FramePrefix>(FrameSizes{static_cast<uint32_t>(frame.header.size()),
                                               static_cast<uint32_t>(frame.payload.size())});
}

size_t GetEncodedSize(const Frame& frame) {
  return sizeof(FramePrefix) + frame.header.size() + frame.payload.size();
}

std::span<uint8_t> FrameDecoder::GetInputBuffer() {
  return (body_ ? std::span(body_.get(), body_bytes_) : std::span<uint8_t>(prefix_))
      .subspan(filled_bytes_);
}

std::optional<Frame> FrameDecoder::CommitInput(size_t byte_count) {
  FARPIPE_CHECK(byte_count <= GetInputBuffer().size());
  filled_bytes_ += byte_count;
  if (!body_ && filled_bytes_ == prefix_.size()) AllocateBody();
  if (!body_ || filled_bytes_ < body_bytes_) return std::nullopt;

  const ByteSpan body_span(body_.get(), body_bytes_);
  const SharedBytes body(std::exchange(body_, nullptr), body_span);
  filled_bytes_ = 0;
  return Frame{body.GetSlice(0, header_bytes_),
               body.GetSlice(header_bytes_, body_bytes_ - header_bytes_)};
}

void FrameDecoder::AllocateBody() {
  const auto sizes = std::bit_cast<FrameSizes>(prefix_);
  if (sizes.header_bytes > kMaxFrameHeaderBytes || sizes.payload_bytes > kMaxFramePayloadBytes) {
    throw Error("a frame declares {} header and {} payload bytes; the limits are {} and {}",
                sizes.header_bytes, sizes.payload_bytes, kMaxFrameHeaderBytes,
                kMaxFramePayloadBytes);
  }
  header_bytes_ = sizes.header_bytes;
  body_bytes_ = header_bytes_ + sizes.payload_bytes;
  body_.reset(new uint8_t[body_bytes_]);
  filled_bytes_ = 0;
}

}  // namespace farpipe
