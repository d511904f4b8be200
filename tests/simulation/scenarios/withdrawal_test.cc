// A replica for which commits would wait gives up its stage, unless the audits need it.

#include <gmock/gmock.h>

#include "protocol/commit/audit_quorum.h"
#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Worker "b0x" is in site b and hosts stage 0.
class WithdrawalTest : public testing::Test {
 protected:
  Cluster& StartCluster(
      const std::vector<WorkerName>& names, double mbit_per_second, int stage_count = 1,
      const std::function<void(Scenario&)>& adjust = [](Scenario&) {}) {
    oracle_ = ComputeFenmarkOracle(1000, microbatch_count_, stage_count);
    Scenario scenario = CreateFenmarkScenario(*oracle_);
    scenario.config.cluster = {{}, {{{"a", "b"}, mbit_per_second, 40}}};
    for (const WorkerName& name : names) {
      scenario.config.cluster.workers.push_back({name, name[1] - '0', name.substr(0, 1)});
    }
    scenario.config.runtime.snapshot_every = 50;
    scenario.config.runtime.peer_timeout_ms = 8000;
    scenario.hides_link_rates = true;
    adjust(scenario);
    cluster_.emplace(std::move(scenario), *oracle_, 1).StartAllWorkers();
    return *cluster_;
  }

  Node& GetNode(const WorkerName& name) { return cluster_->GetMachine(name).process->GetNode(); }

  void RunUntilWithdrawn(const WorkerName& name) {
    ASSERT_TRUE(cluster_->RunUntil([&] { return GetNode(name).GetHostedStages().empty(); }, 300s));
  }

  double MeasureStepSeconds() {
    const Step step = cluster_->checker().GetCommitStep();
    return GetMeanStepSeconds(*cluster_, step + 5, step + 25);
  }

  // Site a alone needs about half of it.
  static constexpr double kMaxStepSeconds = 1;

  int microbatch_count_ = 2;
  std::optional<Oracle> oracle_;
  std::optional<Cluster> cluster_;
};

TEST_F(WithdrawalTest, AReplicaBehindASlowLinkLeavesAndItsSiteGetsMirrors) {
  Cluster& cluster = StartCluster({"a0", "a0x", "b0"}, 10);
  RunUntilWithdrawn("b0");
  EXPECT_LT(MeasureStepSeconds(), kMaxStepSeconds);
  ASSERT_TRUE(cluster.RunUntil(
      [&] {
        cluster.RunFor(1s);
        const RunStatus status = GetNode("a0").GetStatus();
        return !status.site_losses.empty() && status.site_losses.front().resume_step >= Step(50);
      },
      200s));
  const WorkerStatus worker = GetNode("a0").GetStatus().workers.back();
  EXPECT_EQ(worker.state, "standby");
  EXPECT_THAT(worker.error, HasSubstr("commits waited"));
}

// The sites are equal at the start. Site b gets the whole share, and keeps it when "a0x" joins.
TEST_F(WithdrawalTest, AReplicaThatComputesAloneLeavesUnlessTheOthersAreSlowerThanItsLink) {
  for (const double speed : {1.0, 0.05}) {
    SCOPED_TRACE(speed);
    // With 2 microbatches, the audit alone would take site a as long as the step.
    microbatch_count_ = speed == 1 ? 2 : 16;
    Cluster& cluster = StartCluster({"a0", "b0"}, 10, 1, [&](Scenario& scenario) {
      scenario.config.cluster.workers.front().speed = speed;
      scenario.hides_link_rates = false;
    });
    int update_count = 0;
    cluster.SetEventListener([&](const Machine& machine, const Event& event) {
      if (machine.worker.name == "b0" && event.kind == EventKind::kUpdate) ++update_count;
    });
    cluster.RunFor(1s);
    cluster.StartWorker(cluster.AddMachine({"a0x", 0, "a", speed}));
    EXPECT_EQ(cluster.RunUntil([&] { return GetNode("b0").GetHostedStages().empty(); }, 200s),
              speed == 1);
    if (speed == 1) {
      EXPECT_LE(update_count, 6);
    }
    cluster.RunUntilCommit(cluster.checker().GetCommitStep() + 5);
  }
}

