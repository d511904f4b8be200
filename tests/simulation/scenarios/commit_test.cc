// Audits across faults, the end of a run, and the disk space and writes of checkpoints.

#include <gmock/gmock.h>

#include "protocol/context.h"
#include "simulation/fenmark_scenario.h"
#include "store/store_reader.h"
#include "support/minimal_run.h"

namespace farpipe::simulation {
namespace {

using testing::SizeIs;

class CommitTest : public testing::Test {
 protected:
  // A state takes `link_seconds` to cross from one site to the other.
  Scenario CreateScenario(std::vector<WorkerConfig> workers, double link_seconds = 0.1) const {
    const StageEngine engine(oracle_.definition, Digest(), Stage(0), nullptr);
    const double state_mbit = static_cast<double>(engine.GetStateSizeBytes()) * 8e-6;
    Scenario scenario = CreateFenmarkScenario(oracle_);
    scenario.config.cluster = {std::move(workers),
                               {{{"east", "west"}, state_mbit / link_seconds, 40}}};
    scenario.config.runtime.rebalance_delay_ms = 0;
    scenario.costs.payload_scale = 1;
    return scenario;
  }

  Cluster& StartCluster(Scenario scenario) {
    cluster_.emplace(std::move(scenario), oracle_, 1);
    cluster_->StartAllWorkers();
    return *cluster_;
  }

  // Replica "0wrong" of stage 0 has wrong gradients. It joins `workers` once they have met, and
  // leads.
  Machine& StartWithFaultyWorker(const std::vector<WorkerConfig>& workers) {
    Scenario scenario = CreateScenario(workers);
    scenario.faulty_worker = "0wrong";
    StartCluster(std::move(scenario)).RunUntilCommit(Step(2));
    Machine& faulty = cluster_->AddMachine({"0wrong", 0, "east"});
    RunDefinition definition = *oracle_.definition;
    --definition.optimizer.gradient_bits;
    faulty.definition = std::make_shared<const RunDefinition>(definition);
    cluster_->StartWorker(faulty);
    return faulty;
  }

  bool HasWrongState(const WorkerName& name) {
    const StateInfo* info = cluster_->GetMachine(name).process->FindHomeStateInfo();
    return info != nullptr && info->digest != oracle_.GetCommit(info->step).state_digests.front();
  }

  // By stage, the steps of which `name` has a checkpoint.
  std::map<Stage, std::set<Step>> ListCheckpoints(const WorkerName& name) {
    std::map<Stage, std::set<Step>> steps;
    for (const auto& entry :
         StoreReader(cluster_->GetMachine(name).disk, kStateDirectory).ListCheckpoints()) {
      steps[entry.info.stage].insert(entry.info.step);
    }
    return steps;
  }

  void WaitForExit(const std::vector<WorkerName>& names, NodeOutcome::Kind expected_kind) {
    for (const WorkerName& name : names) {
      const Machine& machine = cluster_->GetMachine(name);
      ASSERT_TRUE(cluster_->RunUntil([&] { return !machine.process; }, 3600s)) << name;
      EXPECT_EQ(machine.outcome.value_or(NodeOutcome{NodeOutcome::Kind::kStopped}).kind,
                expected_kind)
          << name;
    }
  }

