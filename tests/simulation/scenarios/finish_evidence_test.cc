// A worker ends with status 0 only on present evidence that any one site may be released.

#include <gmock/gmock.h>

#include "simulation/fenmark_scenario.h"
#include "store/store_reader.h"

namespace farpipe::simulation {
namespace {

using testing::HasSubstr;

// Worker "b1x" is in site b and hosts stage 1. The parameter is the seed.
class FinishEvidenceTest : public testing::TestWithParam<uint64_t> {
 protected:
  static constexpr int kStepCount = 7;
  static constexpr int kSnapshotStep = 5;

  static WorkerConfig ParseWorker(const WorkerName& name) {
    return {name, name[1] - '0', name.substr(0, 1)};
  }

  Cluster& StartCluster(int stage_count, const std::vector<WorkerName>& names) {
    oracle_ = ComputeFenmarkOracle(kStepCount, 2, stage_count);
    Scenario scenario = CreateFenmarkScenario(*oracle_);
    // A state takes longer to cross a link than a finished worker lingers.
    scenario.config.cluster = {{},
                               {{{"a", "b"}, 50, 40}, {{"a", "c"}, 50, 40}, {{"b", "c"}, 50, 40}}};
    std::ranges::transform(names, std::back_inserter(scenario.config.cluster.workers), ParseWorker);
    scenario.config.runtime.snapshot_every = kSnapshotStep;
    scenario.config.runtime.rebalance_delay_ms = 0;
    scenario.join_address_count = SIZE_MAX;
    cluster_.emplace(std::move(scenario), *oracle_, GetParam()).StartAllWorkers();
    return *cluster_;
  }

  MachineList ListSiteMachines(const std::string& site) {
    return cluster_->ListMachines(
        [&](const Machine& machine) { return machine.worker.site == site; });
  }

  // Returns a description of a retained step that the loss of one site would lose, or "".
  std::string DescribeLoss() {
    for (const std::string lost_site : {"a", "b", "c"}) {
      std::map<Step, std::set<Stage>> stages;
      for (Machine* machine : cluster_->ListMachines()) {
        if (machine->worker.site == lost_site) continue;
        for (const auto& path : StoreReader(machine->disk, kStateDirectory).ListCheckpointPaths()) {
          try {
            const CheckpointHeader header = ReadCheckpointHeader(machine->disk, path);
            VerifyCheckpointFile(machine->disk, path, header);
            stages[header.entry.info.step].insert(header.entry.info.stage);
          } catch (const DamageError&) {
            continue;  // It is no copy.
          }
        }
      }
      for (const int step : {kSnapshotStep, kStepCount}) {
        if (std::ssize(stages[Step(step)]) < oracle_->definition->GetStageCount()) {
          return fmt::format("step {} is lost with site {}", step, lost_site);
        }
      }
    }
    return "";
  }

  // Checks the disks at each exit with status 0. Returns whether all of `machines` have exited.
  bool RunUntilExit(const MachineList& machines, Duration timeout = 1200s) {
    const auto is_running = [](const Machine& machine) {
      return machine.process && !machine.outcome;
    };
    MachineList running = cluster_->ListMachines(is_running);
    return cluster_->RunUntil(
        [&] {
          std::erase_if(running, [&](const Machine* machine) {
            if (machine->outcome && !machine->outcome->is_unmirrored) {
              EXPECT_EQ(DescribeLoss(), "") << machine->worker.name << " exits with status 0";
            }
            return !is_running(*machine);
          });
          return std::ranges::none_of(machines,
                                      [](Machine* machine) { return !!machine->process; });
        },
        timeout);
  }

  void ExpectStatusZero(const MachineList& machines) {
    ASSERT_TRUE(RunUntilExit(machines));
    for (const Machine* machine : machines) {
      EXPECT_FALSE(machine->outcome.value().is_unmirrored)
          << machine->worker.name << ": " << machine->outcome->message;
    }
  }

  void RunUntilFinishedPhase(Machine& machine) {
    ASSERT_TRUE(cluster_->RunUntil(
        [&] { return machine.process->GetNode().GetStatus(false).phase == "finished"; }, 1200s));
  }

  void WipeSite(const std::string& site) {
    for (Machine* machine : ListSiteMachines(site)) cluster_->ReplaceDisk(*machine, {});
  }

  // Flips a bit of the machine's checkpoints of `step`, or deletes them.
  void DamageStep(Machine& machine, int step, bool deletes) {
    FakeFileSystem::Image image = machine.disk.GetImage();
    const auto is_selected = [&](const auto& file) {
      return file.first.find(fmt::format("/checkpoints/step{:09}-", step)) != std::string::npos;
    };
    for (auto& file : image) {
      if (is_selected(file)) file.second.back() ^= 1;
    }
    if (deletes) std::erase_if(image, is_selected);
    cluster_->ReplaceDisk(machine, image);
  }