TEST_F(WithdrawalTest, ItReturnsWhenTheStageNeedsAnAuditor) {
  Cluster& cluster = StartCluster({"a0", "a0x", "b0"}, 10);
  RunUntilWithdrawn("b0");
  cluster.KillWorker(cluster.GetMachine("a0x"));
  cluster.RunFor(10s);
  EXPECT_THAT(GetNode("b0").GetHostedStages(), ElementsAre(Stage(0)));
  cluster.StartAllWorkers();
  RunUntilWithdrawn("b0");
}

// The workers of stage 1 take the second copies of stage 0, but lack the memory to audit it.
TEST_F(WithdrawalTest, NoStepIsUnauditedWhileItReturns) {
  Cluster& cluster = StartCluster({"a0", "a0x", "a1", "a1x", "b0"}, 10, 2, [](Scenario& scenario) {
    scenario.max_stage_counts = {{"a1", 1}, {"a1x", 1}};
  });
  RunUntilWithdrawn("b0");
  cluster.RunUntilCommit(cluster.checker().GetCommitStep() + 20);
  cluster.KillWorker(cluster.GetMachine("a0x"));
  const Step first_lone_step = cluster.checker().GetCommitStep() + 4;
  Step audited_step = first_lone_step - 1;
  cluster.SetEventListener([&](const Machine& machine, const Event& event) {
    if (machine.worker.name == "b0" && event.kind == EventKind::kUpdate) {
      audited_step = std::max(audited_step, event.step);
    }
    ASSERT_LE(cluster.checker().GetCommitStep(), audited_step);
  });
  cluster.RunUntilCommit(first_lone_step + 2);
}

// The bound of 9 steps ends only for a slow link.
TEST_F(WithdrawalTest, AReplicaWithASlowCpuStays) {
  for (const int stage_count : {1, 2}) {
    const std::vector<WorkerName> names = stage_count == 1
                                              ? std::vector<WorkerName>{"a0", "a0x", "b0"}
                                              : std::vector<WorkerName>{"a0", "a1", "a1x", "b0"};
    Cluster& cluster = StartCluster(names, 1000, stage_count);
    cluster.GetMachine("b0").worker.speed = 0.02;
    EXPECT_FALSE(cluster.RunUntil([&] { return GetNode("b0").GetHostedStages().empty(); }, 100s))
        << stage_count;
    EXPECT_GT(cluster.checker().GetCommitStep(), Step(5));
  }
}

// No other machine has the memory to audit stage 1, so its commits wait, as for any auditor.
TEST_F(WithdrawalTest, TheOnlyPossibleAuditorStaysInACrashLoop) {
  Cluster& cluster = StartCluster({"a0", "a0x", "a1", "a1x"}, 200, 2, [](Scenario& scenario) {
    scenario.costs.site_mbit_per_second = 100;
    scenario.max_stage_counts = {{"a0", 1}, {"a0x", 1}};
  });
  cluster.RunUntilCommit(Step(2));
  Machine& machine = cluster.GetMachine("a1x");
  for (int count = 0; count < 20; ++count) {
    cluster.KillWorker(machine);
    cluster.StartWorker(machine);
    cluster.RunFor(1500ms);
    ASSERT_THAT(GetNode("a1x").GetHostedStages(), ElementsAre(Stage(1)));
  }
  const Step step = cluster.checker().GetCommitStep();
  // The steps that a1 had computed, and its lead over a joiner.
  EXPECT_LE(step, Step(4) + kMaxUnauditedLeadSteps);
  cluster.RunUntilCommit(step + 3);
}

