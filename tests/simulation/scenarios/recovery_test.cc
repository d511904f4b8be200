// Named fault scenarios. The safety checker compares every commit with the single-process trainer.

#include <gmock/gmock.h>

#include "simulation/fenmark_scenario.h"
#include "simulation/stale_codec_filter.h"
#include "status/status_document.h"
#include "status/status_report.h"
#include "store/store_reader.h"
#include "support/minimal_run.h"

namespace farpipe::simulation {
namespace {

using testing::HasSubstr;

class RecoveryTest : public testing::Test {
 protected:
  // Starts every worker but the faulty one, and trains up to `step`.
  Cluster& StartCluster(const std::string& config_name, Step step,
                        const WorkerName& faulty_worker = "") {
    Scenario scenario = CreateFenmarkScenario(oracle_, config_name);
    scenario.config.runtime.snapshot_every = 5;
    scenario.config.runtime.keep_snapshots = 2;
    scenario.faulty_worker = faulty_worker;
    if (!allows_guests_) scenario.config.runtime.rebalance_delay_ms = 0;
    cluster_.emplace(std::move(scenario), oracle_, 1);
    for (Machine* machine : cluster_->ListMachines()) {
      if (machine->worker.name != faulty_worker) cluster_->StartWorker(*machine);
    }
    cluster_->RunUntilCommit(step);
    return *cluster_;
  }

  MachineList ListSite(const std::string& site, bool is_inside = true) {
    return cluster_->ListMachines(
        [&](const Machine& machine) { return (machine.worker.site == site) == is_inside; });
  }

  bool RunUntilLogged(const WorkerName& name, Step step) {
    const Machine& machine = cluster_->GetMachine(name);
    return cluster_->RunUntil([&] { return cluster_->checker().GetLogEnd(machine) >= step; }, 600s);
  }

  RunStatus GetStatus(const WorkerName& name) {
    const auto query_status = [&machine = cluster_->GetMachine(name)] {
      FARPIPE_CHECK(machine.process != nullptr);
      return machine.process->GetNode().GetStatus();
    };
    query_status();
    cluster_->RunFor(1s);
    return query_status();
  }

  void ReplaceMachine(Machine& machine) {
    WorkerConfig replacement = machine.worker;
    replacement.name += "+";
    cluster_->RetireMachine(machine, false);
    cluster_->StartWorker(cluster_->AddMachine(replacement));
  }

  void StartWithWrongGradients(Machine& machine) {
    RunDefinition definition = *oracle_.definition;
    --definition.optimizer.gradient_bits;
    machine.definition = std::make_shared<const RunDefinition>(definition);
    cluster_->StartWorker(machine);
  }

  void FinishRun() {
    cluster_->RunUntilCommit(oracle_.GetFinalStep(), 1200s);
    cluster_->checker().FinishAudit();
  }