  std::optional<Oracle> oracle_;
  std::optional<Cluster> cluster_;
};

TEST_P(FinishEvidenceTest, LoneRestartDoesNotVouchForAnotherSite) {
  Cluster& cluster = StartCluster(2, {"a0", "b1"});
  ExpectStatusZero(cluster.ListMachines());
  WipeSite("b");
  Machine& machine = cluster.GetMachine("a0");
  cluster.StartWorker(machine);
  ASSERT_TRUE(RunUntilExit({&machine}, 30s));
  EXPECT_TRUE(machine.outcome.value().is_unmirrored);
  EXPECT_THAT(machine.outcome->message, HasSubstr("stage 1 has no reachable replica"));
  cluster.StartAllWorkers();
  ExpectStatusZero(cluster.ListMachines());
}

TEST_P(FinishEvidenceTest, SuspendedWorkerDoesNotVouchForAnEmptiedSite) {
  Cluster& cluster = StartCluster(2, {"a0", "a0x", "a1", "b1"});
  Machine& suspended = cluster.GetMachine("a0x");
  RunUntilFinishedPhase(suspended);
  cluster.SetPaused(suspended, true);
  MachineList others = cluster.ListMachines();
  std::erase(others, &suspended);
  ExpectStatusZero(others);
  WipeSite("b");
  cluster.RunFor(60s);
  cluster.StartAllWorkers();
  cluster.SetPaused(suspended, false);
  ExpectStatusZero(cluster.ListMachines());
}

TEST_P(FinishEvidenceTest, LingeringWorkersDoNotVouchForAnEmptiedSite) {
  Cluster& cluster = StartCluster(2, {"a0", "a1", "b1"});
  ExpectStatusZero(cluster.ListMachines());
  WipeSite("b");
  cluster.StartAllWorkers();
  RunUntilFinishedPhase(cluster.GetMachine("b1"));
  WipeSite("b");
  cluster.StartAllWorkers();
  ExpectStatusZero(cluster.ListMachines());
}

TEST_P(FinishEvidenceTest, PartialStartDoesNotKeepTheNextOneFromMirroring) {
  Cluster& cluster = StartCluster(3, {"a0", "b1", "c2"});
  ExpectStatusZero(cluster.ListMachines());
  WipeSite("c");
  ASSERT_NE(DescribeLoss(), "");
  for (const char* name : {"a0", "c2"}) cluster.StartWorker(cluster.GetMachine(name));
  RunUntilExit(cluster.ListMachines(), 60s);
  cluster.KillWorker(cluster.GetMachine("c2"));
  cluster.StartAllWorkers();
  ExpectStatusZero(cluster.ListMachines());
}

TEST_P(FinishEvidenceTest, RestartRestoresADamagedSnapshot) {
  Cluster& cluster = StartCluster(2, {"a0", "b1"});
  ExpectStatusZero(cluster.ListMachines());
  for (const bool deletes : {false, true}) {
    DamageStep(cluster.GetMachine("b1"), kSnapshotStep, deletes);
    ASSERT_NE(DescribeLoss(), "");
    cluster.StartAllWorkers();
    ExpectStatusZero(cluster.ListMachines());
  }
}

// The workers that remain have the final step in two sites, but only stage 0 of the snapshot.
TEST_P(FinishEvidenceTest, WorkersThatExitLastKeepTheResultOfTheCheck) {
  Cluster& cluster = StartCluster(2, {"a0", "a1", "a1x", "b0", "b1", "b1x"});
  ExpectStatusZero(cluster.ListMachines());
  MachineList remaining = {&cluster.AddMachine(ParseWorker("a0x"))};
  for (const char* name : {"a0", "b0"}) remaining.push_back(&cluster.GetMachine(name));
  for (const char* name : {"a1x", "b1x"}) {
    remaining.push_back(&cluster.GetMachine(name));
    DamageStep(*remaining.back(), kSnapshotStep, /*deletes=*/true);
  }
  cluster.StartAllWorkers();
  for (Machine* machine : remaining) RunUntilFinishedPhase(*machine);
  cluster.RunFor(2s);
  for (const char* name : {"a1", "b1"}) cluster.KillWorker(cluster.GetMachine(name));
  ExpectStatusZero(remaining);
}

// Each round replaces a site or damages a step, and then starts some workers, at random times.
TEST_P(FinishEvidenceTest, NoSequenceOfRestartsEndsWithStatusZeroAndAnOnlyCopy) {
  Cluster& cluster = StartCluster(2, {"a0", "a1", "b0", "b1", "c1"});
  SeededRandom random({GetParam()});
  const MachineList machines = cluster.ListMachines();
  ExpectStatusZero(machines);
  for (int round = 0; round < 4 && !HasFailure(); ++round) {
    Machine& victim = *random.DrawElement(machines);
    if (random.DrawBool(0.5)) {
      WipeSite(victim.worker.site);
    } else {
      DamageStep(victim, random.DrawBool(0.5) ? kSnapshotStep : kStepCount, random.DrawBool(0.5));
    }
    for (int count = 0; count < 8; ++count) {
      cluster.StartWorker(*random.DrawElement(machines));
      RunUntilExit(machines, cluster.world().DrawDuration(0s, 8s));
    }
    for (Machine* machine : machines) cluster.KillWorker(*machine);
    cluster.StartAllWorkers();
    ExpectStatusZero(machines);
  }
}

INSTANTIATE_TEST_SUITE_P(Seeds, FinishEvidenceTest, testing::Range<uint64_t>(1, 5));

}  // namespace
}  // namespace farpipe::simulation
