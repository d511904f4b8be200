// The end of a run and the status say that a site or a machine can go only while it can.

#include <gmock/gmock.h>

#include "simulation/fenmark_scenario.h"
#include "store/retention_policy.h"
#include "store/store_reader.h"

namespace farpipe::simulation {
namespace {

using testing::Contains;
using testing::HasSubstr;

// Worker "b1x" is in site b and hosts stage 1.
class MirrorTest : public testing::Test {
 protected:
  static WorkerConfig ParseWorker(const WorkerName& name) {
    return {name, name[1] - '0', name.substr(0, 1)};
  }

  Scenario CreateScenario(int step_count, int stage_count, const std::vector<WorkerName>& names) {
    oracle_ = ComputeFenmarkOracle(step_count, 2, stage_count);
    Scenario scenario = CreateFenmarkScenario(*oracle_);
    scenario.config.cluster = {
        {}, {{{"a", "b"}, 200, 40}, {{"a", "c"}, 200, 40}, {{"b", "c"}, 200, 40}}};
    std::ranges::transform(names, std::back_inserter(scenario.config.cluster.workers), ParseWorker);
    scenario.config.runtime.snapshot_every = 5;
    scenario.config.runtime.rebalance_delay_ms = 0;
    scenario.join_address_count = SIZE_MAX;
    return scenario;
  }

  Cluster& StartCluster(Scenario scenario, uint64_t seed = 1) {
    cluster_.emplace(std::move(scenario), *oracle_, seed).StartAllWorkers();
    return *cluster_;
  }

  MachineList ListSiteMachines(const std::string& site) {
    return cluster_->ListMachines(
        [&](const Machine& machine) { return machine.worker.site == site; });
  }

  // The steps of which `machines` together have every stage and, after `log_end`, the commit.
  std::set<Step> ListCompleteSteps(const MachineList& machines, Step log_end = Step(0)) const {
    std::map<Step, std::set<Stage>> stages;
    for (Machine* machine : machines) {
      const StoreReader reader(machine->disk, kStateDirectory);
      for (const auto& [info, epoch] : reader.ListCheckpoints())
        stages[info.step].insert(info.stage);
      if (const auto commit = reader.ReadLastCommit()) log_end = std::max(log_end, commit->step);
    }
    std::set<Step> steps;
    for (const auto& [step, held] : stages) {
      if (step <= log_end && std::ssize(held) == oracle_->definition->GetStageCount())
        steps.insert(step);
    }
    return steps;
  }

  bool RunUntilExit(const MachineList& machines, Duration timeout = 600s) {
    return cluster_->RunUntil(
        [&] {
          return std::ranges::none_of(machines,
                                      [](Machine* machine) { return !!machine->process; });
        },
        timeout);
  }