  bool allows_guests_ = true;
  Oracle oracle_ = ComputeFenmarkOracle(24, 8);
  std::optional<Cluster> cluster_;
};

TEST_F(RecoveryTest, StopNamesOnlyWorkersThatWereLostRecently) {
  allows_guests_ = false;
  Cluster& cluster = StartCluster("fenmark", Step(2));
  for (const char* name : {"s7a", "s7b", "s7c", "s7d"})
    cluster.KillWorker(cluster.GetMachine(name));
  cluster.RunFor(660s);
  cluster.KillWorker(cluster.GetMachine("s1b"));
  cluster.RunFor(30s);
  StatusReport report{.run = GetStatus("s0a")};
  report.FillFromConfig(cluster.world().scenario.config);
  const std::string text = FormatStopResult(CreateStatusDocument(report));
  EXPECT_THAT(text, HasSubstr("Worker s1b"));
  EXPECT_THAT(text, testing::Not(HasSubstr("s7")));
  EXPECT_THAT(text, HasSubstr("4 worker(s) unreachable for more than 10 minutes"));
}

// The stop is requested at every phase of a step.
TEST_F(RecoveryTest, TheWorkerThatIsAskedToStopKnowsTheLastCommit) {
  oracle_ = ComputeFenmarkOracle(6, 1);
  for (Duration delay = 0ms; delay < 1600ms; delay += 40ms) {
    Cluster& cluster = StartCluster("fenmark", Step(1));
    cluster.RunFor(delay);
    Machine& machine = cluster.GetMachine("s0b");
    machine.process->DeliverInput([](Node& node) { node.RequestStop(); });
    ASSERT_TRUE(cluster.RunUntil([&] { return machine.outcome.has_value(); }, 10s));
    const Step reported_step = machine.process->GetNode().GetStatus().last_commit.value().step;
    cluster.RunFor(10s);
    EXPECT_EQ(reported_step, cluster.checker().GetCommitStep()) << ConvertToSeconds(delay);
  }
}

// In fenmark-spread the stages with two replicas have none in the west, so it gets one of each.
TEST_F(RecoveryTest, BothSidesOfAPartitionGoOnAndMerge) {
  oracle_ = ComputeFenmarkOracle(40, 8);  // The faster side must not finish before the merge.
  Cluster& cluster = StartCluster("fenmark-spread", Step(1));
  for (int stage = 0; stage < 8; ++stage) {
    cluster.StartWorker(cluster.AddMachine({fmt::format("west{}", stage), stage, "west"}));
  }
  cluster.RunUntilCommit(Step(8));
  cluster.CutPaths(ListSite("west"), ListSite("west", false));
  cluster.CutPaths(ListSite("west", false), ListSite("west"));
  EXPECT_TRUE(RunUntilLogged("west0", Step(12)));
  EXPECT_TRUE(RunUntilLogged("s0a", Step(12)));
  cluster.HealNetwork();
  cluster.RunFor(kSettlingTime);
  for (const WorkerStatus& worker : GetStatus("west0").workers)
    EXPECT_NE(worker.state, "unreachable");
  FinishRun();
}

// The faulty worker is its stage's only current replica while the two others load their state.
TEST_F(RecoveryTest, ACommitWaitsForAnAuditorThatIsCatchingUp) {
  Cluster& cluster = StartCluster("fenmark", Step(2), "s3a");
  const MachineList auditors{&cluster.GetMachine("s3b"), &cluster.GetMachine("s3c")};
  for (Machine* auditor : auditors) {
    cluster.KillWorker(*auditor);
    auditor->worker.speed = 0.001;  // Loading a state takes 10 s.
    cluster.StartWorker(*auditor);
  }
  cluster.RunFor(3s);
  Machine& faulty = cluster.GetMachine("s3a");
  StartWithWrongGradients(faulty);
  for (Machine* auditor : auditors) auditor->worker.speed = 1;
  FinishRun();
  EXPECT_THAT(faulty.outcome.value().message, HasSubstr("s3a is excluded"));
}

// Stage 5 has two replicas, and the slow disk stays within runtime.disk_timeout_ms.
TEST_F(RecoveryTest, ASlowDiskIsBypassed) {
  Cluster& cluster = StartCluster("fenmark", Step(2));
  cluster.GetMachine("s5b").disk_delay = 8s;
  EXPECT_LT(GetMeanStepSeconds(cluster, Step(4), Step(14)), 3);
  cluster.GetMachine("s5b").disk_delay = 0s;
  FinishRun();
}

TEST_F(RecoveryTest, OneSiteWithEveryStageGoesOnAlone) {
  Cluster& cluster = StartCluster("fenmark-spread", Step(1));
  for (int stage = 0; stage < 8; ++stage) {
    cluster.StartWorker(cluster.AddMachine({fmt::format("west{}", stage), stage, "west"}));
  }
  cluster.RunUntilCommit(Step(8));
  for (Machine* machine : ListSite("west", false)) cluster.RetireMachine(*machine, false);
  FinishRun();
}

TEST_F(RecoveryTest, AnUnreachableStageStallsTheRunIsNamedAndResumes) {
  allows_guests_ = false;
  Cluster& cluster = StartCluster("fenmark", Step(3));
  for (const char* name : {"s5a", "s5b"}) cluster.CutPower(cluster.GetMachine(name));
  cluster.RunFor(5s);
  const Step stalled_step = cluster.checker().GetCommitStep();
  cluster.RunFor(60s);
  EXPECT_EQ(cluster.checker().GetCommitStep(), stalled_step);
  const RunStatus status = GetStatus("s0b");
  EXPECT_EQ(status.phase, "stalled");
  EXPECT_THAT(status.waiting_for, HasSubstr("stage 5"));
  cluster.StartWorker(cluster.GetMachine("s5b"));
  FinishRun();
}

TEST_F(RecoveryTest, ADestroyedSiteIsRebuiltFromMirroredSnapshots) {
  Cluster& cluster = StartCluster("fenmark", Step(18));
  const size_t earlier_count = cluster.checker().GetEventCounts().at(EventKind::kUpdate);
  for (Machine* machine : ListSite("central")) ReplaceMachine(*machine);
  cluster.RunUntilCommit(Step(20));
  // A replay from step 0 would repeat all earlier updates.
  EXPECT_LT(cluster.checker().GetEventCounts().at(EventKind::kUpdate), earlier_count * 7 / 4);
  FinishRun();
}

TEST_F(RecoveryTest, PowerLossOfAllWorkersRepeatsDuringRecovery) {
  Cluster& cluster = StartCluster("fenmark", Step(3));
  for (const Duration uptime : {700ms, 30ms, 400ms, 1500ms, 4000ms}) {
    cluster.RunFor(uptime);
    for (Machine* machine : cluster.ListMachines()) cluster.CutPower(*machine);
    cluster.StartAllWorkers();
  }
  FinishRun();
}

TEST_F(RecoveryTest, EveryOriginalWorkerIsReplaced) {
  Cluster& cluster = StartCluster("fenmark", Step(1));
  for (Machine* machine : cluster.ListMachines()) {
    ReplaceMachine(*machine);
    cluster.RunFor(1500ms);
  }
  ASSERT_LT(cluster.checker().GetCommitStep(), oracle_.GetFinalStep());
  FinishRun();
}

TEST_F(RecoveryTest, StaleCodecVersionsAreRefused) {
  Cluster& cluster = StartCluster("fenmark", Step(1));
  cluster.network().SetFrameFilter(CreateStaleCodecFilter(cluster.world().random, 0.3));
  FinishRun();
  EXPECT_GT(cluster.checker().GetEventCounts().at(EventKind::kRefuse), 50);
}

TEST_F(RecoveryTest, AWorkerThatComputesWrongBitsIsExcluded) {
  Machine& faulty = StartCluster("fenmark", Step(2), "s7b").GetMachine("s7b");
  StartWithWrongGradients(faulty);
  FinishRun();
  EXPECT_THAT(faulty.outcome.value().message, HasSubstr("s7b is excluded"));
}

TEST_F(RecoveryTest, ADisagreementOfTwoReplicasIsDecidedByAGuest) {
  Machine& faulty = StartCluster("fenmark", Step(2), "s2b").GetMachine("s2b");
  StartWithWrongGradients(faulty);
  FinishRun();
  EXPECT_THAT(faulty.outcome.value().message, HasSubstr("s2b is excluded"));
}

TEST_F(RecoveryTest, ADisagreementOfTwoReplicasFailsTheRun) {
  allows_guests_ = false;
  Cluster& cluster = StartCluster("fenmark", Step(2), "s2b");
  StartWithWrongGradients(cluster.GetMachine("s2b"));
  const Machine& bystander = cluster.GetMachine("s0a");
  ASSERT_TRUE(cluster.RunUntil([&] { return bystander.outcome.has_value(); }, 600s));
  EXPECT_EQ(bystander.outcome->kind, NodeOutcome::Kind::kFailed);
  EXPECT_THAT(bystander.outcome->message, HasSubstr("s2b"));
}

TEST_F(RecoveryTest, AStoppedRunResumes) {
  Cluster& cluster = StartCluster("fenmark", Step(3));
  cluster.GetMachine("s4c").process->DeliverInput([](Node& node) { node.RequestStop(); });
  cluster.RunFor(10s);
  for (const Machine* machine : cluster.ListMachines()) {
    EXPECT_EQ(machine->outcome.value().kind, NodeOutcome::Kind::kStopped);
  }
  cluster.StartAllWorkers();
  FinishRun();
}

TEST_F(RecoveryTest, RetentionKeepsTheLastStepsAndSpacedSnapshots) {
  Cluster& cluster = StartCluster("fenmark", oracle_.GetFinalStep());
  cluster.RunFor(10s);
  for (Machine* machine : cluster.ListMachines()) {
    std::vector<int64_t> steps;
    for (const auto& entry : StoreReader(machine->disk, kStateDirectory).ListCheckpoints()) {
      if (entry.info.stage.value() == machine->worker.stage)
        steps.push_back(entry.info.step.value());
    }
    EXPECT_THAT(steps, testing::IsSupersetOf({15, 20, 23, 24})) << machine->worker.name;
    EXPECT_LE(steps.size(), 6) << machine->worker.name;
  }
}

// Longer than a segment of the commit log, and than the records that a worker keeps in memory.
// Two replicas of one stage, and more steps than a ledger keeps in memory.
class LongRunTest : public testing::Test {
 protected:
  void SetUp() override { cluster_.StartAllWorkers(); }