TEST_F(WithdrawalTest, TheOnlyPossibleAuditorStays) {
  Cluster& cluster = StartCluster({"a0", "b0"}, 10);
  EXPECT_FALSE(cluster.RunUntil([&] { return GetNode("b0").GetHostedStages().empty(); }, 200s));
  EXPECT_GT(cluster.checker().GetCommitStep(), Step(10));
}

TEST_F(WithdrawalTest, GuestsAuditInsteadOfADistantSite) {
  Cluster& cluster = StartCluster({"a0", "a1", "b0", "b1"}, 10, 2);
  const auto count_stages = [&](const std::string& site) {
    return GetNode(site + "0").GetHostedStages().size() +
           GetNode(site + "1").GetHostedStages().size();
  };
  // Either site may be the one that computes.
  ASSERT_TRUE(cluster.RunUntil([&] { return count_stages("a") * count_stages("b") == 0; }, 300s));
  EXPECT_EQ(count_stages("a") + count_stages("b"), 4);
  EXPECT_LT(MeasureStepSeconds(), 2 * kMaxStepSeconds);
}

TEST_F(WithdrawalTest, ItReturnsOnceItsLinkIsRepaired) {
  Cluster& cluster = StartCluster({"a0", "a0x", "b0"}, 1000);
  cluster.RunUntilCommit(Step(20));
  ASSERT_THAT(GetNode("b0").GetHostedStages(), ElementsAre(Stage(0)));
  cluster.network().LimitMachineRate("b0", 10);
  RunUntilWithdrawn("b0");
  EXPECT_LT(MeasureStepSeconds(), kMaxStepSeconds);
  cluster.network().LimitMachineRate("b0", 1000);
  EXPECT_TRUE(cluster.RunUntil([&] { return !GetNode("b0").GetHostedStages().empty(); }, 310s));
}

TEST_F(WithdrawalTest, AHungDiskInASecondSiteDelaysNoCommit) {
  Cluster& cluster = StartCluster({"a0", "a0x", "b0"}, 1000);
  cluster.RunUntilCommit(Step(5));
  cluster.SetDiskFault(cluster.GetMachine("b0"), DiskFault::kHung);
  EXPECT_LT(MeasureStepSeconds(), kMaxStepSeconds);
}

TEST_F(WithdrawalTest, ACrashLoopInASecondSiteDelaysNoCommit) {
  Cluster& cluster = StartCluster({"a0", "a0x", "b0"}, 200);
  cluster.RunUntilCommit(Step(5));
  Machine& machine = cluster.GetMachine("b0");
  machine.worker.speed = 0.01;
  Step step;
  for (int count = 0; count < 20; ++count) {
    if (count == 10) step = cluster.checker().GetCommitStep();
    cluster.KillWorker(machine);
    cluster.StartWorker(machine);
    cluster.RunFor(4s);
  }
  EXPECT_THAT(GetNode("b0").GetHostedStages(), IsEmpty());
  EXPECT_GT(cluster.checker().GetCommitStep() - step, 40 / kMaxStepSeconds);
}

// It starts no job, because no process outlasts the transfer of its state.
TEST_F(WithdrawalTest, ACrashLoopDuringACatchUpIsRecognized) {
  Cluster& cluster = StartCluster({"a0", "a0x", "b0"}, 20);
  Machine& machine = cluster.GetMachine("b0");
  cluster.KillWorker(machine);
  cluster.RunUntilCommit(Step(20));
  for (int count = 0; count < 5; ++count) {
    cluster.KillWorker(machine);
    cluster.StartWorker(machine);
    cluster.RunFor(3s);
  }
  EXPECT_THAT(GetNode("b0").GetHostedStages(), IsEmpty());
  EXPECT_THAT(GetNode("a0").GetStatus().workers.back().error, HasSubstr("keeps restarting"));
}

}  // namespace
}  // namespace farpipe::simulation
