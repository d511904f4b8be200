#include "transport/frame_codec.h"

#include <gmock/gmock.h>

#include <algorithm>
#include <random>

namespace farpipe {
namespace {

void AppendEncodedFrame(const Frame& frame, Bytes& stream) {
  const FramePrefix prefix = EncodeFramePrefix(frame);
  for (const ByteSpan piece : {ByteSpan(prefix), frame.header.span(), frame.payload.span()}) {
    stream.insert(stream.end(), piece.begin(), piece.end());
  }
}

// Decodes `stream` in reads of at most `read_bytes`, and returns the frames encoded again.
Bytes DecodeAndEncode(ByteSpan stream, size_t read_bytes) {
  FrameDecoder decoder;
  Bytes output;
  while (!stream.empty()) {
    const std::span<uint8_t> buffer = decoder.GetInputBuffer();
    const size_t size = std::min({buffer.size(), stream.size(), read_bytes});
    std::copy_n(stream.begin(), size, buffer.begin());
    stream = stream.subspan(size);
    if (const std::optional<Frame> frame = decoder.CommitInput(size)) {
      AppendEncodedFrame(*frame, output);
    }
  }
  return output;
}

Frame CreateFrame(size_t header_bytes, size_t payload_bytes) {
  return {SharedBytes(Bytes(header_bytes, 'h')), SharedBytes(Bytes(payload_bytes, 'p'))};
}

TEST(FrameDecoderTest, DecodesFramesOfEverySizeFromReadsOfEverySize) {
  Bytes stream;
  for (const size_t header_bytes : {size_t{0}, size_t{1}, kMaxFrameHeaderBytes}) {
    for (const size_t payload_bytes : {size_t{0}, size_t{9}, kMaxFramePayloadBytes}) {
      AppendEncodedFrame(CreateFrame(header_bytes, payload_bytes), stream);
    }
  }
  for (const size_t read_bytes : {1, 7, 8, 4096, 1 << 24}) {
    EXPECT_TRUE(DecodeAndEncode(stream, read_bytes) == stream) << read_bytes;
  }
}

TEST(FrameDecoderTest, RefusesOversizedFramesFromThePrefixAlone) {
  const Bytes long_header = {1, 0, 0x10, 0, 0, 0, 0, 0};
  const Bytes long_payload = {0, 0, 0, 0, 1, 0, 2, 0};
  EXPECT_THAT([&] { DecodeAndEncode(long_header, 8); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("1048577 header")));
  EXPECT_THAT([&] { DecodeAndEncode(long_payload, 8); },
              testing::ThrowsMessage<Error>(testing::HasSubstr("131073 payload")));
}

TEST(FrameDecoderTest, MutatedStreamYieldsAPrefixOfItselfOrAnError) {
  std::mt19937 random(1);
  int error_count = 0;
  for (int iteration = 0; iteration < 5000; ++iteration) {
    Bytes stream;
    for (int index = 0; index < 4; ++index) {
      AppendEncodedFrame(CreateFrame(random() % 20, random() % 20), stream);
    }
    stream[random() % stream.size()] = random();
    try {
      const Bytes decoded = DecodeAndEncode(stream, 1 + random() % 32);
      ASSERT_LE(decoded.size(), stream.size());
      ASSERT_TRUE(std::equal(decoded.begin(), decoded.end(), stream.begin()));
    } catch (const Error&) {
      ++error_count;
    }
  }
  EXPECT_GT(error_count, 0);
}

}  // namespace
}  // namespace farpipe
