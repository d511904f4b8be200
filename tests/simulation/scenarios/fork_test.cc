// Forks and pins under named faults. The random campaigns fork too.

#include <gtest/gtest.h>

#include "simulation/cluster.h"
#include "store/run_directory.h"
#include "store/store_reader.h"
#include "support/minimal_run.h"

namespace farpipe::simulation {
namespace {

class ForkTest : public testing::Test {
 protected:
  // Two stages of two workers, each stage in its own site.
  Cluster& StartCluster(Step step, int keep_last = 2) {
    Scenario scenario{.config = {.definition = *oracle_.definition,
                                 .runtime = {.keep_last = keep_last,
                                             .snapshot_every = 20,
                                             .keep_snapshots = 1,
                                             .replay_delay_ms = 1000,
                                             .rebalance_delay_ms = 0}}};
    for (const char* name :
         {"forward", "backward", "weight_gradient", "validation", "sum", "update", "load"}) {
      scenario.costs.job_durations[name] = 100ms;
    }
    scenario.config.cluster = {
        {{"a", 0, "east"}, {"b", 0, "east"}, {"c", 1, "west"}, {"d", 1, "west"}},
        {{{"east", "west"}, 100, 40}}};
    cluster_.emplace(std::move(scenario), oracle_, 1).StartAllWorkers();
    cluster_->RunUntilCommit(step);
    return *cluster_;
  }

  void ForkRun(Step step) {
    cluster_->CreateFork(cluster_->GetRunCount() - 1, step,
                         {"optimizer.learning_rate=0.001", "training.microbatches=3"});
    cluster_->AnnounceFork(*cluster_->ListMachines().front());
  }

  void ReplaceMachine(const WorkerName& name, const std::string& site) {
    Machine& machine = cluster_->GetMachine(name);
    cluster_->RetireMachine(machine, false);
    cluster_->StartWorker(cluster_->AddMachine({name + "+", machine.worker.stage, site}));
  }

  bool IsMirrored(Step step) {
    std::set<std::pair<Stage, std::string>> copies;
    for (Machine* machine : cluster_->ListMachines()) {
      for (const auto& [info, epoch] :
           StoreReader(machine->disk, kStateDirectory).ListCheckpoints()) {
        const CommitRecord& commit = cluster_->oracle().GetCommit(step);
        if (info.digest == commit.state_digests[info.stage.value()]) {
          copies.emplace(info.stage, machine->worker.site);
        }
      }
    }
    return copies.size() == 4;
  }

  std::set<Step> ListAbandonedSteps(const WorkerName& name) {
    std::set<Step> steps;
    const StoreReader reader(cluster_->GetMachine(name).disk, kStateDirectory);
    for (const CheckpointFile& file : reader.ListAllCheckpointFiles()) {
      if (!IsInLine(reader.GetLayout()->history, file.run_index, file.step))
        steps.insert(file.step);
    }
    return steps;
  }

  // Returns whether the workers have replayed an earlier run on the way.
  bool RunUntilCommit(Step step) {
    bool has_replayed = false;
    const auto is_replaying = [](const Machine& machine) { return !!machine.replay.run_index; };
    EXPECT_TRUE(cluster_->RunUntil(
        [&] {
          has_replayed |= !cluster_->ListMachines(is_replaying).empty();
          return cluster_->checker().GetCommitStep() >= step;
        },
        600s));
    return has_replayed;
  }

  const Oracle oracle_ = ComputeOracle(
      CreateMinimalRun(2, "scalar", {"training.steps=120", "training.microbatches=2"}));
  std::optional<Cluster> cluster_;
};

TEST_F(ForkTest, KeepsSnapshotsPinsAndOriginsWhileEveryMachineIsReplaced) {
  Cluster& cluster = StartCluster(Step(23));
  cluster.PinStep(cluster.GetMachine("d"), Step(23));
  cluster.RunUntilCommit(Step(27));
  ForkRun(Step(27));
  cluster.RunUntilCommit(Step(33));
  ForkRun(Step(33));
  const auto is_history_mirrored = [&] {
    return IsMirrored(Step(20)) && IsMirrored(Step(23)) && IsMirrored(Step(27)) &&
           IsMirrored(Step(33));
  };
  for (const char* name : {"a", "c", "d", "b"}) {
    cluster.RunFor(10s);
    ASSERT_TRUE(is_history_mirrored()) << "before the replacement of " << name;
    ReplaceMachine(name, cluster.GetMachine(name).worker.site);
  }
  EXPECT_FALSE(RunUntilCommit(Step(120)));
  EXPECT_TRUE(is_history_mirrored());
}

TEST_F(ForkTest, FinishesOnlyOnceEveryPinIsMirrored) {
  Cluster& cluster = StartCluster(Step(119), /*keep_last=*/100);
  for (Step step(50); step < Step(119); ++step) cluster.PinStep(cluster.GetMachine("b"), step);
  Node& node = cluster.GetMachine("a").process->GetNode();
  node.GetStatus();
  cluster.RunFor(2s);
  EXPECT_FALSE(node.GetStatus().stages.at(1).unmirrored_steps.empty());
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.GetMachine("a").outcome.has_value(); }, 600s));
  for (Step step(50); step < Step(119); ++step) EXPECT_TRUE(IsMirrored(step)) << step.value();
}