  std::optional<Oracle> oracle_;
  std::optional<Cluster> cluster_;
};

TEST_F(MirrorTest, TwoOfThreeSitesGetEveryStageOfTheFinalStep) {
  Cluster& cluster = StartCluster(CreateScenario(3, 3, {"a0", "b1", "c2"}));
  ASSERT_TRUE(RunUntilExit(cluster.ListMachines()));
  for (const char* site : {"a", "b"})
    EXPECT_THAT(ListCompleteSteps(ListSiteMachines(site)), Contains(Step(3)));
  EXPECT_THAT(cluster.GetMachine("c2").outcome->message, HasSubstr("sites a, b."));
  EXPECT_FALSE(cluster.GetMachine("c2").outcome->is_unmirrored);
}

TEST_F(MirrorTest, AShortOutageOrARestartAtTheEndDelaysTheExit) {
  for (const bool restarts : {false, true}) {
    Cluster& cluster = StartCluster(CreateScenario(4, 2, {"a0", "a1", "b1"}));
    cluster.RunUntilCommit(Step(4));
    restarts ? cluster.KillWorker(cluster.GetMachine("b1")) : cluster.IsolateSite("b");
    cluster.RunFor(cluster.world().GetPeerTimeout() + 3s);
    cluster.HealNetwork();
    cluster.StartWorker(cluster.GetMachine("b1"));
    ASSERT_TRUE(RunUntilExit(ListSiteMachines("a")));
    EXPECT_THAT(ListCompleteSteps(ListSiteMachines("b")), Contains(Step(4))) << restarts;
  }
}

// Both holders of stage 0's snapshots are down when a site returns for its copies.
TEST_F(MirrorTest, TheEndWaitsForHoldersThatRestart) {
  Scenario scenario = CreateScenario(12, 2, {"a0", "a0x", "a1", "b0"});
  scenario.config.runtime.snapshot_every = 2;
  scenario.config.runtime.keep_snapshots = 6;
  Cluster& cluster = StartCluster(std::move(scenario));
  cluster.RunUntilCommit(Step(1));
  cluster.IsolateSite("b");
  cluster.RunUntilCommit(Step(12));
  cluster.HealNetwork();
  Machine& target = cluster.GetMachine("b0");
  ASSERT_TRUE(cluster.RunUntil(
      [&] { return ListCompleteSteps(ListSiteMachines("b"), Step(12)).contains(Step(12)); }, 60s));
  ASSERT_FALSE(ListCompleteSteps(ListSiteMachines("b")).contains(Step(4)));
  for (const char* name : {"a0", "a0x"}) cluster.KillWorker(cluster.GetMachine(name));
  cluster.RunFor(12s);
  ASSERT_FALSE(target.outcome);
  cluster.StartAllWorkers();
  ASSERT_TRUE(RunUntilExit(cluster.ListMachines()));
  EXPECT_FALSE(target.outcome.value().is_unmirrored) << target.outcome->message;
  EXPECT_THAT(ListCompleteSteps(ListSiteMachines("b")), Contains(Step(4)));
}

TEST_F(MirrorTest, BothSidesSayWhyASiteThatIsAwayLacksTheFinalStep) {
  Cluster& cluster = StartCluster(CreateScenario(4, 2, {"a0", "a1", "b1"}));
  std::string warnings;
  cluster.SetEventListener([&](const Machine& machine, const Event& event) {
    if (machine.worker.name == "b1" && event.kind == EventKind::kWarning) warnings += event.detail;
  });
  cluster.RunUntilCommit(Step(2));
  cluster.IsolateSite("b");
  ASSERT_TRUE(RunUntilExit(ListSiteMachines("a")));
  EXPECT_THAT(cluster.GetMachine("a0").outcome->message,
              HasSubstr("only in site a, because site b is away"));
  EXPECT_TRUE(cluster.GetMachine("a0").outcome->is_unmirrored);
  EXPECT_FALSE(RunUntilExit(ListSiteMachines("b"), 60s));
  EXPECT_THAT(warnings, HasSubstr("cannot tell the end of the run from an outage"));
}

TEST_F(MirrorTest, TheLossOfASiteIsRememberedAcrossReplacementsAndRestarts) {
  Cluster& cluster = StartCluster(CreateScenario(40, 1, {"a0", "b0"}));
  cluster.RunUntilCommit(Step(2));
  cluster.RetireMachine(cluster.GetMachine("b0"), true);
  Machine& replacement = cluster.AddMachine(ParseWorker("a0x"));
  cluster.StartWorker(replacement);
  cluster.RunUntilCommit(Step(30));
  cluster.RetireMachine(cluster.GetMachine("a0"), true);
  for (int start_count = 0; start_count < 2; ++start_count) {
    cluster.CutPower(replacement);
    cluster.StartWorker(replacement);
    ASSERT_TRUE(RunUntilExit({&replacement}));
    EXPECT_TRUE(replacement.outcome.value().is_unmirrored);
    EXPECT_THAT(replacement.outcome->message, HasSubstr("site b is away"));
    EXPECT_THAT(replacement.outcome->message, HasSubstr("30, 35 may be in one site too"));
  }
}

TEST_F(MirrorTest, ARunThatHasOnlyEverHadOneSiteIsNotUnmirrored) {
  Cluster& cluster = StartCluster(CreateScenario(3, 2, {"a0", "a1"}));
  ASSERT_TRUE(RunUntilExit(cluster.ListMachines()));
  EXPECT_FALSE(cluster.GetMachine("a0").outcome->is_unmirrored);
}

TEST_F(MirrorTest, TheLastLineNamesADiskThatFailsAfterItsCopyIsConfirmed) {
  Cluster& cluster = StartCluster(CreateScenario(3, 2, {"a0", "a1", "b1"}));
  const auto is_finished = [](const Machine& machine) {
    return machine.process && machine.process->GetNode().GetStatus().phase == "finished";
  };
  ASSERT_TRUE(cluster.RunUntil([&] { return !cluster.ListMachines(is_finished).empty(); }, 600s));
  cluster.SetDiskFault(cluster.GetMachine("b1"), DiskFault::kFailing);
  ASSERT_TRUE(RunUntilExit(cluster.ListMachines()));
  for (const Machine* machine : cluster.ListMachines()) {
    EXPECT_THAT(machine->outcome.value().message, HasSubstr("worker b1 has reported a disk error"));
    EXPECT_TRUE(machine->outcome->is_unmirrored);
  }
}

TEST_F(MirrorTest, AMarkerDoesNotCountForASiteThatWasEmptied) {
  Cluster& cluster = StartCluster(CreateScenario(3, 2, {"a0", "a1", "b0"}));
  ASSERT_TRUE(RunUntilExit(cluster.ListMachines()));
  cluster.ReplaceDisk(cluster.GetMachine("b0"), {});
  for (const char* name : {"a0", "b0"}) cluster.StartWorker(cluster.GetMachine(name));
  EXPECT_FALSE(RunUntilExit(ListSiteMachines("b"), 30s));
  cluster.StartAllWorkers();
  ASSERT_TRUE(RunUntilExit(cluster.ListMachines()));
  EXPECT_THAT(ListCompleteSteps(ListSiteMachines("b")), Contains(Step(3)));
}

TEST_F(MirrorTest, AMarkerDoesNotCountForUnverifiedFilesOfAnotherSite) {
  Cluster& cluster = StartCluster(CreateScenario(3, 2, {"a0", "a1", "b0"}));
  ASSERT_TRUE(RunUntilExit(cluster.ListMachines()));
  Machine& machine = cluster.GetMachine("b0");
  FakeFileSystem::Image image = machine.disk.GetImage();
  std::erase_if(image, [](const auto& file) { return file.first.ends_with("/finished"); });
  for (auto& [path, content] : image) {
    if (path.find("step000000003-stage1") != std::string::npos) content.back() ^= 1;
  }
  cluster.ReplaceDisk(machine, image);
  for (const char* name : {"a0", "b0"}) {
    cluster.GetMachine(name).disk_delay = 1s;
    cluster.StartWorker(cluster.GetMachine(name));
  }
  EXPECT_FALSE(cluster.RunUntil(
      [&] {
        return !machine.process || machine.process->GetNode().GetStatus().phase == "finished";
      },
      60s));
}

TEST_F(MirrorTest, ASiteThatReturnsKeepsACompleteStep) {
  for (const bool restarts : {false, true}) {
    Scenario scenario = CreateScenario(200, 2, {"a0", "a1", "b1"});
    scenario.config.runtime.history_mib = 0;
    Cluster& cluster = StartCluster(std::move(scenario));
    const MachineList site = ListSiteMachines("b");
    cluster.RunUntilCommit(Step(19));
    ASSERT_FALSE(ListCompleteSteps(site).empty());
    restarts ? cluster.KillWorker(*site.front()) : cluster.IsolateSite("b");
    cluster.RunUntilCommit(Step(60));
    cluster.HealNetwork();
    cluster.StartAllWorkers();
    std::set<Step> steps;
    for (int count = 0; count < 1000 && (steps.empty() || *steps.rbegin() < Step(60)); ++count) {
      cluster.RunFor(100ms);
      steps = ListCompleteSteps(site);
      ASSERT_FALSE(steps.empty()) << restarts;
    }
    EXPECT_GE(*steps.rbegin(), Step(60));
  }
}

TEST_F(MirrorTest, ACopyAvoidsAWorkerWithASlowNetwork) {
  Cluster& cluster = StartCluster(CreateScenario(100, 2, {"a0", "a0x", "a0y", "a1"}));
  cluster.RunUntilCommit(Step(4));
  for (Machine* machine : cluster.ListMachines()) {
    if (machine->worker.stage == 0 && !ListCompleteSteps({machine}).empty()) {
      cluster.network().LimitMachineRate(machine->worker.name, 1);
      break;
    }
  }
  // One copy to that worker takes minutes.
  cluster.RunUntilCommit(Step(20), 120s);
}

// A copy takes about 5 s, and the worker runs for 1.5 s at a time.
TEST_F(MirrorTest, ACopyAvoidsAWorkerThatKeepsRestarting) {
  Scenario scenario = CreateScenario(100, 2, {"a0", "a0x", "b1", "b1x"});
  scenario.costs.site_mbit_per_second = 100;
  Cluster& cluster = StartCluster(std::move(scenario));
  Machine& machine = cluster.GetMachine("b1x");
  cluster.RunUntilCommit(Step(2));
  cluster.KillWorker(machine);
  cluster.RunUntilCommit(Step(8));
  for (int count = 0; count < 60; ++count) {
    cluster.StartWorker(machine);
    cluster.RunFor(1500ms);
    cluster.KillWorker(machine);
    cluster.RunFor(50ms);
  }
  EXPECT_GE(cluster.checker().GetCommitStep(), Step(14));
}

TEST_F(MirrorTest, ASmallSiteTakesTheFinalStepOfEveryStageButNotEverySnapshot) {
  Scenario scenario = CreateScenario(7, 4, {"a0", "a1", "a2", "a3", "b1"});
  scenario.max_stored_stage_count = 3;
  Cluster& cluster = StartCluster(std::move(scenario));
  ASSERT_TRUE(RunUntilExit(cluster.ListMachines()));
  EXPECT_EQ(ListCompleteSteps(ListSiteMachines("b")), std::set{Step(7)});
  for (const Machine* machine : cluster.ListMachines()) {
    EXPECT_THAT(machine->outcome.value().message, HasSubstr("Step 5 is not mirrored"));
    EXPECT_TRUE(machine->outcome->is_unmirrored);
  }
}

TEST_F(MirrorTest, AnAuditDoesNotWaitForAReplicaThatKeepsRestarting) {
  Scenario scenario = CreateScenario(100, 2, {"a0", "a0x", "b1", "b1x"});
  scenario.costs.site_mbit_per_second = 100;
  Cluster& cluster = StartCluster(std::move(scenario));
  cluster.RunUntilCommit(Step(2));
  for (int count = 0; count < 60; ++count) {
    cluster.KillWorker(cluster.GetMachine("b1x"));
    cluster.StartWorker(cluster.GetMachine("b1x"));
    cluster.RunFor(1500ms);
  }
  EXPECT_GE(cluster.checker().GetCommitStep(), Step(8));
}

// No other machine has the memory to audit stage 1.
TEST_F(MirrorTest, AnAuditWaitsForAnIrreplaceableReplicaThatKeepsRestarting) {
  Scenario scenario = CreateScenario(100, 2, {"a0", "a0x", "b1", "b1x"});
  scenario.costs.site_mbit_per_second = 100;
  scenario.max_stage_counts = {{"a0", 1}, {"a0x", 1}};
  Cluster& cluster = StartCluster(std::move(scenario));
  cluster.RunUntilCommit(Step(2));
  for (int count = 0; count < 60; ++count) {
    cluster.KillWorker(cluster.GetMachine("b1x"));
    cluster.StartWorker(cluster.GetMachine("b1x"));
    cluster.RunFor(1500ms);
  }
  EXPECT_LT(cluster.checker().GetCommitStep(), Step(8));
}

// The parameter is the seed of the layout and the faults.
class RandomMirrorTest : public MirrorTest, public testing::WithParamInterface<int> {
 protected:
  static constexpr int kStepCount = 43;

