// Disagreements between replicas, and the faults that strike while they are unsettled.

#include <gmock/gmock.h>

#include "protocol/commit/invalidation_log.h"
#include "protocol/storage/ledger.h"
#include "simulation/fenmark_scenario.h"
#include "simulation/null_host.h"
#include "simulation/sum_defects.h"
#include "simulation/wrong_bits_campaign.h"
#include "store/store_reader.h"
#include "support/minimal_run.h"

namespace farpipe::simulation {
namespace {

using testing::HasSubstr;

enum class Defect : uint8_t { kGradients, kUpdates };

// The safety checker compares every commit with the single-process trainer's.
class DisputeTest : public testing::Test {
 protected:
  void CreateCluster(int stage_count, std::vector<WorkerConfig> workers, int step_count = 30,
                     int microbatch_count = 4) {
    cluster_.reset();
    oracle_ = ComputeOracle(
        CreateMinimalRun(stage_count, "scalar",
                         {fmt::format("training.steps={}", step_count),
                          fmt::format("training.microbatches={}", microbatch_count)}));
    Scenario scenario = CreateFenmarkScenario(*oracle_);
    scenario.config.cluster = {std::move(workers), links_};
    scenario.config.runtime.rebalance_delay_ms = rebalance_delay_ms_;
    if (commit_interval_) scenario.config.runtime.commit_every = *commit_interval_;
    scenario.costs.payload_scale = payload_scale_;
    scenario.faulty_worker = "0wrong";
    cluster_.emplace(std::move(scenario), *oracle_, 1);
  }

  // Worker "0wrong" sorts first, so it leads stage 0.
  Machine& AddFaultyReplica(Defect defect, const WorkerName& name = "0wrong") {
    RunDefinition definition = *oracle_->definition;
    if (defect == Defect::kGradients) --definition.optimizer.gradient_bits;
    if (defect == Defect::kUpdates) definition.optimizer.learning_rate = 0.03;
    Machine& faulty = cluster_->AddMachine({name, 0, "east"});
    faulty.definition = std::make_shared<const RunDefinition>(definition);
    return faulty;
  }

  // Starts "a" on stage 0 and "b" on stage 1 if there is one, and after two steps the faulty
  // worker.
  Machine& StartWithFaultyWorker(int stage_count, Defect defect = Defect::kGradients) {
    std::vector<WorkerConfig> workers = {{"a", 0, "east"}, {"b", 1, "east"}};
    workers.resize(stage_count);
    CreateCluster(stage_count, std::move(workers));
    cluster_->StartAllWorkers();
    cluster_->RunUntilCommit(Step(2));
    Machine& faulty = AddFaultyReplica(defect);
    cluster_->StartWorker(faulty);
    return faulty;
  }

  size_t CountEvents(EventKind kind) {
    const size_t* count = FindOrNull(cluster_->checker().GetEventCounts(), kind);
    return count != nullptr ? *count : 0;
  }

  bool HasWrongState(const Machine& machine) {
    const StateInfo* info = machine.process ? machine.process->FindHomeStateInfo() : nullptr;
    return info != nullptr && info->step > Step(0) &&
           info->digest != oracle_->GetCommit(info->step).state_digests.front();
  }

  void WaitForAllToExit() {
    const auto is_running = [](const Machine& machine) { return !!machine.process; };
    ASSERT_TRUE(
        cluster_->RunUntil([&] { return cluster_->ListMachines(is_running).empty(); }, 3600s));
  }

  void ExpectNoCommitFor(Duration duration) {
    const Step step = cluster_->checker().GetCommitStep();
    cluster_->RunFor(duration);
    EXPECT_EQ(cluster_->checker().GetCommitStep(), step);
  }

  void FinishRun() { cluster_->RunUntilCommit(oracle_->GetFinalStep()); }

  // Runs until the status of `observer` satisfies `is_expected`.
  bool WaitForStatus(Machine& observer, const std::function<bool(const RunStatus&)>& is_expected) {
    for (Duration elapsed = 0s; elapsed < 600s && observer.process; elapsed += 100ms) {
      if (is_expected(observer.process->GetNode().GetStatus())) return true;
      observer.process->DeliverInput([](Node&) {});
      cluster_->RunFor(100ms);
    }
    return false;
  }

