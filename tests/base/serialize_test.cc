#include "base/serialize.h"

#include <gmock/gmock.h>

#include <map>
#include <optional>

#include "base/digest.h"
#include "base/microbatch_set.h"

namespace farpipe {
namespace {

enum class Color : uint8_t { kRed, kGreen };

struct Sample {
  Step step;
  Color color = Color::kRed;
  std::optional<double> loss;
  std::map<Stage, Digest> digests;
  std::variant<std::string, MicrobatchSet> body;
  FARPIPE_FIELDS(step, color, loss, digests, body)
  bool operator==(const Sample&) const = default;
};

Sample CreateSample() {
  return {Step(7), Color::kGreen, 2.5, {{Stage(1), {3, 4}}}, MicrobatchSet::CreateFull(11)};
}

TEST(SerializeTest, RoundTripsNestedValues) {
  EXPECT_EQ(Deserialize<Sample>(Serialize(CreateSample()), "sample"), CreateSample());
}

template <typename T>
void ExpectEncoding(const T& value, std::string_view expected_hex) {
  std::string hex;
  for (const uint8_t byte : Serialize(value)) hex += fmt::format("{:02x}", byte);
  EXPECT_EQ(hex, expected_hex);
  EXPECT_EQ(Deserialize<T>(Serialize(value), "value"), value);
}

TEST(SerializeTest, IntegersTakeTheirShortestForm) {
  const std::map<int64_t, std::string_view> encodings = {{127, "7f"},
                                                         {128, "cc80"},
                                                         {256, "cd0100"},
                                                         {65536, "ce00010000"},
                                                         {int64_t{1} << 32, "cf0000000100000000"},
                                                         {-32, "e0"},
                                                         {-33, "d0df"},
                                                         {-128, "d080"},
                                                         {-129, "d1ff7f"},
                                                         {-32769, "d2ffff7fff"},
                                                         {INT64_MIN, "d38000000000000000"}};
  for (const auto& [value, hex] : encodings) ExpectEncoding(value, hex);
  EXPECT_THROW(Deserialize<uint8_t>(Serialize(256), "value"), Error);
  EXPECT_THROW(Deserialize<uint64_t>(Serialize(-1), "value"), Error);
  EXPECT_THROW(Deserialize<int16_t>(Serialize(-32769), "value"), Error);
}

TEST(SerializeTest, RealsThatHoldIntegersAreEncodedAsIntegers) {
  ExpectEncoding(0.0, "00");
  ExpectEncoding(-0.0, "00");
  ExpectEncoding(-40.0F, "d0d8");
  ExpectEncoding(2.5F, "ca40200000");
  ExpectEncoding(2.5, "cb4004000000000000");
  ExpectEncoding(0x1p70, "cb4450000000000000");
}

TEST(SerializeTest, ContainersHaveFixedEncodings) {
  ExpectEncoding(std::tuple(true, std::optional<int>(), std::string("a"), Bytes{7}),
                 "94c3c0a161c40107");
  ExpectEncoding(std::map<Stage, Digest>{{Stage(1), {3, 4}}}, "8101920304");
  ExpectEncoding(std::variant<int, Color>(Color::kGreen), "920101");
  ExpectEncoding(std::string(32, 'f'), "d920" + std::string(64, '6'));
  ExpectEncoding(std::vector<int>(16), "dc0010" + std::string(32, '0'));
}

TEST(SerializeTest, MissingFieldsKeepDefaultsAndUnknownFieldsAreSkipped) {
  EXPECT_EQ(Deserialize<Sample>(Serialize(std::tuple(7)), "sample"), Sample{Step(7)});
  EXPECT_EQ(Deserialize<std::tuple<int>>(Serialize(std::pair(1, CreateSample())), "pair"),
            std::tuple(1));
}

TEST(SerializeTest, RefusesEveryTruncation) {
  const Bytes bytes = Serialize(CreateSample());
  for (size_t size = 0; size < bytes.size(); ++size) {
    EXPECT_THROW(Deserialize<Sample>(ByteSpan(bytes).first(size), "sample"), Error);
  }
}

TEST(SerializeTest, RefusesLengthLargerThanInput) {
  EXPECT_THROW(Deserialize<Sample>(Bytes{0xdd, 0xff, 0xff, 0xff, 0xff}, "sample"), Error);
}

TEST(MicrobatchSetTest, EqualSetsCompareEqualAfterErase) {
  MicrobatchSet set = MicrobatchSet::CreateFull(9);
  set.Erase(Microbatch(8));
  EXPECT_EQ(set, MicrobatchSet::CreateFull(8));
  EXPECT_EQ(set.size(), 8);
  EXPECT_FALSE(set.Contains(Microbatch(8)));
}

TEST(MicrobatchSetTest, EncodesASparseSetByItsGaps) {
  MicrobatchSet set;
  for (const int index : {0, 1, 256, 511, 4000}) set.Insert(Microbatch(index));
  EXPECT_LT(set.Encode().size(), 24);
  EXPECT_EQ(MicrobatchSet::Decode(set.Encode()), set);
  EXPECT_THROW(MicrobatchSet::Decode(Bytes{0, 1, 0}), Error);
}

TEST(DigestTest, RoundTripsHexadecimal) {
  const Digest digest = ComputeDigest(AsBytes("farpipe"));
  EXPECT_EQ(Digest::ParseHex(digest.ToHex()), digest);
  EXPECT_THROW(Digest::ParseHex("xyz"), Error);
}

}  // namespace
}  // namespace farpipe