TEST_F(ForkTest, DeletesAbandonedStepsAtTheFirstMirroredSnapshot) {
  Cluster& cluster = StartCluster(Step(30), /*keep_last=*/6);
  cluster.KillWorker(cluster.GetMachine("d"));
  cluster.PinStep(cluster.GetMachine("a"), Step(28));
  cluster.RunFor(1s);
  ForkRun(Step(20));
  RunUntilCommit(Step(39));
  EXPECT_GT(ListAbandonedSteps("a").size(), 1);
  RunUntilCommit(Step(60));
  for (const char* name : {"a", "b", "c"}) {
    EXPECT_EQ(ListAbandonedSteps(name), std::set{Step(28)}) << name;
  }
  // This worker has missed both the pin and the rollback.
  cluster.StartWorker(cluster.GetMachine("d"));
  RunUntilCommit(Step(100));
  EXPECT_EQ(ListAbandonedSteps("d"), std::set{Step(28)});
  EXPECT_TRUE(IsMirrored(Step(20)));
}

TEST_F(ForkTest, ReportsAPinWithoutACheckpoint) {
  Cluster& cluster = StartCluster(Step(10));
  cluster.PinStep(cluster.GetMachine("d"), Step(3));
  Node& node = cluster.GetMachine("a").process->GetNode();
  node.GetStatus();
  cluster.RunFor(2s);
  EXPECT_EQ(node.GetStatus().stages.at(0).lost_pins, std::vector{Step(3)});
}

TEST_F(ForkTest, ReplaysFromTheMirroredOriginAfterTheLossOfASite) {
  StartCluster(Step(5));
  ForkRun(Step(5));
  RunUntilCommit(Step(10));
  ASSERT_TRUE(IsMirrored(Step(5)));
  for (const char* name : {"c", "d"}) ReplaceMachine(name, "east");
  EXPECT_FALSE(RunUntilCommit(Step(15)));
}

TEST_F(ForkTest, ReplaysEveryEarlierRunAfterTheLossOfAllCopies) {
  Cluster& cluster = StartCluster(Step(4));
  for (const Step step : {Step(4), Step(8)}) {
    ForkRun(step);
    RunUntilCommit(step + 4);
  }
  for (const char* name : {"b", "c", "d"}) cluster.ReplaceDisk(cluster.GetMachine(name), {});
  Machine& survivor = cluster.GetMachine("a");
  FakeFileSystem::Image image = survivor.disk.GetImage();
  std::erase_if(image, [](const auto& file) { return file.first.ends_with(".checkpoint"); });
  cluster.ReplaceDisk(survivor, image);
  cluster.StartAllWorkers();
  EXPECT_TRUE(RunUntilCommit(Step(15)));
}

TEST_F(ForkTest, ALogThatWasDamagedBeforeAForkIsRepairedAfterIt) {
  Cluster& cluster = StartCluster(Step(10));
  Machine& machine = cluster.GetMachine("b");
  FakeFileSystem::Image image = machine.disk.GetImage();
  image.at(StoreReader(machine.disk, kStateDirectory).GetCommitDirectory() / "000000000001.log")
      .at(200) ^= 1;
  std::erase_if(image, [](const auto& file) { return file.first.ends_with(".copy"); });
  // The fork's log is the first thing that the worker builds from the damaged one.
  cluster.ReplaceDisk(machine, image);
  cluster.StartWorker(machine);
  ForkRun(Step(10));
  cluster.AnnounceFork(machine);
  RunUntilCommit(Step(14));
  EXPECT_GE(cluster.checker().GetLogEnd(machine), Step(12));
}

TEST_F(ForkTest, AForkStartsAlthoughBothRecordsOfAnEarlierForkAreDamaged) {
  Cluster& cluster = StartCluster(Step(4));
  ForkRun(Step(4));
  RunUntilCommit(Step(10));
  Machine& machine = cluster.GetMachine("b");
  ForkRun(Step(10));
  cluster.AnnounceFork(machine);
  const StoreReader reader(machine.disk, kStateDirectory);
  const StoreReader first_fork = reader.SelectRun(1);
  for (const char* name : {kRecordName, kRecordBackupName}) {
    machine.disk.SetFileContent(first_fork.FindRunFile(name), {'{'});
  }
  RunUntilCommit(Step(15));
  EXPECT_GE(cluster.checker().GetLogEnd(machine), Step(13));
  EXPECT_EQ(reader.GetRunIndex(), 2);
  EXPECT_TRUE(machine.disk.ListDirectory("/state/lost").empty());
}

TEST_F(ForkTest, AWorkerWithAFailedDiskFollowsAFork) {
  Cluster& cluster = StartCluster(Step(4));
  cluster.RetireMachine(cluster.GetMachine("d"), true);
  cluster.RunUntilCommit(Step(8));
  cluster.SetDiskFault(cluster.GetMachine("c"), DiskFault::kFailing);
  ForkRun(Step(8));
  EXPECT_FALSE(RunUntilCommit(Step(12)));
}

}  // namespace
}  // namespace farpipe::simulation