  RandomMirrorTest() {
    const int stage_count = DrawIndex(2) + 2;
    const int site_count = DrawIndex(2) + 2;
    std::vector<WorkerName> names(stage_count + 1 + DrawIndex(3));
    for (int index = 0; index < std::ssize(names); ++index) {
      names[index] =
          fmt::format("{:c}{}-{}", 'a' + (index < site_count ? index : DrawIndex(site_count)),
                      index % stage_count, index);
    }
    Scenario scenario = CreateScenario(kStepCount, stage_count, names);
    scenario.config.runtime.commit_every = 1 + 2 * DrawIndex(2);
    scenario.config.runtime.rebalance_delay_ms = DrawIndex(2) == 0 ? 0 : 5000;
    scenario.costs.payload_scale = DrawIndex(2) == 0 ? 100 : 2000;
    policy_ = CreateRetentionPolicy(scenario.config.runtime, *oracle_->definition, {});
    StartCluster(std::move(scenario), GetParam());
  }

  int DrawIndex(size_t count) { return static_cast<int>(random_.DrawBits() % count); }

  void InjectFault(Machine& machine) {
    switch (DrawIndex(9)) {
      case 0:
        return cluster_->KillWorker(machine);
      case 1:
        return cluster_->CutPower(machine);
      case 2:
        return cluster_->SetDiskFault(machine, DiskFault::kFull);
      case 3:
        return cluster_->SetDiskFault(machine, DiskFault::kFailing);
      case 4:
        machine.disk_delay = 500ms;
        return;
      case 5:
        isolated_sites_.insert(machine.worker.site);
        return cluster_->IsolateSite(machine.worker.site);
      case 6:
        return PinSnapshot(machine);
      default:
        return RepairFaults();
    }
  }

