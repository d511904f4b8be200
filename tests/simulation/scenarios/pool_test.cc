// The workers of a site as one pool, on `fenmark`'s topology and in simulated time.

#include <gtest/gtest.h>

#include "simulation/cluster.h"
#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

constexpr Step kSettledStep(3);
constexpr Step kFaultStep(5);

// The work of `stage_count` stages, each task counted once, over `speed`.
double ComputeLimitSeconds(const Scenario& scenario, int stage_count, double speed) {
  const auto& durations = scenario.costs.job_durations;
  const Duration microbatch =
      durations.at("forward") + durations.at("backward") + durations.at("weight_gradient");
  const int microbatch_count = scenario.config.definition.training.microbatches;
  return stage_count * ConvertToSeconds(microbatch_count * microbatch + durations.at("update")) /
         speed;
}

size_t CountReplicas(Cluster& cluster) {
  size_t replica_count = 0;
  for (const Machine* machine : cluster.ListMachines()) {
    replica_count += machine->process->GetNode().GetHostedStages().size();
  }
  return replica_count;
}

std::map<std::string, int64_t> CountBackwardTasksBySite(Cluster& cluster) {
  std::map<std::string, int64_t> counts;
  for (const Machine* machine : cluster.ListMachines()) {
    for (const auto& [stage, counters] : machine->process->GetNode().GetStageCounters()) {
      counts[machine->worker.site] += static_cast<int64_t>(counters.backward_count);
    }
  }
  return counts;
}

class PoolTest : public testing::Test {
 protected:
  static const Oracle& GetOracle() {
    static const Oracle oracle = ComputeFenmarkOracle(16);
    return oracle;
  }

  // Returns the fault-free step.
  double RunUntilFault() {
    cluster_.StartAllWorkers();
    const double seconds = GetMeanStepSeconds(cluster_, kSettledStep, kFaultStep);
    cluster_.RunFor(ScaleDuration(1s, seconds / 3));
    return seconds;
  }

  // Expects `min_goodput` from the step after the fault on.
  void ExpectAbsorbed(double step_seconds, double min_goodput) {
    const double fault_seconds = GetMeanStepSeconds(cluster_, kFaultStep, kFaultStep + 1);
    const double later_seconds = GetMeanStepSeconds(cluster_, kFaultStep + 1, kFaultStep + 3);
    fmt::print("step {:.2f} s; {:.2f} steps with the fault, then {:.0f}% of the goodput\n",
               step_seconds, fault_seconds / step_seconds, 100 * step_seconds / later_seconds);
    EXPECT_LE(fault_seconds, 1.35 * step_seconds);
    EXPECT_GE(step_seconds / later_seconds, min_goodput);
    for (const Step step : {kFaultStep + 1, kFaultStep + 2}) {
      EXPECT_LE(GetMeanStepSeconds(cluster_, step, step + 1), 1.2 * step_seconds) << step.value();
    }
  }

  Cluster cluster_{CreateFenmarkScenario(GetOracle()), GetOracle(), 1};
};

// East and central each have three stages and a speed of 7.
TEST_F(PoolTest, AStepIsCloseToTheLimitOfTheBusiestSite) {
  cluster_.StartAllWorkers();
  const double step_seconds = GetMeanStepSeconds(cluster_, kSettledStep, Step(8));
  const double limit_seconds = ComputeLimitSeconds(cluster_.world().scenario, 3, 7);
  for (const Machine* machine : cluster_.ListMachines()) {
    const Node& node = machine->process->GetNode();
    EXPECT_LE(node.GetHostedStages().size(), 3) << machine->worker.name;
  }
  fmt::print("limit / step: {:.3f}\n", limit_seconds / step_seconds);
  EXPECT_GE(limit_seconds / step_seconds, 0.75);
}

// Home stages alone reach about 55% here.
TEST_F(PoolTest, ASiteWithASlowStageIsCloseToItsLimit) {
  for (const char* name : {"s2a", "s2b"}) cluster_.GetMachine(name).worker.speed = 0.6;
  cluster_.StartAllWorkers();
  EXPECT_GE(ComputeLimitSeconds(cluster_.world().scenario, 3, 6.2) /
                GetMeanStepSeconds(cluster_, kSettledStep, Step(8)),
            0.75);
}

// Gives stages 0 to 6 equal speeds, and stage 7's workers `last_stage_speed` each.
void ExpectLittleRepeatedWork(Cluster& cluster, double last_stage_speed) {
  for (const char* name : {"s2a", "s2b", "s5a", "s5b"})
    cluster.GetMachine(name).worker.speed = 1.25;
  for (const char* name : {"s7a", "s7b", "s7c", "s7d"})
    cluster.GetMachine(name).worker.speed = last_stage_speed;
  const auto count_encodings = [&](Step step) {
    cluster.RunUntilCommit(step);
    return static_cast<double>(cluster.checker().GetEventCounts().at(EventKind::kEncode));
  };
  cluster.StartAllWorkers();
  const double earlier_count = count_encodings(kSettledStep);
  // A microbatch has two messages at each of seven boundaries.
  EXPECT_LE(count_encodings(kSettledStep + 8) - earlier_count, 1.07 * 8 * 64 * 14);
}

TEST_F(PoolTest, BalancedStagesGetNoGuestsAndRepeatLittleWork) {
  ExpectLittleRepeatedWork(cluster_, 0.625);
  EXPECT_EQ(CountReplicas(cluster_), 24);
}

