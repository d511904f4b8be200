// The rules of `farpipe verify`, on the events of a partition whose smaller side computes wrongly.

#include <gmock/gmock.h>

#include "audit/history_auditor.h"
#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

using namespace std::chrono_literals;

// The west takes stage 1 over, and replays steps to whose commits the faulty worker contributed.
TEST(AbandonedReplayTest, TheStatesOfAFaultyWorkersPartnerAreNoViolation) {
  const Oracle oracle = ComputeFenmarkOracle(80, 4, 2);
  int wrong_replay_count = 0;
  for (const uint64_t seed : {1, 2, 3, 4, 5}) {
    SCOPED_TRACE(seed);
    Scenario scenario = CreateFenmarkScenario(oracle);
    scenario.config.cluster = {{{"s0a", 0, "east"},
                                {"s0b", 0, "east"},
                                {"s1a", 1, "east"},
                                {"s1b", 1, "east"},
                                {"faulty", 0, "west"},
                                {"partner", 0, "west"}},
                               {}};
    scenario.config.runtime.replay_delay_ms = 1000;
    scenario.faulty_worker = "faulty";
    Cluster cluster(std::move(scenario), oracle, seed);
    VerificationFindings findings;
    HistoryAuditor auditor(findings, std::nullopt);
    auditor.AcceptUnusedResults();
    bool has_wrong_state = false;
    bool is_excluded = false;
    cluster.SetEventListener([&](const Machine& machine, const Event& event) {
      auditor.AddEvent(machine.worker.name, event);
      is_excluded |= event.kind == EventKind::kExclude && event.detail == "faulty";
      has_wrong_state |=
          event.kind == EventKind::kUpdate &&
          event.digest != oracle.GetCommit(event.step).state_digests[event.stage.value()];
    });
    cluster.StartAllWorkers();
    cluster.RunUntilCommit(Step(12));
    cluster.IsolateSite("west");
    cluster.RunFor(2 * cluster.world().GetPeerTimeout());
    cluster.GetMachine("faulty").rounding_mode = FE_TOWARDZERO;
    // In about a tenth of the schedules, an audit stops the replay before its first update.
    if (cluster.RunUntil([&] { return has_wrong_state; }, 20s)) ++wrong_replay_count;
    cluster.HealNetwork();
    EXPECT_TRUE(cluster.RunUntil([&] { return is_excluded; }, 120s));
    cluster.RunUntilCommit(cluster.checker().GetCommitStep() + 3);
    auditor.Finish({oracle.commits.begin(),
                    oracle.commits.begin() + cluster.checker().GetCommitStep().value()});
    EXPECT_THAT(findings.violations.messages, testing::IsEmpty());
  }
  EXPECT_GT(wrong_replay_count, 0);
}

}  // namespace
}  // namespace farpipe::simulation