  void PinSnapshot(Machine& machine) {
    if (!machine.process) return;
    const auto commit = machine.process->GetNode().GetStatus().last_commit;
    if (commit && commit->step >= Step(5))
      cluster_->PinStep(machine, Step(commit->step.value() / 5 * 5));
  }

  void RepairFaults() {
    isolated_sites_.clear();
    cluster_->HealNetwork();
    for (Machine* machine : cluster_->ListMachines()) {
      cluster_->SetDiskFault(*machine, DiskFault::kNone);
      machine->disk_delay = 0ms;
    }
    cluster_->StartAllWorkers();
  }

  // Whether `reporter` cannot get a file from `holder` now. A full disk is readable.
  bool IsUnavailable(const Machine& holder, const Machine& reporter) const {
    const bool is_disconnected = holder.worker.site != reporter.worker.site &&
                                 (isolated_sites_.contains(holder.worker.site) ||
                                  isolated_sites_.contains(reporter.worker.site));
    return (!holder.process && !holder.outcome) || holder.disk_fault == DiskFault::kFailing ||
           is_disconnected;
  }

  // Whether `step` precedes the final step, the last line of `reporter` names it as not mirrored,
  // `others` lack a stage of it, and every holder of every such stage is unavailable.
  bool IsExempt(Step step, const MachineList& others, const Machine& reporter) {
    if (step == Step(kStepCount) || !reporter.outcome || !reporter.outcome->is_unmirrored ||
        !testing::Value(reporter.outcome->message,
                        testing::ContainsRegex(fmt::format(" {}[, ].*not mirrored", step)))) {
      return false;
    }
    std::set<Stage> remaining_stages;
    std::set<Stage> available_stages;
    for (Machine* machine : cluster_->ListMachines()) {
      for (const auto& [info, epoch] :
           StoreReader(machine->disk, kStateDirectory).ListCheckpoints()) {
        if (info.step != step) continue;
        if (std::ranges::count(others, machine) > 0) remaining_stages.insert(info.stage);
        if (!IsUnavailable(*machine, reporter)) available_stages.insert(info.stage);
      }
    }
    return std::ssize(remaining_stages) < oracle_->definition->GetStageCount() &&
           std::ranges::includes(remaining_stages, available_stages);
  }

