#include "codec/entropy_coder.h"

#include <gtest/gtest.h>

#include <cmath>
#include <numbers>
#include <vector>

#include "base/random.h"
#include "kernels/isa.h"

namespace farpipe {
namespace {

// Returns the size of the stream.
size_t CheckRoundTrip(const std::vector<int16_t>& values, const std::vector<uint8_t>& contexts) {
  Bytes bytes;
  EncodeIntegers(values, contexts, bytes);
  for (const Isa isa : ListAvailableIsas()) {
    const ScopedIsa scoped_isa(isa);
    Bytes isa_bytes;
    EncodeIntegers(values, contexts, isa_bytes);
    EXPECT_EQ(isa_bytes, bytes) << GetIsaName(isa);
    ByteReader reader(bytes);
    std::vector<int16_t> decoded(values.size());
    DecodeIntegers(std::array{ReadStream(reader)}, contexts, decoded);
    reader.RequireEnd();
    EXPECT_EQ(decoded, values) << GetIsaName(isa);
  }
  return bytes.size();
}

TEST(EntropyCoderTest, IsLosslessForAnyValueContextAndLength) {
  for (const uint64_t size : {0, 1, 7, 8, 9, 1000, 200003}) {
    const RandomStream random{size};
    std::vector<int16_t> values;
    std::vector<uint8_t> contexts;
    for (uint64_t i = 0; i < size; ++i) {
      const auto bits = static_cast<int16_t>(random.GetBits(3 * i));
      values.push_back(static_cast<int16_t>(bits >> random.GetBelow(3 * i + 1, 16)));
      contexts.push_back(random.GetBelow(3 * i + 2, kMaxContext + 1));
    }
    CheckRoundTrip(values, contexts);
  }
}

TEST(EntropyCoderTest, InterleavedStreamsEqualSeparateStreams) {
  const RandomStream random{2};
  std::vector<int16_t> values;
  std::vector<uint8_t> contexts;
  for (uint64_t i = 0; i < 1000; ++i) {
    values.push_back(static_cast<int16_t>(20 * random.GetNormal(2 * i)));
    contexts.push_back(random.GetBelow(2 * i + 1, kMaxContext + 1));
  }
  for (const size_t stream_size : {16, 250, 320, 999}) {
    Bytes expected;
    for (size_t first = 0; first < values.size(); first += stream_size) {
      const size_t count = std::min(stream_size, values.size() - first);
      EncodeIntegers({&values[first], count}, {&contexts[first], count}, expected);
    }
    Bytes bytes;
    EncodeIntegers(values, contexts, bytes, stream_size);
    EXPECT_EQ(bytes, expected) << stream_size;
    ByteReader reader(bytes);
    std::vector<ByteSpan> streams(DivideRoundingUp(values.size(), stream_size));
    for (ByteSpan& stream : streams) stream = ReadStream(reader);
    std::vector<int16_t> decoded(values.size());
    DecodeIntegers(streams, contexts, decoded, stream_size);
    EXPECT_EQ(decoded, values) << stream_size;
  }
}

TEST(EntropyCoderTest, ApproachesTheEntropyOfGaussianValues) {
  constexpr size_t kSize = 100000;
  for (int context = kUnitContext; context <= kMaxContext; ++context) {
    const double deviation = std::exp2((context - kUnitContext) / 4.0);
    const RandomStream random{1};
    std::vector<int16_t> values;
    for (size_t i = 0; i < kSize; ++i) {
      values.push_back(static_cast<int16_t>(std::lround(deviation * random.GetNormal(i))));
    }
    const size_t size_bytes = CheckRoundTrip(values, std::vector<uint8_t>(kSize, context));
    const double variance = deviation * deviation + 1.0 / 12;
    const double entropy = std::log2(2 * std::numbers::pi * std::numbers::e * variance) / 2;
    EXPECT_LT(8.0 * static_cast<double>(size_bytes) / kSize, entropy + 0.04) << context;
  }
}

TEST(EntropyCoderTest, RefusesAStreamOfAnotherLength) {
  const std::vector<uint8_t> contexts(200, 20);
  Bytes bytes;
  EncodeIntegers(std::vector<int16_t>(100, 3), std::span(contexts).first(100), bytes);
  for (const size_t size : {90, 120, 200}) {
    ByteReader reader(bytes);
    std::vector<int16_t> values(size);
    EXPECT_THROW(
        DecodeIntegers(std::array{ReadStream(reader)}, std::span(contexts).first(size), values),
        RefusalError);
  }
}

}  // namespace
}  // namespace farpipe
