// Workers with different [checkpoint] settings, and what a finished run still has on its disks.

#include <gmock/gmock.h>

#include "simulation/cluster.h"
#include "store/store_reader.h"
#include "support/minimal_run.h"

namespace farpipe::simulation {
namespace {

const RuntimeSettings kSettings{
    .snapshot_every = 10, .keep_snapshots = 100, .rebalance_delay_ms = 0};
const RuntimeSettings kLowSettings = [] {
  RuntimeSettings settings = kSettings;
  settings.keep_last = settings.keep_snapshots = 1;
  settings.history_mib = 0;
  return settings;
}();

class MixedRetentionTest : public testing::Test {
 protected:
  // Each of two sites has both stages. The workers of `names` get `settings`.
  Cluster& StartCluster(const std::vector<WorkerName>& names, const RuntimeSettings& settings) {
    Scenario scenario{.config = {.definition = *oracle_.definition, .runtime = kSettings}};
    for (const char* name :
         {"forward", "backward", "weight_gradient", "validation", "sum", "update", "load"}) {
      scenario.costs.job_durations[name] = 100ms;
    }
    scenario.config.cluster = {
        {{"a", 0, "east"}, {"b", 0, "west"}, {"c", 1, "east"}, {"d", 1, "west"}},
        {{{"east", "west"}, 100, 40}}};
    cluster_.emplace(std::move(scenario), oracle_, 1);
    for (const WorkerName& name : names) cluster_->GetMachine(name).settings = settings;
    cluster_->StartAllWorkers();
    return *cluster_;
  }

  void RestartWorker(const WorkerName& name, const RuntimeSettings& settings) {
    Machine& machine = cluster_->GetMachine(name);
    cluster_->KillWorker(machine);
    machine.settings = settings;
    cluster_->StartWorker(machine);
  }

  void ExpectSafeEnd() {
    const auto has_exited = [](const Machine* machine) { return !machine->process; };
    ASSERT_TRUE(cluster_->RunUntil(
        [&] { return std::ranges::all_of(cluster_->ListMachines(), has_exited); }, 900s));
    for (const Machine* machine : cluster_->ListMachines()) {
      EXPECT_FALSE(machine->outcome.value().is_unmirrored) << machine->outcome.value().message;
    }
  }

  // Returns the steps of which each site has each stage.
  std::set<int64_t> ListMirroredSteps() {
    std::map<int64_t, std::set<std::pair<Stage, std::string>>> copies;
    for (Machine* machine : cluster_->ListMachines()) {
      for (const auto& [info, epoch] :
           StoreReader(machine->disk, kStateDirectory).ListCheckpoints()) {
        copies[info.step.value()].emplace(info.stage, machine->worker.site);
      }
    }
    std::set<int64_t> steps;
    for (const auto& [step, step_copies] : copies) {
      if (step_copies.size() == 4) steps.insert(step);
    }
    return steps;
  }

  void ExpectMirroredMultiples(int64_t interval, int64_t last_step) {
    const std::set<int64_t> steps = ListMirroredSteps();
    for (int64_t step = interval; step <= last_step; step += interval) {
      EXPECT_TRUE(steps.contains(step)) << "step " << step;
    }
  }

  std::set<StepId> ListStoredSteps(const WorkerName& name) {
    std::set<StepId> steps;
    const StoreReader reader(cluster_->GetMachine(name).disk, kStateDirectory);
    for (const CheckpointFile& file : reader.ListAllCheckpointFiles()) {
      steps.insert({file.run_index, file.step});
    }
    return steps;
  }

  Step GetLogEnd(const WorkerName& name) {
    const StoreReader reader(cluster_->GetMachine(name).disk, kStateDirectory);
    return reader.ReadLastCommit().value_or(CommitRecord()).step;
  }

  static RuntimeSettings CreateSettings(int snapshot_every) {
    RuntimeSettings settings = kSettings;
    settings.snapshot_every = snapshot_every;
    return settings;
  }

  // Only `d` keeps every snapshot; the other workers and later ones keep the newest.
  Cluster& StartClusterWithOneHigherCount() {
    Cluster& cluster = StartCluster({"a", "b", "c"}, kLowSettings);
    cluster.RunUntilCommit(Step(14));
    return cluster;
  }

