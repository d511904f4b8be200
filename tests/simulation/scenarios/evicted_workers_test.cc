#include <gtest/gtest.h>

#include "protocol/membership/worker_roster.h"
#include "simulation/null_host.h"
#include "support/minimal_run.h"

namespace farpipe {
namespace {

// F520: without them, a minority of over 128 workers would count as a majority for a fork.
TEST(EvictedWorkersTest, RosterKeepsThemFor24Hours) {
  constexpr size_t kLostCount = 200;
  NullHost host;
  Context context{.options = {.definition = CreateMinimalRun(1, "", {}).definition}, .host = host};
  context.options.name = "a";
  Membership membership("a", 1);
  WorkerRoster roster(context, membership);
  membership.Merge({{.name = "a", .address = "a", .hosted_stages = {Stage(0)}, .ready = true}});
  for (size_t index = 0; index < kLostCount; ++index) {
    membership.Merge({{.name = fmt::format("b{}", index)}});
  }
  const auto advance_time = [&](Duration duration) {
    context.now += duration;
    membership.Recompute({}, context.now);
    roster.UpdateAbsences();
  };
  advance_time(seconds(1));
  advance_time(std::chrono::minutes(11));
  ASSERT_LT(membership.ListUnreachable().size(), kLostCount);
  const std::vector<KnownWorker> workers = roster.CreateReport().workers;
  EXPECT_EQ(workers.size(), kLostCount);
  EXPECT_TRUE(std::ranges::all_of(workers, &KnownWorker::was_met));
  advance_time(std::chrono::hours(24));
  EXPECT_TRUE(roster.ListEntriesToStore().empty());
}

}  // namespace
}  // namespace farpipe
