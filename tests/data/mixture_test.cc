#include "data/mixture.h"

#include <map>

#include "support/expect_error.h"

namespace farpipe {
namespace {

constexpr int kLength = 8;
const Digest kFirst{0, 1};
const Digest kSecond{0, 2};
const Digest kThird{0, 3};

TEST(MixtureTest, ReadsEverySourceWithoutGapsOrRepeatsThroughAnyChanges) {
  const std::vector<Mixture> mixtures = {{{kFirst, 3}, {kSecond, 1}},
                                         {{kFirst, 1}, {kSecond, 3}},
                                         {{kSecond, 1}},
                                         {{kThird, 5}, {kSecond, 1}, {kFirst, 2}},
                                         {{kFirst, 1}, {kThird, 1}}};
  std::map<Digest, uint64_t> row_counts;
  std::map<Digest, uint64_t> order_keys;
  MixtureStart start;
  uint64_t row_index = 0;
  for (size_t index = 0; index < mixtures.size(); ++index) {
    const Mixture& mixture = mixtures[index];
    if (index > 0) {
      start = ContinueMixture(mixtures[index - 1], start, kLength,
                              static_cast<int64_t>(row_index) * kLength, mixture);
    }
    for (int count = 0; count < 37; ++count) {
      const SourceRow row = LocateRow(mixture, start, kLength, row_index++);
      const Digest digest = mixture.at(row.source_index).digest;
      ASSERT_EQ(row.row_index, row_counts[digest]++);
      ASSERT_EQ(row.order_key, order_keys.emplace(digest, row.order_key).first->second);
    }
  }
  EXPECT_EQ(order_keys, (std::map<Digest, uint64_t>{{kFirst, 0}, {kSecond, 1}, {kThird, 2}}));
}

TEST(MixtureTest, KeepsTheStartOfAnUnchangedMixture) {
  const Mixture mixture = {{kFirst, 3}, {kSecond, 1}};
  const MixtureStart start = ContinueMixture(mixture, {}, kLength, 40, mixture);
  EXPECT_EQ(start.data_position, 0);
  EXPECT_TRUE(start.sources.empty());
}

TEST(MixtureTest, ParsesOnlyWhatItFormats) {
  const SourcePosition position{kThird, 7, int64_t{1} << 40};
  EXPECT_EQ(ParseSourcePosition(FormatSourcePosition(position)), position);
  EXPECT_ERROR(Error, ParseSourcePosition(kThird.ToHex() + ":7"), "DIGEST:KEY:TOKENS");
}

}  // namespace
}  // namespace farpipe
