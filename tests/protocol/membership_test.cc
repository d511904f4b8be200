#include "protocol/membership/membership.h"

#include <gtest/gtest.h>

namespace farpipe {
namespace {

TEST(MembershipTest, ARouteAvoidsARelayWithASlowNetwork) {
  for (const bool is_b_slow : {false, true}) {
    Membership membership("a", 1);
    membership.Merge({{.name = "a"}, {"b", "c"}});
    const auto slow = Responsiveness::kSlowNetwork;
    membership.Merge({{.name = is_b_slow ? "b" : "c", .responsiveness = slow}, {"a", "d"}});
    membership.Merge({{.name = is_b_slow ? "c" : "b"}, {"a", "d"}});
    membership.Merge({{.name = "d"}, {"b", "c"}});
    membership.Recompute({}, Time());
    EXPECT_EQ(*membership.FindNextHop("d"), is_b_slow ? "c" : "b");
  }
}

}  // namespace
}  // namespace farpipe
