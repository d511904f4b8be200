// What SIGTERM saves, on fenmark's cluster with the sizes of its own job and of the 1.3B job.

#include <gmock/gmock.h>

#include "simulation/drain_checks.h"
#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

using testing::HasSubstr;
using testing::IsEmpty;
using testing::StartsWith;

constexpr double kLargeStateBytes = 1.7e9;

class DrainTest : public testing::Test {
 protected:
  static const Oracle& GetOracle() {
    static const Oracle oracle = ComputeFenmarkOracle(40, 8, 8);
    return oracle;
  }

  // A step takes over a minute, and only every 25th is saved. A machine sends 2 Gbit/s in its site.
  static Scenario CreateLargeScenario() {
    Scenario scenario = CreateFenmarkScenario(GetOracle());
    for (auto& entry : scenario.costs.job_durations) entry.second *= 60;
    scenario.costs.get_object_bytes = [](const ObjectKey& key) {
      if (key.kind == ObjectKind::kSum) return 290e6 * key.shard.EstimateShare();
      return key.kind == ObjectKind::kState ? kLargeStateBytes : 1e6;
    };
    scenario.costs.site_mbit_per_second = 2000;
    scenario.config.runtime.commit_every = 25;
    scenario.config.runtime.rebalance_delay_ms = 0;
    return scenario;
  }

  // Runs into the middle of the step after `step`.
  Cluster& StartCluster(Scenario scenario, Step step = Step(3)) {
    Cluster& cluster = cluster_.emplace(std::move(scenario), GetOracle(), 1);
    cluster.StartAllWorkers();
    while (FindAgreedStep(cluster) < step) cluster.RunFor(100ms);
    cluster.RunFor(cluster.world().queue.GetTime() / step.value() / 3);
    return cluster;
  }

  // Drains the selected workers, and checks that their disks are not needed for any agreed step.
  // Returns the seconds that this took.
  double DrainAndRemove(const std::function<bool(const Machine&)>& is_selected, Duration gap = 0s) {
    const MachineList machines = cluster_->ListMachines(is_selected);
    const Time start_time = cluster_->world().queue.GetTime();
    const Step step = DrainWorkers(*cluster_, machines, gap);
    const Duration duration = cluster_->world().queue.GetTime() - start_time;
    for (Machine* machine : machines) cluster_->RetireMachine(*machine, /*has_power=*/true);
    CheckStepIsSaved(*cluster_, step, cluster_->ListMachines());
    RecordProperty("drain_seconds", fmt::format("{:.1f}", ConvertToSeconds(duration)));
    return ConvertToSeconds(duration);
  }

  // Starts empty replacements, and checks that the run continues without repeating a step.
  void ContinueWithReplacements(const std::function<bool(const WorkerConfig&)>& is_selected) {
    for (WorkerConfig worker : cluster_->world().scenario.config.cluster.workers) {
      if (!is_selected(worker)) continue;
      worker.name += "-new";
      cluster_->AddMachine(worker);
    }
    const Step step = cluster_->checker().GetCommitStep();
    cluster_->SetEventListener([step](const Machine& machine, const Event& event) {
      EXPECT_FALSE(event.kind == EventKind::kAdd && event.step <= step) << machine.worker.name;
    });
    cluster_->StartAllWorkers();
    ASSERT_TRUE(cluster_->RunUntil([&] { return FindAgreedStep(*cluster_) > step; }, 2000s));
  }

  std::optional<Cluster> cluster_;
};

TEST_F(DrainTest, AStageOfFenmarkLosesNoStep) {
  StartCluster(CreateFenmarkScenario(GetOracle()));
  DrainAndRemove([](const Machine& machine) { return machine.worker.stage == 3; });
  ContinueWithReplacements([](const WorkerConfig& worker) { return worker.stage == 3; });
}

// M548.
TEST_F(DrainTest, AWorkerThatStaysHasLoggedTheStepThatTheDrainNames) {
  Scenario scenario = CreateFenmarkScenario(GetOracle());
  scenario.config.runtime.commit_every = 25;
  Cluster& cluster = StartCluster(scenario);
  Machine& drained = *cluster.ListMachines().back();
  const MachineList others =
      cluster.ListMachines([&](const Machine& machine) { return &machine != &drained; });
  for (Machine* machine : others) machine->disk_delay = 900ms;
  cluster.DrainWorker(drained);
  ASSERT_TRUE(cluster.RunUntil([&] { return drained.outcome.has_value(); }, 60s));
  Step log_end;
  for (const Machine* machine : others) {
    log_end = std::max(log_end, cluster.checker().GetLogEnd(*machine));
  }
  EXPECT_GE(log_end, Step(3));
  EXPECT_THAT(drained.outcome.value().message,
              StartsWith(fmt::format("Drained after step {}.", log_end)));
}

