// A site that is cut off begins a replay of its own, and returns to a cluster that has gone on
// (A402).

#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

// The round trip to the returning site in milliseconds, the seconds from the start of its replay to
// its return, and the seed.
class ReturningReplayTest : public testing::TestWithParam<std::tuple<double, int, int>> {};

TEST_P(ReturningReplayTest, TheOtherSitesRepeatNoUpdate) {
  const auto [round_trip_ms, replay_seconds, seed] = GetParam();
  const Oracle oracle = ComputeFenmarkOracle(200, 2, 3);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.runtime.commit_every = 1000;
  scenario.config.runtime.snapshot_every = 1000;
  scenario.config.cluster = {{{"a", 0, "west"},
                              {"b", 1, "north"},
                              {"c", 2, "north"},
                              {"y", 1, "east"},
                              {"z", kNoHomeStage, "east"}},
                             {{{"east", "north"}, 5000, round_trip_ms},
                              {{"east", "west"}, 5000, 20},
                              {{"north", "west"}, 5000, 20}}};
  Cluster cluster(scenario, oracle, seed);
  std::map<std::tuple<WorkerName, Stage, Step>, int> update_counts;
  int repeated_count = 0;
  cluster.SetEventListener([&](const Machine& machine, const Event& event) {
    if (machine.worker.site == "east" || event.kind != EventKind::kUpdate) return;
    if (event.stage != Stage(machine.worker.stage)) return;
    if (update_counts[{machine.worker.name, event.stage, event.step}]++ > 0) ++repeated_count;
  });
  cluster.StartAllWorkers();
  const auto get_step = [&](const WorkerName& name) {
    const StateInfo* state = cluster.GetMachine(name).process->FindHomeStateInfo();
    return state != nullptr ? state->step : Step(0);
  };
  ASSERT_TRUE(cluster.RunUntil([&] { return get_step("y") >= Step(40); }, 300s));
  cluster.IsolateSite("east");
  ASSERT_TRUE(cluster.RunUntil([&] { return get_step("y") < Step(10); }, 100s));
  cluster.RunFor(1s * replay_seconds);
  const Step step = get_step("a");
  cluster.HealNetwork();
  EXPECT_TRUE(cluster.RunUntil([&] { return get_step("y") > step + 20; }, 100s));
  EXPECT_EQ(repeated_count, 0);
}

INSTANTIATE_TEST_SUITE_P(Outages, ReturningReplayTest,
                         testing::Combine(testing::Values(20, 150), testing::Values(0, 5),
                                          testing::Values(1, 2)));

}  // namespace
}  // namespace farpipe::simulation