  // Each of `names` drains, after a worker with a new name and an empty disk has joined its stage.
  void ReplaceWorkers(const std::vector<WorkerName>& names) {
    for (const WorkerName& name : names) {
      WorkerConfig worker = cluster_->GetMachine(name).worker;
      worker.name += "2";
      Machine& machine = cluster_->AddMachine(std::move(worker));
      machine.settings = kLowSettings;
      cluster_->StartWorker(machine);
    }
    cluster_->RunFor(30s);
    for (const WorkerName& name : names) {
      Machine& machine = cluster_->GetMachine(name);
      machine.process->GetNode().RequestDrain();
      ASSERT_TRUE(cluster_->RunUntil([&] { return !machine.process; }, 120s));
    }
    for (const WorkerName& name : names) ASSERT_TRUE(StoresStep(name + "2", 10)) << name;
    cluster_->RunFor(90s);
  }

  void LengthenRun(int step_count = 600) {
    oracle_ = ComputeOracle(CreateMinimalRun(
        2, "scalar", {fmt::format("training.steps={}", step_count), "training.microbatches=2"}));
  }

  bool StoresStep(const WorkerName& name, int64_t step) {
    return ListStoredSteps(name).contains({0, Step(step)});
  }

  Oracle oracle_ = ComputeOracle(
      CreateMinimalRun(2, "scalar", {"training.steps=60", "training.microbatches=2"}));
  std::optional<Cluster> cluster_;
};

TEST_F(MixedRetentionTest, StagesWithDifferentIntervalsKeepTheSnapshotsOfBoth) {
  StartCluster({"c", "d"}, CreateSettings(7));
  ExpectSafeEnd();
  ExpectMirroredMultiples(7, 60);
  ExpectMirroredMultiples(10, 60);
}

TEST_F(MixedRetentionTest, AWorkerWithLowerCountsTakesItsCopies) {
  RuntimeSettings settings = kSettings;
  settings.keep_last = settings.keep_snapshots = 1;
  settings.history_mib = 0;
  StartCluster({"d"}, settings);
  ExpectSafeEnd();
  ExpectMirroredMultiples(10, 60);
}

TEST_F(MixedRetentionTest, TheRuleOfAnAbsentWorkerOutlastsARestartOfAllOthers) {
  Cluster& cluster = StartCluster({"d"}, CreateSettings(7));
  cluster.RunUntilCommit(Step(16));
  cluster.KillWorker(cluster.GetMachine("d"));
  for (const char* name : {"a", "b", "c"}) RestartWorker(name, kSettings);
  cluster.RunUntilCommit(Step(50));
  cluster.StartAllWorkers();
  ExpectSafeEnd();
  ExpectMirroredMultiples(7, 60);
}

TEST_F(MixedRetentionTest, ARollingChangeKeepsTheEarlierSnapshotsAndEndsTheirRule) {
  Cluster& cluster = StartCluster({}, {});
  Step step(12);
  for (const char* name : {"a", "b", "c", "d"}) {
    cluster.RunUntilCommit(step);
    RestartWorker(name, CreateSettings(25));
    step = step + 10;
  }
  ExpectSafeEnd();
  ExpectMirroredMultiples(10, 40);
  ExpectMirroredMultiples(25, 50);
  EXPECT_TRUE(ListMirroredSteps().contains(60));
}

// M542. Step 19 is the last commit in the logs of stage 0, so only stage 1 plans its pin.
TEST_F(MixedRetentionTest, WorkersWithShorterLogsKeepTheStepsThatOthersPin) {
  RuntimeSettings settings = CreateSettings(100);
  settings.keep_last = 10;
  Cluster& cluster = StartCluster({"a", "b", "c", "d"}, settings);
  std::map<WorkerName, FakeFileSystem::Image> images;
  ASSERT_TRUE(cluster.RunUntil([&] { return StoresStep("a", 20) && StoresStep("b", 20); }, 600s));
  for (const char* name : {"a", "b"}) {
    ASSERT_EQ(GetLogEnd(name), Step(19));
    images[name] = cluster.GetMachine(name).disk.GetImage();
  }
  ASSERT_TRUE(cluster.RunUntil([&] { return GetLogEnd("c") == Step(20); }, 60s));
  settings.keep_last = 1;
  for (Machine* machine : cluster.ListMachines()) {
    cluster.KillWorker(*machine);
    machine->settings = settings;
  }
  for (const auto& [name, image] : images) cluster.ReplaceDisk(cluster.GetMachine(name), image);
  cluster.StartAllWorkers();
  ExpectSafeEnd();
  EXPECT_TRUE(ListMirroredSteps().contains(19));
}

TEST_F(MixedRetentionTest, PeersPinWhatTheyKeptForAWorkerThatReturnsWithLowerSettings) {
  Cluster& cluster = StartClusterWithOneHigherCount();
  cluster.KillWorker(cluster.GetMachine("d"));
  cluster.RunUntilCommit(Step(45));
  cluster.GetMachine("d").settings = kLowSettings;
  cluster.StartAllWorkers();
  ExpectSafeEnd();
  ExpectMirroredMultiples(10, 40);
}

TEST_F(MixedRetentionTest, RestartedPeersPinWhatTheyKeptForAWorkerThatReturnsWithLowerSettings) {
  Cluster& cluster = StartClusterWithOneHigherCount();
  cluster.KillWorker(cluster.GetMachine("d"));
  cluster.RunUntilCommit(Step(45));
  for (const char* name : {"a", "b", "c"}) cluster.KillWorker(cluster.GetMachine(name));
  cluster.GetMachine("d").settings = kLowSettings;
  cluster.StartAllWorkers();
  ExpectSafeEnd();
  ExpectMirroredMultiples(10, 40);
}

TEST_F(MixedRetentionTest, ReplacementsKeepTheRuleOfAnAbsentWorkerThatTheyHaveNotMet) {
  LengthenRun();
  Cluster& cluster = StartClusterWithOneHigherCount();
  cluster.KillWorker(cluster.GetMachine("d"));
  cluster.RunUntilCommit(Step(25));
  ReplaceWorkers({"a", "b", "c"});
  EXPECT_TRUE(StoresStep("a2", 10));
  EXPECT_TRUE(StoresStep("c2", 10));
}

// M508.
TEST_F(MixedRetentionTest, ReplacementsKeepTheRuleOfOneOfTwoAbsentWorkers) {
  LengthenRun();
  Cluster& cluster = StartClusterWithOneHigherCount();
  for (const char* name : {"b", "d"}) cluster.KillWorker(cluster.GetMachine(name));
  cluster.RunUntilCommit(Step(25));
  ASSERT_TRUE(StoresStep("a", 10));
  ReplaceWorkers({"a", "c"});
  EXPECT_TRUE(StoresStep("a2", 10));
  EXPECT_TRUE(StoresStep("c2", 10));
}

// M526.
TEST_F(MixedRetentionTest, ReplacementsKeepTheRuleThatAnAbsentWorkerSharedWithForgottenOnes) {
  LengthenRun();
  Cluster& cluster = StartCluster({}, {});
  cluster.RunUntilCommit(Step(25));
  cluster.KillWorker(cluster.GetMachine("d"));
  cluster.RunFor(10s);
  ReplaceWorkers({"a", "b", "c"});
  for (const char* name : {"a2", "b2", "c2"}) {
    for (const char* retired_name : {"a", "b", "c"}) {
      cluster.GetMachine(name).process->GetNode().ForgetWorker(retired_name);
    }
  }
  cluster.RunFor(90s);
  EXPECT_TRUE(StoresStep("a2", 10));
  EXPECT_TRUE(StoresStep("c2", 10));
}

TEST_F(MixedRetentionTest, ForgettingAWorkerEndsItsRuleAfterARestartOfAllOthers) {
  LengthenRun();
  Cluster& cluster = StartClusterWithOneHigherCount();
  cluster.KillWorker(cluster.GetMachine("d"));
  cluster.RunFor(60s);
  for (const char* name : {"a", "b", "c"}) RestartWorker(name, kLowSettings);
  cluster.RunFor(60s);
  ASSERT_TRUE(StoresStep("a", 10));
  for (const char* name : {"a", "b", "c"}) {
    cluster.GetMachine(name).process->GetNode().ForgetWorker("d");
  }
  EXPECT_TRUE(cluster.RunUntil([&] { return !StoresStep("a", 10); }, 60s));
}

// S504. The rule of `e` does not apply to the steps before its start.
TEST_F(MixedRetentionTest, ASnapshotThatWasNeverDueIsNotReportedAsUnmirrored) {
  Cluster& cluster = StartCluster({}, {});
  cluster.RunUntilCommit(Step(25));
  WorkerConfig worker = cluster.GetMachine("d").worker;
  worker.name = "e";
  Machine& joiner = cluster.AddMachine(std::move(worker));
  joiner.settings = CreateSettings(7);
  cluster.StartWorker(joiner);
  cluster.RunUntilCommit(Step(40));
  cluster.KillWorker(joiner);
  const Machine& machine = cluster.GetMachine("a");
  ASSERT_TRUE(cluster.RunUntil([&] { return machine.outcome.has_value(); }, 900s));
  EXPECT_FALSE(machine.outcome.value().is_unmirrored) << machine.outcome.value().message;
}

TEST_F(MixedRetentionTest, ReplacementsKnowTheSnapshotsThatARestartHasNotMadeDue) {
  LengthenRun(160);
  Cluster& cluster = StartCluster({"a", "b", "c", "d"}, CreateSettings(25));
  cluster.RunUntilCommit(Step(40));
  for (const char* name : {"a", "b", "c", "d"}) RestartWorker(name, kSettings);
  cluster.RunUntilCommit(Step(60));
  for (const char* name : {"a", "b", "c", "d"}) {
    WorkerConfig worker = cluster.GetMachine(name).worker;
    worker.name += "2";
    cluster.StartWorker(cluster.AddMachine(std::move(worker)));
  }
  cluster.RunUntilCommit(Step(80));
  for (const char* name : {"a", "b", "c", "d"}) {
    Machine& machine = cluster.GetMachine(name);
    machine.process->GetNode().RequestDrain();
    ASSERT_TRUE(cluster.RunUntil([&] { return !machine.process; }, 120s));
  }
  const Machine& machine = cluster.GetMachine("a2");
  ASSERT_TRUE(cluster.RunUntil([&] { return machine.outcome.has_value(); }, 900s));
  EXPECT_FALSE(machine.outcome.value().is_unmirrored) << machine.outcome.value().message;
}

TEST_F(MixedRetentionTest, AMissingSnapshotThatWasDueAfterAChangeIsReportedAsUnmirrored) {
  Cluster& cluster = StartCluster({}, {});
  cluster.RunUntilCommit(Step(15));
  WorkerConfig worker = cluster.GetMachine("d").worker;
  worker.name = "e";
  Machine& joiner = cluster.AddMachine(std::move(worker));
  joiner.settings = CreateSettings(7);
  cluster.StartWorker(joiner);
  cluster.RunUntilCommit(Step(50));
  for (Machine* machine : cluster.ListMachines()) cluster.KillWorker(*machine);
  for (const char* name : {"a", "b", "c", "d"}) {
    Machine& machine = cluster.GetMachine(name);
    for (const CheckpointFile& file :
         StoreReader(machine.disk, kStateDirectory).ListAllCheckpointFiles()) {
      if (file.step == Step(10) || file.step == Step(42)) machine.disk.RemoveFile(file.path);
    }
    cluster.StartWorker(machine);
  }
  const Machine& machine = cluster.GetMachine("a");
  ASSERT_TRUE(cluster.RunUntil([&] { return machine.outcome.has_value(); }, 900s));
  EXPECT_TRUE(machine.outcome.value().is_unmirrored);
  EXPECT_THAT(machine.outcome.value().message, testing::HasSubstr("Step 10, 42 is not mirrored"));
}

// S529.
TEST_F(MixedRetentionTest, ASnapshotThatExpiredBeforeARollbackIsNotReportedAsUnmirrored) {
  RuntimeSettings settings = kLowSettings;
  settings.snapshot_every = 5;
  settings.keep_snapshots = 4;
  Cluster& cluster = StartCluster({"a", "b", "c", "d"}, settings);
  cluster.RunUntilCommit(Step(41));
  cluster.CreateFork(0, Step(30), {"training.steps=33"});
  cluster.AnnounceFork(cluster.GetMachine("a"));
  cluster.KillWorker(cluster.GetMachine("d"));
  const Machine& machine = cluster.GetMachine("a");
  ASSERT_TRUE(cluster.RunUntil([&] { return machine.outcome.has_value(); }, 900s));
  ASSERT_FALSE(StoresStep("a", 20));
  EXPECT_FALSE(machine.outcome.value().is_unmirrored) << machine.outcome.value().message;
}

// S529. The metadata of an earlier release has no rule either.
TEST_F(MixedRetentionTest, ASnapshotThatWasNotDueUnderTheRecordedPolicyIsNotReportedAsUnmirrored) {
  Cluster& cluster = StartCluster({}, {});
  cluster.RunUntilCommit(Step(25));
  for (Machine* machine : cluster.ListMachines()) {
    cluster.KillWorker(*machine);
    for (const char* name : {kMetadataName, kFindingsName}) {
      machine->disk.RemoveFile(std::filesystem::path(kStateDirectory) / name);
    }
    machine->settings = CreateSettings(7);
  }
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(45));
  cluster.KillWorker(cluster.GetMachine("d"));
  const Machine& machine = cluster.GetMachine("a");
  ASSERT_TRUE(cluster.RunUntil([&] { return machine.outcome.has_value(); }, 900s));
  EXPECT_FALSE(machine.outcome.value().is_unmirrored) << machine.outcome.value().message;
}

// S543.
TEST_F(MixedRetentionTest, TheLastLineNamesAnOriginThatNoDiskHas) {
  Cluster& cluster = StartCluster({}, {});
  cluster.RunUntilCommit(Step(12));
  cluster.CreateFork(0, Step(10), {"training.steps=20"});
  cluster.AnnounceFork(cluster.GetMachine("a"));
  cluster.RunUntilCommit(Step(20));
  ExpectSafeEnd();
  for (Machine* machine : cluster.ListMachines()) {
    for (const CheckpointFile& file :
         StoreReader(machine->disk, kStateDirectory).ListAllCheckpointFiles()) {
      if (file.step == Step(10)) machine->disk.RemoveFile(file.path);
    }
  }
  cluster.StartAllWorkers();
  ExpectSafeEnd();
  EXPECT_THAT(cluster.GetMachine("a").outcome.value().message,
              testing::EndsWith("No worker has step 10, the origin of a fork."));
}

// M544.
TEST_F(MixedRetentionTest, AWorkerWritesADeletedPinFileAgain) {
  LengthenRun();
  Cluster& cluster = StartCluster({}, {});
  cluster.RunUntilCommit(Step(12));
  Machine& machine = cluster.GetMachine("b");
  const auto list_pin_files = [&] {
    return machine.disk.ListDirectory(std::filesystem::path(kStateDirectory) / "pins");
  };
  cluster.PinStep(cluster.GetMachine("a"), Step(10));
  cluster.RunFor(3s);
  const std::vector<std::string> names = list_pin_files();
  ASSERT_EQ(names.size(), 1);
  machine.disk.RemoveFile(std::filesystem::path(kStateDirectory) / "pins" / names.front());
  cluster.RunFor(6s);
  EXPECT_EQ(list_pin_files(), names);
}

class LateRuleTest : public MixedRetentionTest, public testing::WithParamInterface<bool> {};

// M527. The parameter says whether the side of `b` restarts during the partition.
TEST_P(LateRuleTest, SnapshotsThatOnlyTheOtherSideHasKeptAreReportedAsUnmirrored) {
  LengthenRun(240);
  Cluster& cluster = StartCluster({"a", "b", "c", "d"}, kLowSettings);
  // A third site mirrors what west commits during the partition.
  for (const auto& [name, stage] : {std::pair("e", 0), std::pair("f", 1)}) {
    Machine& machine = cluster.AddMachine({name, stage, "north"});
    machine.settings = kLowSettings;
    cluster.StartWorker(machine);
  }
  cluster.RunUntilCommit(Step(15));
  WorkerConfig worker = cluster.GetMachine("a").worker;
  worker.name = "h";
  Machine& joiner = cluster.AddMachine(std::move(worker));
  cluster.IsolateSite("east");
  cluster.StartWorker(joiner);
  Machine& observer = cluster.GetMachine("b");
  const auto has_step = [](Machine& machine) {
    return machine.process->GetNode().GetCommittedStep() >= Step(100);
  };
  ASSERT_TRUE(cluster.RunUntil([&] { return has_step(observer) && has_step(joiner); }, 900s));
  if (GetParam()) {
    for (const char* name : {"b", "d", "e", "f"}) RestartWorker(name, kLowSettings);
    cluster.RunFor(10s);
  }
  ASSERT_TRUE(StoresStep("a", 70));
  cluster.HealNetwork();
  ASSERT_TRUE(
      cluster.RunUntil([&] { return !observer.process->GetNode().GetPeerRules().empty(); }, 60s));
  for (const char* name : {"a", "c", "h"}) cluster.KillWorker(cluster.GetMachine(name));
  ASSERT_TRUE(cluster.RunUntil([&] { return observer.outcome.has_value(); }, 900s));
  ASSERT_FALSE(StoresStep("b", 70));
  EXPECT_THAT(observer.outcome.value().message, testing::HasSubstr("70"));
  EXPECT_TRUE(observer.outcome.value().is_unmirrored);
}

INSTANTIATE_TEST_SUITE_P(Restart, LateRuleTest, testing::Bool());

TEST_F(MixedRetentionTest, ASlowDiskDeletesWhatAShortForkHasAbandonedBeforeItsWorkerExits) {
  Cluster& cluster = StartCluster({"a", "b", "c", "d"}, CreateSettings(2));
  cluster.RunUntilCommit(Step(50));
  cluster.CreateFork(0, Step(4), {"training.steps=7"});
  cluster.GetMachine("b").disk_delay = 400ms;
  cluster.AnnounceFork(cluster.GetMachine("a"));
  cluster.RunUntilCommit(Step(7));
  ExpectSafeEnd();
  for (const StepId id : cluster.GetRun(1).history.back().listed_steps) {
    EXPECT_FALSE(ListStoredSteps("b").contains(id)) << "step " << id.step.value();
  }
}

}  // namespace
}  // namespace farpipe::simulation