  // Checks that the other machines hold what the run retains at the commit of `commit_step`,
  // except for the steps for which IsExempt holds.
  void CheckRemoval(const MachineList& removed, Step commit_step, const Machine& reporter) {
    std::set<Step> expected = ListCompleteSteps(cluster_->ListMachines());
    std::erase_if(expected, [&](Step step) {
      const auto has_pin = [&](const Machine& machine) {
        return std::ranges::any_of(oracle_->GetCommit(step).state_digests, [&](Digest digest) {
          return machine.pinned_states.contains(digest);
        });
      };
      return step > commit_step ||
             (step < commit_step && !policy_.IsRetainedSnapshot(step, commit_step) &&
              cluster_->ListMachines(has_pin).empty());
    });
    MachineList others = cluster_->ListMachines();
    for (Machine* machine : removed) std::erase(others, machine);
    // In mid-run, a commit may be on its way to the log of a worker that keeps running.
    Step known_step;
    for (const Machine* machine : others) {
      if (!machine->process || machine->outcome || commit_step == Step(kStepCount)) continue;
      const auto agreed = machine->process->GetNode().GetStatus().last_agreed;
      known_step = std::max(known_step, agreed.value_or(CommitRecord()).step + 1);
    }
    const std::set<Step> remaining = ListCompleteSteps(others, known_step);
    if (remaining.upper_bound(commit_step) != remaining.end()) expected.erase(commit_step);
    for (const Step step : expected) {
      if (IsExempt(step, others, reporter)) continue;
      EXPECT_TRUE(remaining.contains(step)) << fmt::format(
          "step {} is lost with {} at {} s, commit {}", step, removed.front()->worker.name,
          ConvertToSeconds(cluster_->world().queue.GetTime()), commit_step);
    }
  }