  static Scenario CreateScenario(const Oracle& oracle) {
    Scenario scenario = CreateFenmarkScenario(oracle);
    scenario.config.cluster.workers = {{"a"}, {"b"}};
    return scenario;
  }

  const Oracle oracle_ = ComputeOracle(CreateMinimalRun(
      1, "", {"training.steps=2400", "training.microbatches=1", "training.validate_every=0"}));
  Cluster cluster_{CreateScenario(oracle_), oracle_, 1};
};

TEST_F(LongRunTest, AWipedWorkerFetchesTheWholeLog) {
  cluster_.RunUntilCommit(Step(2350), 3600s);
  Machine& wiped = cluster_.GetMachine("a");
  cluster_.ReplaceDisk(wiped, {});
  cluster_.StartWorker(wiped);
  cluster_.RunUntilCommit(Step(2380));
  cluster_.RetireMachine(cluster_.GetMachine("b"), true);
  cluster_.RunUntilCommit(oracle_.GetFinalStep());
  EXPECT_EQ(StoreReader(wiped.disk, kStateDirectory).ReadCommits(Step(1)), oracle_.commits);
}

TEST_F(LongRunTest, AWorkerWithAHungDiskReportsNoEarlierCommitWhileItFetchesTheLog) {
  cluster_.RunUntilCommit(Step(600), 3600s);
  Machine& machine = cluster_.GetMachine("b");
  cluster_.CutPower(machine);
  cluster_.SetDiskFault(machine, DiskFault::kHung);
  cluster_.StartWorker(machine);
  RunStatus status;
  ASSERT_TRUE(cluster_.RunUntil(
      [&] {
        status = machine.process->GetNode().GetStatus();
        return status.phase != kStartingPhase || status.last_commit.has_value();
      },
      60s));
  EXPECT_EQ(status.phase, "training");
  EXPECT_GE(status.last_commit.value().step, Step(600));
}

}  // namespace
}  // namespace farpipe::simulation