  void WaitForRepetition() {
    ASSERT_TRUE(cluster_->RunUntil([&] { return CountEvents(EventKind::kExclude) > 0; }, 600s));
  }

  int rebalance_delay_ms_ = 0;
  std::optional<int> commit_interval_;
  std::vector<LinkConfig> links_;
  double payload_scale_ = 1;
  std::optional<Oracle> oracle_;
  std::optional<Cluster> cluster_;
};

TEST_F(DisputeTest, AFaultyReplicaThatRestartsFirstCommitsNothing) {
  Machine& faulty = StartWithFaultyWorker(2);
  WaitForAllToExit();
  cluster_->StartWorker(faulty);
  cluster_->StartWorker(cluster_->GetMachine("b"));
  ExpectNoCommitFor(600s);
  cluster_->RetireMachine(faulty, true);
  cluster_->StartAllWorkers();
  FinishRun();
}

// Worker "b" takes on stage 0 as an auditor, and has the same results as the paused replica.
TEST_F(DisputeTest, AFaultyReplicaIsOutvotedWhileTheHealthyOneIsPaused) {
  for (const bool is_repeated : {false, true}) {
    SCOPED_TRACE(is_repeated ? "after the first repetition" : "before it");
    const Machine& faulty = StartWithFaultyWorker(2);
    ASSERT_TRUE(cluster_->RunUntil(
        [&] { return is_repeated ? CountEvents(EventKind::kExclude) > 0 : HasWrongState(faulty); },
        600s));
    cluster_->RunFor(3s);
    cluster_->SetPaused(cluster_->GetMachine("a"), true);
    FinishRun();
    EXPECT_THAT(faulty.outcome.value_or(NodeOutcome()).message, HasSubstr("is excluded"));
  }
}

TEST_F(DisputeTest, AThirdMachineDecidesBetweenTwoReplicas) {
  rebalance_delay_ms_ = 60'000;
  const Machine& faulty = StartWithFaultyWorker(2);
  FinishRun();
  EXPECT_THAT(faulty.outcome.value_or(NodeOutcome()).message, HasSubstr("is excluded"));
}

TEST_F(DisputeTest, AWorkerThatRoundsWronglyIsExcluded) {
  CreateCluster(2, {{"a", 0, "east"}, {"b", 0, "east"}, {"c", 1, "east"}});
  cluster_->StartAllWorkers();
  cluster_->RunUntilCommit(Step(2));
  // It is too slow for a microbatch, so only its update differs.
  Machine& faulty = cluster_->AddMachine({"0wrong", 0, "east", 0.2});
  faulty.rounding_mode = FE_TOWARDZERO;
  cluster_->StartWorker(faulty);
  FinishRun();
  EXPECT_THAT(faulty.outcome.value_or(NodeOutcome()).message, HasSubstr("is excluded"));
}

// With two replicas nobody merges for another, and with seven the sums pass through several.
TEST_F(DisputeTest, AWorkerThatAddsSumsWronglyIsExcludedWithoutARepetitionOfTheStep) {
  for (const SumDefect defect :
       {SumDefect::kAddition, SumDefect::kDecoding, SumDefect::kEncoding}) {
    for (const int healthy_count : {1, 2, 6}) {
      SCOPED_TRACE(testing::Message() << static_cast<int>(defect) << ", " << healthy_count);
      std::vector<WorkerConfig> workers = {{"0wrong", 0, "east"}};
      for (int index = 0; index < healthy_count; ++index) {
        workers.push_back({fmt::format("w{}", index), 0, "east"});
      }
      CreateCluster(1, std::move(workers), 6, 14);
      Machine& faulty = cluster_->GetMachine("0wrong");
      InjectSumDefect(faulty, defect);
      cluster_->SetEventListener([](const Machine&, const Event& event) {
        EXPECT_FALSE(event.kind == EventKind::kExclude && event.detail.empty());
      });
      cluster_->StartAllWorkers();
      FinishRun();
      EXPECT_THAT(faulty.outcome.value_or(NodeOutcome()).message, HasSubstr("is excluded"));
    }
  }
}

TEST_F(DisputeTest, AWorkerThatCannotLoadAVerifiedStateExitsAlone) {
  CreateCluster(1, {{"a", 0, "east"}});
  cluster_->StartAllWorkers();
  cluster_->RunUntilCommit(Step(2));
  Machine& faulty = cluster_->AddMachine({"0wrong", 0, "east"});
  RunDefinition definition = *oracle_->definition;
  definition.model.intermediate_size *= 2;
  faulty.definition = std::make_shared<const RunDefinition>(definition);
  cluster_->StartWorker(faulty);
  FinishRun();
  EXPECT_THAT(faulty.outcome.value_or(NodeOutcome()).message, HasSubstr("twice, on worker 0wrong"));
}

// A fault may affect the computations of one stage only.
TEST(SuspicionTest, AnAuditInAnotherStageDoesNotClearTheDisputedOne) {
  NullHost host;
  Context context{.options = {.definition = CreateMinimalRun(3, "scalar", {}).definition},
                  .host = host};
  InvalidationLog log(context);
  log.AddSuspects({"a", "b"}, Stage(0), Step(5));
  EXPECT_TRUE(log.ListSuspects(Stage(2)).contains("a"));
  log.ClearSuspect("a", Stage(1));
  InvalidationLog peer_log(context);
  peer_log.MergeSuspicions(log.suspicions());
  EXPECT_FALSE(peer_log.ListSuspects(Stage(2)).contains("a"));
  EXPECT_EQ(peer_log.ListSuspects(Stage(0)).at("a"), Step(5));
  peer_log.ClearSuspect("a", Stage(0));
  log.MergeSuspicions(peer_log.suspicions());
  EXPECT_FALSE(log.ListSuspects(Stage(0)).contains("a"));
  EXPECT_TRUE(log.ListSuspects(Stage(0)).contains("b"));
}

// A545.
TEST(SuspicionTest, AnAuditOfAnyStepOfARollbackClearsAnEarlierSuspect) {
  NullHost host;
  Context context{.options = {.definition = CreateMinimalRun(1, "scalar", {}).definition},
                  .host = host};
  InvalidationLog log(context);
  log.AddSuspects({"a", "b"}, Stage(0), Step(600));
  RunHistory history(2, {.definition = ListDefinition(*context.options.definition)});
  history.back().fork_step = Step(50);
  Context fork_context{.options = {.definition = context.options.definition, .history = history},
                       .host = host};
  InvalidationLog fork_log(fork_context);
  fork_log.MergeSuspicions(log.suspicions());
  EXPECT_EQ(fork_log.ListSuspects(Stage(0)).at("a"), Step(51));
  fork_log.AddSuspects({"a", "c"}, Stage(0), Step(70));
  fork_log.MergeSuspicions(log.suspicions());
  EXPECT_EQ(fork_log.ListSuspects(Stage(0)).at("a"), Step(70));
}

TEST(SuspicionTest, AReplacementWithTheNameOfAnExcludedWorkerLeavesItsMachineUnsuspected) {
  NullHost host;
  Context context{.options = {.definition = CreateMinimalRun(1, "scalar", {}).definition},
                  .host = host};
  InvalidationLog log(context);
  for (const MachineId id : {7, 8}) log.RecordExcludedWorker({.name = "a", .machine_id = id});
  EXPECT_THAT(log.suspicions().at("a").machine_ids, testing::ElementsAre(7));
}

TEST_F(DisputeTest, ASuspectWithoutAnotherMachineStallsAndSaysWhy) {
  Machine& faulty = StartWithFaultyWorker(1);
  WaitForAllToExit();
  cluster_->RetireMachine(faulty, true);
  cluster_->StartAllWorkers();
  ExpectNoCommitFor(60s);
  Machine& survivor = cluster_->GetMachine("a");
  WaitsForFurtherReplica(survivor);
  ExpectNoCommitFor(1s);
  EXPECT_TRUE(WaitsForFurtherReplica(survivor));
  // One audit clears it, so it then continues alone.
  Machine& added = cluster_->AddMachine({"added", 0, "east"});
  cluster_->StartWorker(added);
  cluster_->RunUntilCommit(cluster_->checker().GetCommitStep() + 3);
  cluster_->RetireMachine(added, true);
  FinishRun();
}

// Stage 1 keeps the faulty worker's messages and codec version, and no leader remembers why.
TEST_F(DisputeTest, WhatAFaultyWorkerLeavesBehindNeitherStallsNorEndsTheRun) {
  size_t refusal_count = 0;
  for (const Defect defect : {Defect::kGradients, Defect::kUpdates}) {
    for (Duration delay = 0s; delay < 500ms; delay += 50ms) {
      SCOPED_TRACE(testing::Message() << static_cast<int>(defect) << ", " << delay.count());
      Machine& faulty = StartWithFaultyWorker(2, defect);
      faulty.worker.speed = 20;
      const auto is_repeating = [&] { return CountEvents(EventKind::kExclude) > 0; };
      ASSERT_TRUE(cluster_->RunUntil(is_repeating, 600s));
      ASSERT_TRUE(cluster_->RunUntil([&] { return !HasWrongState(faulty); }, 600s));
      ASSERT_TRUE(cluster_->RunUntil([&] { return HasWrongState(faulty); }, 600s));
      cluster_->RunFor(delay);
      cluster_->RetireMachine(faulty, true);
      cluster_->CutPower(cluster_->GetMachine("a"));
      const size_t earlier_refusal_count = CountEvents(EventKind::kRefuse);
      cluster_->StartAllWorkers();
      FinishRun();
      refusal_count += CountEvents(EventKind::kRefuse) - earlier_refusal_count;
    }
  }
  EXPECT_GT(refusal_count, 0);
}

TEST_F(DisputeTest, AReplicaWithAWrongStateOfACommittedStepReloadsIt) {
  Machine& faulty = StartWithFaultyWorker(2);
  Machine& victim = cluster_->GetMachine("a");
  ASSERT_TRUE(cluster_->RunUntil([&] { return HasWrongState(victim); }, 600s));
  cluster_->SetPaused(victim, true);
  cluster_->RetireMachine(faulty, true);
  cluster_->CutPower(cluster_->GetMachine("b"));
  cluster_->AddMachine({"c", 0, "east"});
  cluster_->StartAllWorkers();
  cluster_->RunUntilCommit(victim.process->FindHomeStateInfo()->step + 1);
  ASSERT_TRUE(HasWrongState(victim));
  cluster_->SetPaused(victim, false);
  WaitForAllToExit();
  for (const Machine* machine : cluster_->ListMachines()) {
    EXPECT_EQ(machine->outcome.value_or(NodeOutcome{NodeOutcome::Kind::kStopped}).kind,
              NodeOutcome::Kind::kFinished);
  }
}

// The only replica disagrees with the commit log, which keeps only its newest records in memory.
TEST_F(DisputeTest, AWrongReplayIsFoundAtItsFirstStepAndEndsTheRun) {
  const Step last_step(Ledger::kMaxRecordsInMemory + 20);
  CreateCluster(1, {{"a", 0, "east"}}, static_cast<int>(last_step.value()) + 100);
  Machine& healthy = cluster_->GetMachine("a");
  cluster_->StartWorker(healthy);
  cluster_->RunUntilCommit(last_step, 36'000s);
  cluster_->RetireMachine(healthy, true);
  FakeFileSystem::Image image = healthy.disk.GetImage();
  std::erase_if(image, [](const auto& file) { return !file.first.ends_with(".log"); });
  Machine& faulty = AddFaultyReplica(Defect::kUpdates);
  cluster_->ReplaceDisk(faulty, image);
  const size_t save_count = CountEvents(EventKind::kSave);
  cluster_->StartWorker(faulty);
  WaitForAllToExit();
  EXPECT_THAT(faulty.outcome.value_or(NodeOutcome()).message,
              HasSubstr("after step 1 (from 0wrong and the commit log)"));
  EXPECT_EQ(CountEvents(EventKind::kExclude), kMaxDisputeCount);
  EXPECT_EQ(CountEvents(EventKind::kSave), save_count);
}

TEST_F(DisputeTest, TwoWorkersOfAFaultyMachineDoNotOutvoteAHealthyOne) {
  CreateCluster(2, {{"a", 0, "east"}, {"b", 1, "east"}});
  cluster_->StartAllWorkers();
  cluster_->RunUntilCommit(Step(2));
  for (const char* name : {"0wrong", "1wrong"}) {
    AddFaultyReplica(Defect::kUpdates, name).physical_machine = "faulty";
  }
  cluster_->StartAllWorkers();
  WaitForAllToExit();
  EXPECT_THAT(cluster_->GetMachine("a").outcome.value_or(NodeOutcome()).message,
              HasSubstr("no majority"));
}

TEST_F(DisputeTest, AStageWhoseWorkersShareAMachineGetsAnAuditorOnAnother) {
  rebalance_delay_ms_ = 1000;
  // Worker "a" is too slow to get a further stage for speed.
  CreateCluster(2, {{"a", 0, "east", 0.1}, {"b", 1, "east"}, {"c", 1, "east"}}, 60);
  for (const char* name : {"b", "c"}) cluster_->GetMachine(name).physical_machine = "shared";
  std::set<Step> audited_steps;
  cluster_->SetEventListener([&](const Machine& machine, const Event& event) {
    if (event.kind == EventKind::kUpdate && event.stage == Stage(1) && machine.worker.name == "a") {
      audited_steps.insert(event.step);
    }
  });
  cluster_->StartAllWorkers();
  FinishRun();
  EXPECT_EQ(audited_steps.size(), 60);
}

TEST_F(DisputeTest, ASuspectsMachineCommitsNothingUnderAnotherName) {
  commit_interval_ = 10;
  CreateCluster(1, {{"a", 0, "east"}});
  cluster_->StartAllWorkers();
  cluster_->RunUntilCommit(Step(10));
  Machine& faulty = AddFaultyReplica(Defect::kUpdates);
  faulty.physical_machine = "faulty";
  cluster_->StartWorker(faulty);
  WaitForAllToExit();
  Machine& renamed = AddFaultyReplica(Defect::kUpdates, "renamed");
  renamed.physical_machine = faulty.physical_machine;
  cluster_->ReplaceDisk(renamed, faulty.disk.GetImage());
  cluster_->StartWorker(renamed);
  ExpectNoCommitFor(120s);
}

// Worker "0wrong" adds wrongly and excludes itself, after it has disagreed with the faulty "a".
TEST_F(DisputeTest, TheOpponentOfAnExcludedWorkerNeedsAnAuditWhileAnotherMachineCanGiveOne) {
  CreateCluster(2, {{"0wrong", 1, "east"}, {"a", 1, "east"}, {"b", 0, "east"}}, 60);
  cluster_->StartAllWorkers();
  cluster_->RunUntilCommit(Step(3));
  cluster_->GetMachine("a").rounding_mode = FE_TOWARDZERO;
  WaitForRepetition();
  Machine& excluded = cluster_->GetMachine("0wrong");
  InjectSumDefect(excluded, SumDefect::kAddition);
  ASSERT_TRUE(cluster_->RunUntil([&] { return !excluded.process; }, 600s));
  EXPECT_THAT(excluded.outcome.value_or(NodeOutcome()).message, HasSubstr("is excluded"));
  ExpectNoCommitFor(60s);
}

TEST_F(DisputeTest, AnExclusionVoidsTheAgreedStepsOfACommitInterval) {
  commit_interval_ = 40;
  CreateCluster(2, {{"0wrong", 0, "east"}, {"b", 1, "east"}}, 90);
  cluster_->StartAllWorkers();
  cluster_->RunUntilCommit(Step(40));
  Machine& faulty = cluster_->GetMachine("0wrong");
  faulty.rounding_mode = FE_TOWARDZERO;
  Machine& observer = cluster_->GetMachine("b");
  ASSERT_TRUE(WaitForStatus(observer, [](const RunStatus& status) {
    return status.last_agreed && status.last_agreed->step >= Step(46);
  }));
  ASSERT_TRUE(HasWrongState(faulty));
  for (const char* name : {"c", "d"})
    cluster_->StartWorker(cluster_->AddMachine({name, 0, "east"}));
  cluster_->RunUntilCommit(Step(80));
  EXPECT_THAT(faulty.outcome.value_or(NodeOutcome()).message, HasSubstr("is excluded"));
  EXPECT_THAT(
      observer.process->GetNode().GetStatus().workers,
      testing::Contains(testing::Field(&WorkerStatus::error, HasSubstr("commits from step 1 on"))));
  FinishRun();
}

TEST_F(DisputeTest, ALaggingFaultyJoinerIsExcludedWithoutARepetition) {
  for (const double speed : {0.05, 0.1, 0.2}) {
    SCOPED_TRACE(speed);
    CreateCluster(1, {{"0a", 0, "east"}, {"0b", 0, "east"}}, 100);
    cluster_->SetEventListener([](const Machine&, const Event& event) {
      EXPECT_FALSE(event.kind == EventKind::kExclude && event.detail.empty());
    });
    cluster_->StartAllWorkers();
    cluster_->RunUntilCommit(Step(2));
    Machine& faulty = AddFaultyReplica(Defect::kUpdates);
    faulty.worker.speed = speed;
    cluster_->StartWorker(faulty);
    FinishRun();
    EXPECT_THAT(faulty.outcome.value_or(NodeOutcome()).message, HasSubstr("is excluded"));
  }
}

TEST_F(DisputeTest, ADisputeWaitsForTheStateTransferOfAThirdMachine) {
  links_ = {{.sites = {"east", "west"}, .mbit_per_second = 1}};
  payload_scale_ = 1000;
  CreateCluster(1, {{"0wrong", 0, "east"}, {"a", 0, "east"}});
  cluster_->StartAllWorkers();
  cluster_->RunUntilCommit(Step(2));
  // Its updates stay right, so the replicas have equal states.
  Machine& faulty = cluster_->GetMachine("0wrong");
  faulty.before_task = [](const JobLabel& label) {
    if (label.name == std::string_view("forward")) std::fesetround(FE_TOWARDZERO);
  };
  cluster_->StartWorker(cluster_->AddMachine({"third", 0, "west"}));
  cluster_->RunUntil([&] { return !faulty.process; }, 3600s);
  EXPECT_THAT(faulty.outcome.value_or(NodeOutcome()).message, HasSubstr("is excluded"));
}

TEST_F(DisputeTest, TheSecondCopyIsOnAnotherMachineIfThereIsOne) {
  for (const char* machine_of_stage_1 : {"first", "second"}) {
    CreateCluster(2, {{"a", 0, "east"}, {"b", 0, "east"}, {"c", 1, "east"}, {"d", 1, "east"}});
    for (Machine* machine : cluster_->ListMachines()) {
      machine->physical_machine = machine->worker.stage == 0 ? "first" : machine_of_stage_1;
    }
    cluster_->StartAllWorkers();
    cluster_->RunUntilCommit(Step(10));
    size_t copy_count = 0;
    for (Machine* machine : cluster_->ListMachines()) {
      for (const auto& entry : StoreReader(machine->disk, kStateDirectory).ListCheckpoints()) {
        const bool is_copy = entry.info.stage != Stage(machine->worker.stage);
        copy_count += is_copy && entry.info.step == Step(10) ? 1 : 0;
      }
    }
    EXPECT_EQ(copy_count, machine_of_stage_1 == std::string_view("first") ? 0 : 2);
  }
}

}  // namespace
}  // namespace farpipe::simulation