  void CheckClaims(Machine& reporter) {
    if (!reporter.process) return;
    SCOPED_TRACE(reporter.worker.name);
    if (reporter.outcome) {
      SCOPED_TRACE(reporter.outcome->message);
      if (reporter.outcome->message.find("copies are unchecked") != std::string::npos) {
        // It lets no site go. A worker may say so only after another has finished.
        EXPECT_TRUE(reporter.outcome->is_unmirrored);
        EXPECT_TRUE(has_checked_end_);
        EXPECT_THAT(ListCompleteSteps(cluster_->ListMachines()), Contains(Step(kStepCount)));
        return;
      }
      has_checked_end_ = true;
      if (reporter.outcome->message.find("only in site") != std::string::npos) {
        EXPECT_THAT(ListCompleteSteps(ListSiteMachines(reporter.worker.site)),
                    Contains(Step(kStepCount)));
        return;
      }
      for (const Machine* machine : cluster_->ListMachines()) {
        CheckRemoval(ListSiteMachines(machine->worker.site), Step(kStepCount), reporter);
      }
      return;
    }
    const RunStatus status = reporter.process->GetNode().GetStatus();
    if (!status.last_commit || std::ranges::any_of(status.stages, [](const StageStatus& stage) {
          return stage.is_stale || !stage.unmirrored_steps.empty();
        })) {
      return;
    }
    for (const WorkerStatus& worker : status.workers) {
      if (worker.state != "unreachable" && status.workers.size() > 1) {
        CheckRemoval({&cluster_->GetMachine(worker.name)}, status.last_commit->step, reporter);
      }
    }
  }

  void RunAndCheckClaims(Duration duration) {
    for (; duration > 0ms && !HasFailure(); duration -= kCheckInterval) {
      const MachineList running =
          cluster_->ListMachines([](const Machine& machine) { return !machine.outcome; });
      cluster_->RunUntil(
          [&] {
            return std::ranges::any_of(running,
                                       [](Machine* machine) { return !!machine->outcome; });
          },
          kCheckInterval);
      for (Machine* machine : cluster_->ListMachines()) CheckClaims(*machine);
    }
  }

  static constexpr Duration kCheckInterval = 400ms;
  SeededRandom random_{static_cast<uint64_t>(GetParam())};
  RetentionPolicy policy_;
  std::set<std::string> isolated_sites_;
  bool has_checked_end_ = false;  // A worker has exited after the leaders' check.
};

TEST_P(RandomMirrorTest, WhatMayBeRemovedHoldsNoOnlyCopy) {
  const MachineList machines = cluster_->ListMachines();
  const auto has_finished = [](const Machine* machine) { return machine->outcome.has_value(); };
  for (int count = 0; count < 60 && !HasFailure() && !std::ranges::all_of(machines, has_finished);
       ++count) {
    RunAndCheckClaims(kCheckInterval * (DrawIndex(8) == 0 ? 60 : 1 + DrawIndex(10)));
    InjectFault(*machines[DrawIndex(machines.size())]);
  }
  cluster_->RunFor(10s);
  RepairFaults();
  for (int count = 0; count < 600 && std::ranges::none_of(machines, has_finished); ++count) {
    RunAndCheckClaims(1s);
  }
  RunAndCheckClaims(10s);
  EXPECT_TRUE(HasFailure() || std::ranges::any_of(machines, has_finished));

  // Without faults, a restart of all workers checks the copies.
  for (Machine* machine : machines) cluster_->KillWorker(*machine);
  cluster_->StartAllWorkers();
  for (int count = 0; count < 600 && !std::ranges::all_of(machines, has_finished); ++count) {
    RunAndCheckClaims(1s);
  }
  for (const Machine* machine : machines) {
    const std::string message = machine->outcome ? machine->outcome->message : "no outcome";
    EXPECT_THAT(message, testing::StartsWith("The final step")) << machine->worker.name;
  }
}

int GetSeedCount() {
  const char* text = std::getenv("FARPIPE_MIRROR_SEED_COUNT");
  return text != nullptr ? std::stoi(text) : 30;
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomMirrorTest, testing::Range(0, GetSeedCount()));

}  // namespace
}  // namespace farpipe::simulation
