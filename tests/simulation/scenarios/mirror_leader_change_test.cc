// A mirror's transfer outlasts the term of each leader (A511).

#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

// A state takes about 40 s of the link, and a snapshot is due every 4 s.
TEST(MirrorLeaderChangeTest, ANewLeaderContinuesTheMirrorOfItsPredecessor) {
  const Oracle oracle = ComputeFenmarkOracle(1000, 2, 1);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster = {{{"a0", 0, "a"}, {"a1", 0, "a"}, {"a2", 0, "a"}, {"b0", 0, "b"}},
                             {{{"a", "b"}, 10, 40}}};
  scenario.config.runtime.snapshot_every = 10;
  scenario.config.runtime.peer_timeout_ms = 8000;
  scenario.hides_link_rates = true;
  Cluster cluster(scenario, oracle, 1);
  cluster.StartAllWorkers();
  Node& target = cluster.GetMachine("b0").process->GetNode();
  ASSERT_TRUE(cluster.RunUntil([&] { return target.GetHostedStages().empty(); }, 300s));
  int mirror_count = 0;
  cluster.SetEventListener([&](const Machine& machine, const Event& event) {
    if (machine.worker.name == "b0" && event.kind == EventKind::kSave) ++mirror_count;
  });
  int change_count = 0;
  WorkerName leader;
  Node& observer = cluster.GetMachine("a2").process->GetNode();
  // A slow CPU costs "a0" its role, but closes no session.
  for (int index = 0; index < 24; ++index) {
    cluster.GetMachine("a0").worker.speed = index % 2 == 0 ? 0.1 : 1;
    cluster.RunFor(6s);
    observer.GetStatus(/*polls_leaders=*/true);
    cluster.RunFor(100ms);
    const WorkerName next = observer.GetStatus(/*polls_leaders=*/true).stages.at(0).leader;
    if (std::exchange(leader, next) != next) ++change_count;
  }
  ASSERT_GE(change_count, 12);
  EXPECT_GE(mirror_count, 2);
}

}  // namespace
}  // namespace farpipe::simulation
