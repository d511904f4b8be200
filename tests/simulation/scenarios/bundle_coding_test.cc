#include "protocol/membership/bundle_coding.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "base/serialize.h"

namespace farpipe {
namespace {

// Each packet has `size_bytes` of incompressible data.
std::vector<Packet> CreatePackets(int packet_count, size_t size_bytes) {
  std::vector<Packet> packets;
  for (int index = 0; index < packet_count; ++index) {
    const RandomStream random{static_cast<uint64_t>(index)};
    Delta delta;
    while (delta.bytes.size() < size_bytes) {
      delta.bytes.push_back(static_cast<uint8_t>(random.GetBits(delta.bytes.size())));
    }
    packets.push_back({"leader", 1, std::to_string(index), 0, std::move(delta)});
  }
  return packets;
}

TEST(BundleCodingTest, ABundleIsCompressedAgainstItsPredecessors) {
  BundleCodec encoder;
  BundleCodec decoder;
  const std::vector<Packet> packets = CreatePackets(10, 100);
  // The history overflows several times.
  for (int index = 0; index < 20; ++index) {
    const Bundle bundle = encoder.Encode(packets).at(0);
    EXPECT_EQ(bundle.bytes.size() < 100, index > 0);
    EXPECT_EQ(Serialize(decoder.Decode(bundle)), Serialize(packets));
  }
}

TEST(BundleCodingTest, PacketsBeyondTheSizeOfAFrameTakeSeveralBundles) {
  const std::vector<Packet> packets = CreatePackets(5, kMaxFrameHeaderBytes / 3);
  BundleCodec decoder;
  std::vector<Packet> decoded;
  for (const Bundle& bundle : BundleCodec().Encode(packets)) {
    EXPECT_LT(Serialize(bundle).size(), kMaxFrameHeaderBytes);
    for (Packet& packet : decoder.Decode(bundle)) decoded.push_back(std::move(packet));
  }
  EXPECT_TRUE(Serialize(decoded) == Serialize(packets));
}

// The error closes the session. No later bundle of it could be decoded.
TEST(BundleCodingTest, AMissingOrRepeatedBundleIsAnError) {
  const std::vector<Packet> packets = CreatePackets(2, 100);
  BundleCodec encoder;
  const Bundle first = encoder.Encode(packets).at(0);
  BundleCodec decoder;
  EXPECT_THROW(decoder.Decode(encoder.Encode(packets).at(0)), Error);
  EXPECT_EQ(decoder.Decode(first).size(), 2);
  EXPECT_THROW(decoder.Decode(first), Error);
}

TEST(BundleCodingTest, AMalformedBundleIsAnError) {
  Bundle bundle = BundleCodec().Encode(CreatePackets(2, 100)).at(0);
  bundle.bytes.pop_back();
  EXPECT_THROW(BundleCodec().Decode(bundle), Error);
}

}  // namespace
}  // namespace farpipe
