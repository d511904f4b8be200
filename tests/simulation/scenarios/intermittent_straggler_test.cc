// One of three replicas that is slow in some pattern, against the same replica dead (A417, A14).
// All times are simulated.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

constexpr double kMinGoodputRatio = 0.9;
constexpr Duration kAdaptationDuration = 10s;
constexpr Duration kMeasuredDuration = 20s;
constexpr Step kFaultStep(6);

// Runs the cluster for one period of a fault of the machine.
using FaultPeriod = std::function<void(Cluster&, Machine&)>;

FaultPeriod CreateSuspension(Duration stopped_duration, Duration running_duration) {
  return [=](Cluster& cluster, Machine& machine) {
    cluster.SetPaused(machine, true);
    cluster.RunFor(stopped_duration);
    cluster.SetPaused(machine, false);
    cluster.RunFor(running_duration);
  };
}

FaultPeriod CreateNetworkOutage(Duration cut_duration, Duration connected_duration) {
  return [=](Cluster& cluster, Machine& machine) {
    const MachineList others =
        cluster.ListMachines([&](const Machine& other) { return &other != &machine; });
    cluster.CutPaths({&machine}, others);
    cluster.CutPaths(others, {&machine});
    cluster.RunFor(cut_duration);
    cluster.HealNetwork();
    cluster.RunFor(connected_duration);
  };
}

void RunWithoutFault(Cluster& cluster, Machine& /*machine*/) { cluster.RunFor(1s); }

const Oracle& GetOracle() {
  static const Oracle oracle = ComputeFenmarkOracle(260, 12, 2);
  return oracle;
}

// A step takes about 0.3 s. The memory of each worker holds one stage.
Scenario CreateScenario(const std::vector<WorkerConfig>& workers) {
  Scenario scenario = CreateFenmarkScenario(GetOracle());
  for (auto& [job, duration] : scenario.costs.job_durations) {
    duration = ScaleDuration(duration, 0.4);
  }
  scenario.costs.disk_job_duration = 10ms;
  scenario.costs.payload_scale = 200;
  scenario.config.cluster = {workers, {}};
  for (const WorkerConfig& worker : workers) scenario.max_stage_counts[worker.name] = 1;
  return scenario;
}

Scenario CreateThreeReplicaScenario() {
  return CreateScenario({{"s0a", 0}, {"s0b", 0}, {"s0c", 0}, {"s1a", 1}, {"s1b", 1}, {"s1c", 1}});
}

// Returns the commits per second of whole periods that last at least `duration`.
double RunPeriods(Cluster& cluster, const WorkerName& name, const FaultPeriod& run_period,
                  Duration duration) {
  const Step step = cluster.checker().GetCommitStep();
  const Time start_time = cluster.world().queue.GetTime();
  while (cluster.world().queue.GetTime() < start_time + duration) {
    run_period(cluster, cluster.GetMachine(name));
  }
  return static_cast<double>(cluster.checker().GetCommitStep() - step) /
         ConvertToSeconds(cluster.world().queue.GetTime() - start_time);
}