TEST_F(DrainTest, ANeighborWithAFailingDiskPassesOnTheLogEndOfOthers) {
  Cluster& cluster = StartCluster(CreateFenmarkScenario(GetOracle()));
  Machine& drained = *cluster.ListMachines().back();
  Machine& neighbor = *cluster.ListMachines().front();
  const MachineList others = cluster.ListMachines(
      [&](const Machine& machine) { return &machine != &drained && &machine != &neighbor; });
  cluster.SetDiskFault(neighbor, DiskFault::kFailing);
  cluster.CutPaths({&drained}, others);
  cluster.CutPaths(others, {&drained});
  cluster.RunUntilCommit(cluster.checker().GetCommitStep() + 4);
  cluster.DrainWorker(drained);
  ASSERT_TRUE(cluster.RunUntil([&] { return drained.outcome.has_value(); }, 60s));
  EXPECT_THAT(drained.outcome.value().message, StartsWith("Drained"));
}

TEST_F(DrainTest, ASiteOfFenmarkLosesNoStep) {
  for (const std::string site : {"east", "central", "west"}) {
    StartCluster(CreateFenmarkScenario(GetOracle()));
    DrainAndRemove([&](const Machine& machine) { return machine.worker.site == site; });
    ContinueWithReplacements([&](const WorkerConfig& worker) { return worker.site == site; });
  }
}

// The first stages' states move to workers of the same site, and must move again without a leader.
TEST_F(DrainTest, ASiteWhoseSignalsAreFarApartLosesNoStep) {
  Scenario scenario = CreateFenmarkScenario(GetOracle());
  scenario.config.runtime.rebalance_delay_ms = 0;
  StartCluster(scenario);
  DrainAndRemove([](const Machine& machine) { return machine.worker.site == "central"; }, 3s);
  ContinueWithReplacements([](const WorkerConfig& worker) { return worker.site == "central"; });
}

TEST_F(DrainTest, ALargeStageSavesTheAgreedStepWithoutWaitingForTheNext) {
  Cluster& cluster = StartCluster(CreateLargeScenario(), Step(1));
  ASSERT_EQ(cluster.checker().GetCommitStep(), Step(0));
  DrainAndRemove([](const Machine& machine) { return machine.worker.stage == 5; });
  EXPECT_EQ(cluster.checker().GetCommitStep(), Step(1));
  ContinueWithReplacements([](const WorkerConfig& worker) { return worker.stage == 5; });
}

// The link carries 625 MB in the grace period.
TEST_F(DrainTest, ALargeSiteCommitsOnItsOwnDisksAndSaysWhatIsMissing) {
  Cluster& cluster = StartCluster(CreateLargeScenario(), Step(1));
  const MachineList machines =
      cluster.ListMachines([](const Machine& machine) { return machine.worker.site == "west"; });
  CheckStepIsSaved(cluster, DrainWorkers(cluster, machines), cluster.ListMachines());
  EXPECT_THAT(machines.front()->outcome.value().message, HasSubstr("lacks a copy"));
  ContinueWithReplacements([](const WorkerConfig&) { return false; });
}

TEST_F(DrainTest, ALargeSiteLosesNoStepIfItsLinksCarryTheStates) {
  Scenario scenario = CreateLargeScenario();
  for (LinkConfig& link : scenario.config.cluster.links) link.mbit_per_second = 2000;
  StartCluster(scenario, Step(1));
  DrainAndRemove([](const Machine& machine) { return machine.worker.site == "west"; });
}

TEST_F(DrainTest, AWholeLargeClusterCommitsTheAgreedStep) {
  Cluster& cluster = StartCluster(CreateLargeScenario(), Step(1));
  const Time start_time = cluster.world().queue.GetTime();
  CheckStepIsSaved(cluster, DrainWorkers(cluster, cluster.ListMachines()), cluster.ListMachines());
  EXPECT_LT(cluster.world().queue.GetTime() - start_time, 5s);
  ContinueWithReplacements([](const WorkerConfig&) { return false; });
}