  const Oracle oracle_ = ComputeOracle(CreateMinimalRun(
      2, "", {"model.vocab_size=1500", "training.steps=60", "training.microbatches=4"}));
  std::optional<Cluster> cluster_;
};

constexpr auto kFinished = NodeOutcome::Kind::kFinished;

// The safety checker compares every commit with the single-process trainer's.
TEST_F(CommitTest, TheGradientsOfAFaultyWorkerThatDiesBeforeItsAuditAreNotCommitted) {
  Machine& faulty = StartWithFaultyWorker({{"a", 0, "east"}, {"b", 1, "east"}});
  faulty.worker.speed = 20;  // Its sum is then ready before "a" has time for an audit.
  ASSERT_TRUE(cluster_->RunUntil([&] { return HasWrongState("a"); }, 600s));
  cluster_->KillWorker(faulty);
  WaitForExit({"a", "b"}, kFinished);
}

TEST_F(CommitTest, ACheckpointWithWrongGradientsIsNotCommittedAfterARestart) {
  Machine& faulty = StartWithFaultyWorker({{"a", 0, "east"}, {"b", 1, "east"}});
  ASSERT_TRUE(cluster_->RunUntil([&] { return HasWrongState("a"); }, 600s));
  cluster_->RunFor(1s);
  cluster_->RetireMachine(faulty, true);
  for (Machine* machine : cluster_->ListMachines()) cluster_->CutPower(*machine);
  cluster_->StartAllWorkers();
  WaitForExit({"a", "b"}, kFinished);
}

TEST_F(CommitTest, ARunThatStoppedForADisagreementResumesWithoutTheFaultyWorker) {
  Machine& faulty = StartWithFaultyWorker({{"a", 0, "east"}, {"b", 1, "east"}});
  WaitForExit({"a", "b", "0wrong"}, NodeOutcome::Kind::kFailed);
  cluster_->RetireMachine(faulty, true);
  cluster_->StartAllWorkers();
  WaitForExit({"a", "b"}, kFinished);
}

TEST_F(CommitTest, NoWorkerExitsBeforeTheFinalStepIsInASecondSite) {
  StartCluster(
      CreateScenario({{"a", 0, "east"}, {"b", 0, "east"}, {"c", 1, "west"}, {"d", 1, "west"}}, 20))
      .RunUntilCommit(oracle_.GetFinalStep(), 3600s);
  cluster_->RunFor(10s);
  for (Machine* machine : cluster_->ListMachines()) {
    ASSERT_NE(machine->process, nullptr);
    EXPECT_EQ(machine->process->GetNode().GetStatus().phase, "mirroring");
  }
  WaitForExit({"a", "b", "c", "d"}, kFinished);
  const auto count_final_copies = [&](Stage stage, const WorkerName& first,
                                      const WorkerName& second) {
    return ListCheckpoints(first)[stage].count(oracle_.GetFinalStep()) +
           ListCheckpoints(second)[stage].count(oracle_.GetFinalStep());
  };
  EXPECT_EQ(count_final_copies(Stage(0), "c", "d"), 1);
  EXPECT_EQ(count_final_copies(Stage(1), "a", "b"), 1);
}

TEST_F(CommitTest, AWorkerThatMissedTheEndSaysSoAndFinishesWithARestartedOne) {
  Scenario scenario = CreateScenario({{"a", 0, "east"}, {"b", 0, "east"}, {"c", 1, "east"}});
  scenario.config.runtime.rebalance_delay_ms = 0;
  StartCluster(std::move(scenario)).RunUntilCommit(Step(5));
  cluster_->KillWorker(cluster_->GetMachine("b"));
  WaitForExit({"a", "c"}, kFinished);
  const auto count_warnings = [&] {
    const size_t* count = FindOrNull(cluster_->checker().GetEventCounts(), EventKind::kWarning);
    return count != nullptr ? *count : 0;
  };
  cluster_->StartWorker(cluster_->GetMachine("b"));
  cluster_->RunFor(5s);  // The kill may have torn its commit log, which is a warning too.
  const size_t earlier_warning_count = count_warnings();
  cluster_->RunFor(600s);
  EXPECT_EQ(count_warnings(), earlier_warning_count + 1);
  cluster_->StartWorker(cluster_->GetMachine("c"));
  WaitForExit({"b", "c"}, kFinished);
  EXPECT_EQ(cluster_->checker().GetLogEnd(cluster_->GetMachine("b")), oracle_.GetFinalStep());
}

TEST_F(CommitTest, ALaggingMirrorKeepsTheDiskWithinItsEstimate) {
  Scenario scenario =
      CreateScenario({{"a", 0, "east"}, {"b", 0, "east"}, {"c", 1, "west"}, {"d", 1, "west"}}, 30);
  RuntimeSettings& settings = scenario.config.runtime;
  settings.snapshot_every = 1;
  settings.history_mib = 0;
  const int64_t max_step_count =
      CreateRetentionPolicy(settings, *oracle_.definition).GetMaxRetainedCount() +
      kMaxTransientStepCount;
  StartCluster(std::move(scenario));
  for (Step step(1); step <= oracle_.GetFinalStep(); ++step) {
    cluster_->RunUntilCommit(step);
    EXPECT_LE(std::ssize(ListCheckpoints("a")[Stage(0)]), max_step_count);
  }
  EXPECT_GT(ListCheckpoints("c")[Stage(0)].size() + ListCheckpoints("d")[Stage(0)].size(), 0);
}

TEST_F(CommitTest, ACommitIntervalDividesTheWritesAndSurvivesTheLossOfAStage) {
  Scenario scenario =
      CreateScenario({{"a", 0, "east"}, {"b", 0, "east"}, {"c", 1, "east"}, {"d", 1, "east"}});
  scenario.config.runtime.commit_every = 25;
  Cluster& cluster = StartCluster(std::move(scenario));
  Node& node = cluster.GetMachine("a").process->GetNode();
  const auto has_state = [&] {
    return node.FindNewestStateInfo(Stage(0)) != nullptr &&
           node.FindNewestStateInfo(Stage(0))->step >= Step(40);
  };
  ASSERT_TRUE(cluster.RunUntil(has_state, 600s));
  EXPECT_EQ(node.GetStatus().last_commit.value_or(CommitRecord()).step, Step(25));
  EXPECT_THAT(node.GetCommitsAfter(Step(0)), SizeIs(25));
  for (const char* name : {"c", "d"}) cluster.CutPower(cluster.GetMachine(name));
  cluster.StartAllWorkers();
  WaitForExit({"a", "b", "c", "d"}, kFinished);
  cluster.checker().FinishAudit();
  // Steps 25, 50 and 60, on four disks, and a spare copy while the second replica restarts.
  EXPECT_THAT(cluster.checker().GetEventCounts().at(EventKind::kSave), testing::AnyOf(12, 13));
}

}  // namespace
}  // namespace farpipe::simulation
