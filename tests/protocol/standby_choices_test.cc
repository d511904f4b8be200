#include <gmock/gmock.h>

#include "protocol/scheduling/standby_selector.h"

namespace farpipe {
namespace {

// A search through all exchanges for each pair of sites would take hours.
TEST(StandbyChoicesTest, OrdersHundredsOfSitesByTheirExchanges) {
  constexpr int kSiteCount = 300;
  const auto get_site = [](int index) { return fmt::format("site{:03}", index); };
  ClusterModel cluster{.stages = {StageWork()}};
  ExchangeSeconds exchanges;
  for (int index = 0; index < kSiteCount; ++index) {
    cluster.workers.push_back({.site = get_site(index), .home_stage = 0});
    for (int other = 0; other < index; ++other) {
      exchanges[{get_site(other), get_site(index)}] = index + other;
    }
  }
  const std::vector<StandbySites> choices =
      ListStandbyChoices(cluster, Hosting(kSiteCount, {0}), {exchanges});
  ASSERT_EQ(choices.size(), kSiteCount - 1);
  EXPECT_THAT(choices[1].front(),
              testing::ElementsAre(get_site(kSiteCount - 2), get_site(kSiteCount - 1)));
}

}  // namespace
}  // namespace farpipe