TEST_F(DrainTest, AStageThatIsCutOffWaitsForARecipient) {
  Scenario scenario = CreateFenmarkScenario(GetOracle());
  scenario.config.runtime.rebalance_delay_ms = 0;
  Cluster& cluster = StartCluster(scenario);
  const auto is_selected = [](const Machine& machine) { return machine.worker.stage == 2; };
  const MachineList others = cluster.ListMachines(std::not_fn(is_selected));
  cluster.CutPaths(cluster.ListMachines(is_selected), others);
  cluster.CutPaths(others, cluster.ListMachines(is_selected));
  cluster.RunFor(3s);
  cluster.world().queue.Schedule(3s, [&] { cluster.HealNetwork(); });
  DrainAndRemove(is_selected);
}

TEST_F(DrainTest, AWorkerWhosePeersHaveFullDisksSaysToKeepItsOwn) {
  Cluster& cluster = StartCluster(CreateFenmarkScenario(GetOracle()));
  Machine& machine = cluster.GetMachine("s2a");
  for (Machine* other : cluster.ListMachines()) {
    if (other != &machine) cluster.SetDiskFault(*other, DiskFault::kFull);
  }
  cluster.RunFor(5s);
  DrainWorkers(cluster, {&machine});
  EXPECT_THAT(machine.outcome.value().message, HasSubstr("Keep this state directory"));
}

// Whenever the signal comes, the last lines must not allow the release of every copy.
TEST_F(DrainTest, TheEndOfARunNamesNoSiteThatHasDrained) {
  const Oracle oracle = ComputeFenmarkOracle(3, 2, 3);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster.workers = {{"a", 0, "east"}, {"b", 1, "central"}, {"c", 2, "west"}};
  for (Duration delay = 0s; delay < 8s; delay += 400ms) {
    Cluster cluster(scenario, oracle, 1);
    cluster.StartAllWorkers();
    cluster.RunUntilCommit(Step(3));
    cluster.RunFor(delay);
    DrainWorkers(cluster, {&cluster.GetMachine("a"), &cluster.GetMachine("b")});
    cluster.RunFor(30s);
    const std::optional<NodeOutcome>& outcome = cluster.GetMachine("c").outcome;
    for (const Machine* machine : cluster.ListMachines()) {
      if (!outcome || !machine->outcome.value().message.starts_with("Drained")) continue;
      EXPECT_TRUE(outcome->is_unmirrored ||
                  outcome->message.find(machine->worker.site) == std::string::npos)
          << outcome->message;
    }
  }
}

TEST_F(DrainTest, ADrainedWorkerLeavesTheStatusUntilItReturns) {
  Cluster& cluster = StartCluster(CreateFenmarkScenario(GetOracle()));
  Machine& machine = cluster.GetMachine("s4a");
  Node& observer = cluster.GetMachine("s7a").process->GetNode();
  DrainWorkers(cluster, {&machine});
  EXPECT_THAT(machine.outcome.value().message, StartsWith("Drained"));
  cluster.RunFor(2s);
  EXPECT_EQ(observer.GetStatus().workers.size(), 23);
  EXPECT_EQ(observer.GetStatus().departed_workers.at(0).name, "s4a");

  cluster.StartWorker(machine);
  cluster.RunFor(3s);
  cluster.KillWorker(machine);
  cluster.RunFor(3s);
  EXPECT_THAT(observer.GetStatus().departed_workers, IsEmpty());
  observer.ForgetWorker("s4a");
  EXPECT_EQ(observer.GetStatus().workers.size(), 23);
}

TEST_F(DrainTest, AWorkerWithNothingToSaveEndsAtOnce) {
  Scenario scenario = CreateFenmarkScenario(GetOracle());
  Cluster& cluster = cluster_.emplace(scenario, GetOracle(), 1);
  cluster.StartWorker(cluster.GetMachine("s0a"));
  cluster.StartWorker(cluster.GetMachine("s1a"));
  cluster.RunFor(2s);
  cluster.DrainWorker(cluster.GetMachine("s0a"));
  cluster.RunFor(500ms);
  EXPECT_TRUE(cluster.GetMachine("s0a").outcome.has_value());
}

}  // namespace
}  // namespace farpipe::simulation
