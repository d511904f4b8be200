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
