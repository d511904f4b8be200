// The safety checker compares every commit with that of a single process.

#include <gmock/gmock.h>

#include "simulation/fenmark_scenario.h"
#include "simulation/machine_defects.h"

namespace farpipe::simulation {
namespace {

constexpr int kStageCount = 4;
constexpr Step kFinalStep(12);

class DividedUpdateTest : public testing::Test {
 protected:
  // Each stage has two replicas of speed 1 and one of half that, in one site.
  Scenario CreateScenario(Duration update_duration = 2s) const {
    Scenario scenario = CreateFenmarkScenario(oracle_);
    scenario.config.cluster = {};
    for (int stage = 0; stage < kStageCount; ++stage) {
      for (const char replica : {'a', 'b', 'c'}) {
        scenario.config.cluster.workers.push_back(
            {fmt::format("s{}{}", stage, replica), stage, "east", replica == 'c' ? 0.5 : 1});
      }
    }
    scenario.config.runtime.rebalance_delay_ms = 0;
    scenario.costs.job_durations["update"] = update_duration;
    return scenario;
  }

  void CountParts(Cluster& cluster) {
    for (Machine* machine : cluster.ListMachines()) {
      machine->before_task = [this, name = machine->worker.name](const JobLabel& label) {
        ++part_counts_[{name, label.update_part}];
      };
    }
  }

  int GetPartCount(const WorkerName& worker, UpdatePart part) {
    return part_counts_[{worker, part}];
  }

  double MeasureStepSeconds(Scenario scenario) {
    Cluster cluster(std::move(scenario), oracle_, 1);
    CountParts(cluster);
    cluster.StartAllWorkers();
    return GetMeanStepSeconds(cluster, Step(3), kFinalStep - 1);
  }

  const Oracle oracle_ = ComputeFenmarkOracle(kFinalStep.value(), 32, kStageCount);
  std::map<std::pair<WorkerName, UpdatePart>, int> part_counts_;
};

TEST_F(DividedUpdateTest, ALongUpdateIsDividedAndTheTwoFastestReplicasAuditIt) {
  Scenario undivided = CreateScenario();
  undivided.thresholds.min_update_gain_ms = INFINITY;
  const double undivided_seconds = MeasureStepSeconds(undivided);
  EXPECT_EQ(GetPartCount("s1a", UpdatePart::kPreparation), 0);
  EXPECT_LT(MeasureStepSeconds(CreateScenario()), 0.9 * undivided_seconds);
  EXPECT_GT(GetPartCount("s1a", UpdatePart::kAudit), 0);
  EXPECT_GT(GetPartCount("s1b", UpdatePart::kAudit), 0);
  EXPECT_GT(GetPartCount("s1c", UpdatePart::kPreparation), 0);
  EXPECT_LT(GetPartCount("s1c", UpdatePart::kAudit), GetPartCount("s1a", UpdatePart::kAudit));
}

TEST_F(DividedUpdateTest, AShortUpdateOrOneWithCostlyTransfersIsNotDivided) {
  Scenario costly = CreateScenario();
  costly.thresholds.direction_mbit_per_second = 10;
  Scenario slow_site = CreateScenario();
  slow_site.costs.site_mbit_per_second = 30;
  for (const Scenario& scenario : {CreateScenario(100ms), costly, slow_site}) {
    MeasureStepSeconds(scenario);
    EXPECT_EQ(GetPartCount("s1a", UpdatePart::kPreparation), 0);
  }
}

// No timeout takes part, so the leader has not noticed anything by then.
TEST_F(DividedUpdateTest, AReplicaComputesTheMatricesOfAPausedPeer) {
  Scenario scenario = CreateScenario();
  scenario.config.runtime.peer_timeout_ms = 60'000;
  Cluster cluster(std::move(scenario), oracle_, 1);
  CountParts(cluster);
  cluster.StartAllWorkers();
  const auto has_begun = [&] {
    return GetPartCount("s1a", UpdatePart::kPreparation) > 0 &&
           GetPartCount("s1b", UpdatePart::kPreparation) > 0;
  };
  ASSERT_TRUE(cluster.RunUntil(has_begun, 60s));
  ASSERT_EQ(GetPartCount("s1b", UpdatePart::kDirection), 0);
  const Process& process = *cluster.GetMachine("s1a").process;
  const Step step = process.FindHomeStateInfo()->step + 1;
  cluster.SetPaused(cluster.GetMachine("s1b"), true);
  EXPECT_TRUE(cluster.RunUntil([&] { return process.FindHomeStateInfo()->step == step; }, 2500ms));
  cluster.SetPaused(cluster.GetMachine("s1b"), false);
  cluster.RunUntilCommit(kFinalStep);
}

TEST_F(DividedUpdateTest, AnotherReplicaAuditsAfterTheDeathOfAnAuditor) {
  Cluster cluster(CreateScenario(), oracle_, 1);
  CountParts(cluster);
  cluster.StartAllWorkers();
  ASSERT_TRUE(cluster.RunUntil([&] { return GetPartCount("s1b", UpdatePart::kAudit) > 0; }, 60s));
  cluster.KillWorker(cluster.GetMachine("s1b"));
  cluster.RunUntilCommit(kFinalStep);
  EXPECT_GT(GetPartCount("s1c", UpdatePart::kAudit), 0);
  EXPECT_FALSE(cluster.checker().GetEventCounts().contains(EventKind::kExclude));
}

// All three replicas first have the same wrong state.
TEST_F(DividedUpdateTest, AMachineWhoseDirectionsAreWrongIsExcluded) {
  for (const MachineDefect defect :
       {MachineDefect::kDirection, MachineDefect::kOrthogonalization}) {
    for (const char* name : {"s1a", "s1b"}) {
      Scenario scenario = CreateScenario();
      scenario.faulty_worker = name;
      Cluster cluster(std::move(scenario), oracle_, 1);
      cluster.StartAllWorkers();
      cluster.RunUntilCommit(Step(3));
      Machine& faulty = cluster.GetMachine(name);
      InjectMachineDefect(faulty, defect);
      cluster.RunUntilCommit(kFinalStep);
      ASSERT_TRUE(faulty.outcome.has_value());
      EXPECT_THAT(faulty.outcome->message, testing::HasSubstr("is excluded"));
    }
  }
}

}  // namespace
}  // namespace farpipe::simulation