TEST_F(PoolTest, ASiteWithSpareSpeedAddsFewGuestsAndRepeatsLittleWork) {
  ExpectLittleRepeatedWork(cluster_, 1);
  EXPECT_LE(CountReplicas(cluster_), 27);
}

TEST_F(PoolTest, ASlowWorkerLosesItsRoleAndRegainsIt) {
  const auto get_leader = [&](Step step) {
    cluster_.RunUntilCommit(step);
    return cluster_.GetMachine("s1b").process->GetNode().GetStatus().stages.at(1).leader;
  };
  cluster_.StartAllWorkers();
  EXPECT_EQ(get_leader(Step(2)), "s1a");
  cluster_.GetMachine("s1a").worker.speed = 0.1;
  EXPECT_EQ(get_leader(Step(4)), "s1b");
  cluster_.GetMachine("s1a").worker.speed = 1;
  EXPECT_EQ(get_leader(Step(10)), "s1a");
}

TEST_F(PoolTest, AStragglerThatMovesEveryTenSecondsIsAbsorbed) {
  const double step_seconds = RunUntilFault();
  const auto is_done = [&] { return cluster_.checker().GetCommitStep() >= Step(15); };
  for (const char* name : {"s2a", "s5b", "s0a", "s4a", "s1b", "s3a"}) {
    double& speed = cluster_.GetMachine(name).worker.speed;
    speed *= 0.3;
    cluster_.RunUntil(is_done, 10s);
    speed /= 0.3;
  }
  const double goodput = step_seconds / GetMeanStepSeconds(cluster_, kFaultStep, Step(15));
  fmt::print("{:.0f}% of the goodput\n", 100 * goodput);
  EXPECT_GE(goodput, 0.85);
}

class PoolFaultTest : public PoolTest, public testing::WithParamInterface<const char*> {};

TEST_P(PoolFaultTest, AStragglerCostsLittleMoreThanItsSpeed) {
  const double step_seconds = RunUntilFault();
  cluster_.GetMachine(GetParam()).worker.speed *= 0.3;
  ExpectAbsorbed(step_seconds, 0.85);
}

TEST_P(PoolFaultTest, ADeadWorkerCostsLittleMoreThanItsSpeed) {
  const double step_seconds = RunUntilFault();
  cluster_.RetireMachine(cluster_.GetMachine(GetParam()), true);
  ExpectAbsorbed(step_seconds, 0.8);
}

// The first stage's leader, the coordinator, and replicas of the stages that have only two.
INSTANTIATE_TEST_SUITE_P(Victims, PoolFaultTest, testing::Values("s0a", "s3a", "s2b", "s5a"));

// The minimal model's sums take three times as long on a link as the 20M model's.
TEST(SpreadPoolTest, EverySiteComputes) {
  const Oracle oracle = ComputeFenmarkOracle(10);
  const Scenario scenario = CreateFenmarkScenario(oracle, "fenmark-spread");
  Cluster cluster(scenario, oracle, 1);
  cluster.StartAllWorkers();
  const double part =
      ComputeLimitSeconds(scenario, 8, 20.5) / GetMeanStepSeconds(cluster, Step(4), Step(8));
  fmt::print("limit / step: {:.3f}\n", part);
  EXPECT_GE(part, 0.45);
  const std::map<std::string, int64_t> earlier_counts = CountBackwardTasksBySite(cluster);
  cluster.RunUntilCommit(Step(9));
  // A site has a third of the speed.
  for (const auto& [site, count] : CountBackwardTasksBySite(cluster)) {
    EXPECT_GE(count - earlier_counts.at(site), 8 * 64 / 5) << site;
  }
}

TEST(HostingTest, FewerWorkersThanStagesDivideThemWithoutHomeStages) {
  const Oracle oracle = ComputeFenmarkOracle(12, 32);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.runtime.replay_delay_ms = 1000;
  scenario.config.cluster.workers = {{"a", kNoHomeStage, "east"},
                                     {"b", kNoHomeStage, "east"},
                                     {"c", kNoHomeStage, "west"},
                                     {"d", kNoHomeStage, "west"}};
  Cluster cluster(scenario, oracle, 1);
  cluster.StartAllWorkers();
  const double step_seconds = GetMeanStepSeconds(cluster, Step(3), Step(6));
  EXPECT_GE(ComputeLimitSeconds(scenario, 8, 4) / step_seconds, 0.7);
  for (const char* name : {"c", "d"}) cluster.RetireMachine(cluster.GetMachine(name), true);
  cluster.RunUntilCommit(oracle.GetFinalStep());
}

TEST(HostingTest, AGuestThatIsNoLongerNeededIsDropped) {
  const Oracle oracle = ComputeFenmarkOracle(30, 64, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.runtime.rebalance_delay_ms = 5000;
  scenario.config.cluster.workers.clear();
  for (int index = 0; index < 8; ++index) {
    scenario.config.cluster.workers.push_back(
        {fmt::format("w{}", index), index / 4, "east", index < 4 ? 1 : 0.2});
  }
  Cluster cluster(scenario, oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(4));
  EXPECT_GE(CountReplicas(cluster), 9);
  for (Machine* machine : cluster.ListMachines()) machine->worker.speed = 1;
  cluster.RunUntilCommit(Step(16));
  EXPECT_EQ(CountReplicas(cluster), 8);
}

}  // namespace
}  // namespace farpipe::simulation