double MeasureGoodput(const WorkerName& name, const FaultPeriod& run_period) {
  Cluster cluster(CreateThreeReplicaScenario(), GetOracle(), 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(kFaultStep);
  RunPeriods(cluster, name, run_period, kAdaptationDuration);
  return RunPeriods(cluster, name, run_period, kMeasuredDuration);
}

double MeasureGoodputRatio(const WorkerName& name, const FaultPeriod& run_period) {
  const double dead_goodput = MeasureGoodput(name, [](Cluster& cluster, Machine& machine) {
    cluster.KillWorker(machine);
    cluster.RunFor(1s);
  });
  const double ratio = MeasureGoodput(name, run_period) / dead_goodput;
  fmt::print("the goodput is {:.2f} of that with {} dead\n", ratio, name);
  return ratio;
}

TEST(IntermittentStragglerTest, ASuspendedReplicaCostsNoMoreThanADeadOne) {
  EXPECT_GE(MeasureGoodputRatio("s1b", CreateSuspension(700ms, 300ms)), kMinGoodputRatio);
}

TEST(IntermittentStragglerTest, ASuspendedLeaderCostsNoMoreThanADeadOne) {
  EXPECT_GE(MeasureGoodputRatio("s0a", CreateSuspension(500ms, 500ms)), kMinGoodputRatio);
}

TEST(IntermittentStragglerTest, ACoordinatorWhoseSessionsKeepTimingOutCostsNoMoreThanADeadOne) {
  EXPECT_GE(MeasureGoodputRatio("s1c", CreateSuspension(2s, 300ms)), kMinGoodputRatio);
}

TEST(IntermittentStragglerTest, ALeaderWithNetworkOutagesCostsNoMoreThanADeadOne) {
  EXPECT_GE(MeasureGoodputRatio("s1a", CreateNetworkOutage(700ms, 300ms)), kMinGoodputRatio);
}

// A617.
TEST(IntermittentStragglerTest, AMajorityWithStallsKeepsItsMicrobatches) {
  Cluster cluster(CreateScenario({{"s0a", 0},
                                  {"s0b", 0},
                                  {"s0c", 0},
                                  {"s0d", 0},
                                  {"s0e", 0},
                                  {"s0f", 0},
                                  {"s0g", 0},
                                  {"s1a", 1},
                                  {"s1b", 1}}),
                  GetOracle(), 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(kFaultStep);
  const MachineList stalling = cluster.ListMachines([](const Machine& machine) {
    return machine.worker.stage == 0 && machine.worker.name > "s0b";
  });
  const auto suspend_all = [&](Cluster& /*cluster*/, Machine& /*machine*/) {
    for (const bool is_paused : {true, false}) {
      for (Machine* machine : stalling) cluster.SetPaused(*machine, is_paused);
      cluster.RunFor(is_paused ? 900ms : 1500ms);
    }
  };
  RunPeriods(cluster, "s0c", suspend_all, 2 * kAdaptationDuration);
  int addition_count = 0;
  cluster.SetEventListener([&](const Machine& machine, const Event& event) {
    if (event.kind == EventKind::kAdd && std::ranges::count(stalling, &machine) > 0) {
      ++addition_count;
    }
  });
  const Step step = cluster.checker().GetCommitStep();
  RunPeriods(cluster, "s0c", suspend_all, kAdaptationDuration);
  EXPECT_GT(addition_count, cluster.checker().GetCommitStep() - step);
}

// Bug A570 of journal/bugs.md: no silence is as long as a step.
TEST(IntermittentStragglerTest, ShortNetworkOutagesCostNoMoreThanADeadLeaderIsExpectedToFail) {
  const double ratio = MeasureGoodputRatio("s0a", CreateNetworkOutage(210ms, 90ms));
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(ratio, kMinGoodputRatio), "ratio");
}

TEST(IntermittentStragglerTest, ALeaderAtATenthOfItsSpeedCostsNoMoreThanADeadOne) {
  const auto run_slowly = [](Cluster& cluster, Machine& machine) {
    machine.worker.speed = 0.1;
    cluster.RunFor(1s);
  };
  EXPECT_GE(MeasureGoodputRatio("s0a", run_slowly), kMinGoodputRatio);
}

TEST(IntermittentStragglerTest, ItsShareReturnsAfterTheStalls) {
  Cluster cluster(CreateThreeReplicaScenario(), GetOracle(), 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(kFaultStep);
  const double healthy_goodput = RunPeriods(cluster, "s1b", RunWithoutFault, 5s);
  RunPeriods(cluster, "s1b", CreateSuspension(700ms, 300ms), 5s);
  cluster.RunFor(35s);
  EXPECT_GE(RunPeriods(cluster, "s1b", RunWithoutFault, 10s), kMinGoodputRatio * healthy_goodput);
}

// Only "s0c" has the memory for a second stage.
TEST(IntermittentStragglerTest, ItBecomesTheAuditorOfAStageThatHasNoOther) {
  Scenario scenario = CreateScenario({{"s0a", 0}, {"s0b", 0}, {"s0c", 0}, {"s1a", 1}, {"s1b", 1}});
  scenario.max_stage_counts["s0c"] = 2;
  Cluster cluster(scenario, GetOracle(), 1);
  cluster.StartAllWorkers();
  const FaultPeriod suspend = CreateSuspension(700ms, 300ms);
  RunPeriods(cluster, "s0c", suspend, 15s);
  cluster.KillWorker(cluster.GetMachine("s1b"));
  RunPeriods(cluster, "s0c", suspend, 15s);
  EXPECT_TRUE(cluster.GetMachine("s0c").process->GetNode().GetHostedStages().contains(Stage(1)));
  EXPECT_GT(RunPeriods(cluster, "s0c", suspend, 10s), 0);
}

}  // namespace
}  // namespace farpipe::simulation
