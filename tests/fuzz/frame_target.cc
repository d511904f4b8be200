#include "base/serialize.h"
#include "fuzz/fuzz_target.h"
#include "transport/frame_codec.h"
#include "transport/handshake.h"

namespace farpipe {
namespace {

// Feeds the stream in reads of a size that the first byte selects, and parses headers as hellos.
void ParseStream(ByteSpan input) {
  const size_t max_read_bytes = 1 + ConsumeSelector(input, 256);
  FrameDecoder decoder;
  while (!input.empty()) {
    const std::span<uint8_t> buffer = decoder.GetInputBuffer();
    const size_t count = std::min({buffer.size(), input.size(), max_read_bytes});
    FARPIPE_CHECK(count > 0);
    std::copy_n(input.begin(), count, buffer.begin());
    input = input.subspan(count);
    const std::optional<Frame> frame = decoder.CommitInput(count);
    if (frame && !frame->header.empty()) Deserialize<Hello>(frame->header.span(), "hello");
  }
}

}  // namespace

FuzzTarget CreateFrameTarget() {
  const Frame frame{SharedBytes(Serialize(Hello{"s0a", 1, 2, {{"a = 1"}, {3, 4}, Digest{5, 6}}})),
                    SharedBytes(Bytes(20, 7))};
  const FramePrefix prefix = EncodeFramePrefix(frame);
  Bytes stream = {5};
  for (int copy = 0; copy < 2; ++copy) {
    for (const ByteSpan part : {ByteSpan(prefix), frame.header.span(), frame.payload.span()}) {
      stream.insert(stream.end(), part.begin(), part.end());
    }
  }
  return {{stream}, ParseStream};
}

}  // namespace farpipe
