// What faults cost on the fenmark topology, in simulated time.

#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

using FaultInjector = std::function<void(Cluster&, Machine&)>;

// Returns by how much a fault in step 3 delays the commit of step 4, beyond the capacity lost: the
// comparison is with steps of the cluster that remains, whose duration is `step_seconds`.
double MeasureDelaySeconds(const WorkerName& victim, double step_fraction,
                           const FaultInjector& inject, double& step_seconds) {
  static const Oracle oracle = ComputeFenmarkOracle(6);
  Cluster cluster(CreateFenmarkScenario(oracle), oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunFor(ScaleDuration(1s, step_fraction * GetMeanStepSeconds(cluster, Step(1), Step(2))));
  inject(cluster, cluster.GetMachine(victim));
  step_seconds = GetMeanStepSeconds(cluster, Step(4), Step(5));
  const double delay_seconds = 2 * (GetMeanStepSeconds(cluster, Step(2), Step(4)) - step_seconds);
  fmt::print("{} at {} of a step: {:+.2f} s; later steps take {:.2f} s\n", victim, step_fraction,
             delay_seconds, step_seconds);
  return delay_seconds;
}

class FaultCostTest : public testing::TestWithParam<std::tuple<std::string, double>> {};

TEST_P(FaultCostTest, ACrashCostsAtMostHalfAStep) {
  const auto [victim, step_fraction] = GetParam();
  double step_seconds = 0;
  const double delay_seconds =
      MeasureDelaySeconds(victim, step_fraction, &Cluster::KillWorker, step_seconds);
  EXPECT_LE(delay_seconds, step_seconds / 2);
}

TEST_P(FaultCostTest, ASilentReplicaCostsAtMostTwoSecondsMore) {
  const auto [victim, step_fraction] = GetParam();
  double step_seconds = 0;
  const double delay_seconds =
      MeasureDelaySeconds(victim, step_fraction, &Cluster::CutPower, step_seconds);
  EXPECT_LE(delay_seconds, step_seconds / 2 + 2);
}

// A leader, a replica of a stage with only two, and a replica of the last stage.
INSTANTIATE_TEST_SUITE_P(Victims, FaultCostTest,
                         testing::Combine(testing::Values("s0a", "s2b", "s7c"),
                                          testing::Values(0.3, 0.8)));

TEST(GoodputTest, OnePreemptionAMinuteKeepsNinetyPercent) {
  const Oracle oracle = ComputeFenmarkOracle(60);
  Cluster cluster(CreateFenmarkScenario(oracle), oracle, 1);
  cluster.StartAllWorkers();
  const double fault_free_seconds = GetMeanStepSeconds(cluster, Step(2), Step(6));
  const auto is_done = [&] { return cluster.checker().GetCommitStep() == oracle.GetFinalStep(); };
  do {
    Machine& victim = *cluster.world().random.DrawElement(cluster.ListMachines());
    WorkerConfig replacement = victim.worker;
    replacement.name += "+";
    cluster.RetireMachine(victim, false);
    cluster.StartWorker(cluster.AddMachine(replacement));
  } while (!cluster.RunUntil(is_done, 60s) && cluster.world().queue.GetTime() < 3600s);
  const double goodput = fault_free_seconds / GetMeanStepSeconds(cluster, Step(6), Step(60));
  fmt::print("fault-free step {:.2f} s; goodput {:.1f}%\n", fault_free_seconds, 100 * goodput);
  EXPECT_GE(goodput, 0.9);
}

// A simulated worker's speed does not depend on how many jobs it runs at once.
TEST(GoodputTest, ConcurrentJobsDoNotChangeTheMeasuredSpeed) {
  const Oracle oracle = ComputeFenmarkOracle(4);
  Scenario scenario = CreateFenmarkScenario(oracle);
  for (WorkerConfig& worker : scenario.config.cluster.workers) {
    if (worker.name == "s2b") worker.threads = 4;
  }
  Cluster cluster(scenario, oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(2));
  Node& node = cluster.GetMachine("s2a").process->GetNode();
  node.GetStatus();
  cluster.RunFor(2s);
  std::map<WorkerName, double> seconds;
  for (const WorkerStatus& worker : node.GetStatus().workers) {
    seconds[worker.name] = worker.microbatch_seconds;
  }
  EXPECT_GT(seconds.at("s2a"), 0);
  EXPECT_NEAR(seconds.at("s2b"), seconds.at("s2a"), 0.2 * seconds.at("s2a"));
}

// Stages 2 and 5 are the slowest, with two replicas of speed 1.
TEST(GoodputTest, AStepIsCloseToTheLimitOfTheSlowestStage) {
  const Oracle oracle = ComputeFenmarkOracle(6);
  const Scenario scenario = CreateFenmarkScenario(oracle);
  const auto& durations = scenario.costs.job_durations;
  const Duration stage_work =
      64 * (durations.at("forward") + durations.at("backward") + durations.at("weight_gradient")) +
      durations.at("update");
  Cluster cluster(scenario, oracle, 1);
  cluster.StartAllWorkers();
  const double limit_fraction =
      ConvertToSeconds(stage_work) / 2 / GetMeanStepSeconds(cluster, Step(2), Step(6));
  fmt::print("limit / step: {:.3f}\n", limit_fraction);
  EXPECT_GE(limit_fraction, 0.85);
}

// The comparison is a cluster in which the replica has been slow from the start.
TEST(GoodputTest, AStragglerIsAbsorbedWithinTwoSteps) {
  const Oracle oracle = ComputeFenmarkOracle(8);
  for (const char* straggler : {"s1a", "s5b"}) {
    Cluster adapted(CreateFenmarkScenario(oracle), oracle, 1);
    adapted.GetMachine(straggler).worker.speed = 0.3;
    adapted.StartAllWorkers();
    const double adapted_seconds = GetMeanStepSeconds(adapted, Step(4), Step(7));

    Cluster cluster(CreateFenmarkScenario(oracle), oracle, 1);
    cluster.StartAllWorkers();
    cluster.RunUntilCommit(Step(3));
    cluster.RunFor(2s);
    cluster.GetMachine(straggler).worker.speed = 0.3;
    const double step_seconds = GetMeanStepSeconds(cluster, Step(4), Step(5));
    fmt::print("{}: {:.2f} s in the step of the slowdown, then {:.2f} s; adapted {:.2f} s\n",
               straggler, GetMeanStepSeconds(cluster, Step(3), Step(4)), step_seconds,
               adapted_seconds);
    EXPECT_GE(adapted_seconds / step_seconds, 0.95);
  }
}

}  // namespace
}  // namespace farpipe::simulation
