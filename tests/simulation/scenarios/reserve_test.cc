// Clusters with more replicas than shorten the step. All times are simulated.

#include <gtest/gtest.h>

#include "protocol/context.h"
#include "simulation/copied_fenmark.h"
#include "simulation/fault_campaign.h"
#include "simulation/fenmark_scenario.h"
#include "simulation/random_scenario.h"
#include "support/minimal_run.h"

namespace farpipe::simulation {
namespace {

// By then the surplus workers have become reserves.
constexpr Step kSettledStep(8);

bool IsReserve(const Machine& machine) {
  return machine.process &&
         !machine.process->GetNode().GetHostedStages().contains(Stage(machine.worker.stage));
}

bool IsReplica(const Machine& machine) { return machine.process && !IsReserve(machine); }

// The last three stages of `fenmark`, on 90 workers in two sites.
TEST(ReserveTest, FewFastWorkersComputeAndATenthIsLostWithinThreeSteps) {
  CopiedFenmark run({.copy_count = 10, .stage_count = 3}, 15);
  const CopiedFenmarkSteps steps = run.MeasureSteps(kSettledStep, kSettledStep + 3);
  const double gap_seconds = run.MeasureGapSeconds(run.DrawMachines(9));
  fmt::print(
      "step {:.2f} s; {:.1f} contributors, {:.1f} at half speed; {:.1f} updates; gap {:.2f} s\n",
      steps.step_seconds, steps.contributor_count, steps.slow_contributor_count, steps.update_count,
      gap_seconds);
  EXPECT_LE(steps.contributor_count, 3 * 18);
  EXPECT_EQ(steps.slow_contributor_count, 0);
  EXPECT_LE(steps.update_count, 3 * 22);
  EXPECT_LE(steps.auditing_contributor_count, 0.1 * steps.contributor_count);
  EXPECT_LE(gap_seconds, 3 * steps.step_seconds);
}

constexpr int kWorkerCount = 8;

// Stage 0 has 8 workers, of which 3 suffice for 2 microbatches.
Scenario CreateSmallScenario(const Oracle& oracle) {
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.thresholds.max_small_stage_replicas = 3;
  scenario.config.cluster.workers.clear();
  for (int index = 0; index < kWorkerCount; ++index) {
    scenario.config.cluster.workers.push_back({fmt::format("w{}", index), 0, "east"});
  }
  return scenario;
}

class SmallReserveTest : public testing::Test {
 protected:
  SmallReserveTest() {
    cluster_.StartAllWorkers();
    cluster_.RunUntilCommit(kSettledStep + 2);
  }

  void RunSteps(int count) { cluster_.RunUntilCommit(cluster_.checker().GetCommitStep() + count); }

  const Oracle oracle_ = ComputeFenmarkOracle(100, 2, 1);
  Cluster cluster_{CreateSmallScenario(oracle_), oracle_, 1};
};

TEST_F(SmallReserveTest, AReserveNeitherUpdatesNorSavesAndStatusShowsAStandby) {
  const MachineList reserves = cluster_.ListMachines(IsReserve);
  ASSERT_GE(reserves.size(), 3);
  cluster_.SetEventListener([&](const Machine& machine, const Event& event) {
    if (event.kind != EventKind::kUpdate && event.kind != EventKind::kSave) return;
    EXPECT_EQ(std::ranges::count(reserves, &machine), 0) << machine.worker.name;
  });
  Node& node = reserves.front()->process->GetNode();
  node.GetStatus();
  RunSteps(4);
  const RunStatus status = node.GetStatus();
  ASSERT_EQ(status.workers.size(), kWorkerCount);
  for (const WorkerStatus& worker : status.workers) {
    if (!IsReserve(cluster_.GetMachine(worker.name))) continue;
    EXPECT_EQ(worker.state, "standby");
    EXPECT_EQ(worker.error, "");
  }
}

// The parameter is the time for which the reserves are paused. The replica learns of the loss
// before them, or after the peer timeout is even alone. Neither exempts it from audits once they
// are back.
class LastReplicaTest : public testing::TestWithParam<Duration> {};

TEST_P(LastReplicaTest, CommitsNoStepThatAReserveHasNotAudited) {
  const Oracle oracle = ComputeFenmarkOracle(60, 2, 2);
  Scenario scenario = CreateSmallScenario(oracle);
  // These store the second copies, so that no commit waits for a reserve's disk.
  for (const char* name : {"a0", "a1", "a2"}) {
    scenario.config.cluster.workers.push_back({name, 1, "east"});
    scenario.max_stage_counts[name] = 1;
  }
  Cluster cluster(scenario, oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(kSettledStep + 2);
  const MachineList reserves = cluster.ListMachines(IsReserve);
  ASSERT_FALSE(reserves.empty());
  MachineList victims = cluster.ListMachines(
      [](const Machine& machine) { return IsReplica(machine) && machine.worker.stage == 0; });
  const Machine* survivor = victims.front();
  victims.erase(victims.begin());
  // The victims stay reachable until this worker has reported its closed sessions.
  Machine& witness = cluster.GetMachine("a0");
  cluster.SetPaused(witness, true);
  for (Machine* machine : victims) cluster.RetireMachine(*machine, /*has_power=*/true);
  cluster.RunFor(300ms);
  for (Machine* machine : reserves) {
    // The transfer of a state then takes as long as several steps.
    cluster.network().LimitMachineRate(machine->worker.name, 50);
    cluster.SetPaused(*machine, true);
  }
  cluster.SetPaused(witness, false);
  cluster.RunFor(GetParam());
  for (Machine* machine : reserves) cluster.SetPaused(*machine, false);
  const Step first_step = cluster.checker().GetCommitStep() + kMaxUncommittedSteps + 1;
  std::set<Step> audited_steps;
  cluster.SetEventListener([&](const Machine& machine, const Event& event) {
    if (event.kind == EventKind::kUpdate && event.stage == Stage(0) && &machine != survivor) {
      audited_steps.insert(event.step);
    }
    if (event.kind != EventKind::kCommit || event.step < first_step) return;
    EXPECT_TRUE(audited_steps.contains(event.step)) << event.step.value();
  });
  cluster.RunUntilCommit(first_step + 8);
}

INSTANTIATE_TEST_SUITE_P(Delays, LastReplicaTest, testing::Values(400ms, 3s));

TEST_F(SmallReserveTest, AReserveReplacesAReplicaThatHasBecomeSlow) {
  Machine& straggler = *cluster_.ListMachines(IsReplica).back();
  ASSERT_NE(straggler.worker.name, "w0");  // The leader stays.
  const size_t replica_count = cluster_.ListMachines(IsReplica).size();
  straggler.worker.speed = 0.3;
  RunSteps(30);
  EXPECT_TRUE(IsReserve(straggler));
  EXPECT_GE(cluster_.ListMachines(IsReplica).size(), 3);
  EXPECT_LE(cluster_.ListMachines(IsReplica).size(), replica_count);
}

TEST_F(SmallReserveTest, AReserveIsTimedAgainAndComputesIfItHasBecomeFast) {
  const MachineList reserves = cluster_.ListMachines(IsReserve);
  ASSERT_FALSE(reserves.empty());
  for (Machine* machine : reserves) machine->worker.speed = 8;
  bool has_contributed = false;
  cluster_.SetEventListener([&](const Machine& machine, const Event& event) {
    has_contributed |= event.kind == EventKind::kAdd && std::ranges::count(reserves, &machine) > 0;
  });
  cluster_.RunUntilCommit(Step(90));
  EXPECT_TRUE(has_contributed);
}

// A spare has several audits, each of which takes 0.11 s at speed 1.
TEST(ReserveTest, ACommitWaitsOnlyForTheStartedAuditOfASpareThatHasSlowedDown) {
  constexpr double kSlowdown = 40;
  const Oracle oracle = ComputeFenmarkOracle(14, 16, 1);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.costs.job_durations["update"] = 600ms;
  scenario.config.cluster.workers.clear();
  for (int index = 0; index < 20; ++index) {
    scenario.config.cluster.workers.push_back({fmt::format("w{}", index), 0, "east"});
  }
  Cluster cluster(scenario, oracle, 1);
  std::set<const Machine*> contributors;
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(kSettledStep);
  cluster.SetEventListener([&](const Machine& machine, const Event& event) {
    if (event.kind == EventKind::kAdd) contributors.insert(&machine);
  });
  const double step_seconds = GetMeanStepSeconds(cluster, kSettledStep, kSettledStep + 2);
  const MachineList spares = cluster.ListMachines([&](const Machine& machine) {
    return IsReplica(machine) && !contributors.contains(&machine);
  });
  ASSERT_FALSE(spares.empty());
  for (Machine* spare : spares) spare->worker.speed /= kSlowdown;
  for (Step step = kSettledStep + 3; step <= kSettledStep + 5; ++step) {
    EXPECT_LE(GetMeanStepSeconds(cluster, step - 1, step), step_seconds + 1.3 * kSlowdown * 0.11);
  }
}

// Runs one of the usual campaigns, whose faults begin once there are reserves. Returns whether
// there were any: a site of slow workers may need them all.
bool RunReserveCampaign(uint64_t seed) {
  SeededRandom random({seed});
  const int stage_count = random.DrawInteger(1, 2);
  const Oracle oracle = ComputeOracle(CreateMinimalRun(
      stage_count, "scalar",
      {"training.steps=18", fmt::format("training.microbatches={}", random.DrawInteger(1, 3)),
       fmt::format("training.update_delay={}", random.DrawInteger(0, 1)),
       "training.validate_every=4", "training.validation_microbatches=2"}));
  Scenario scenario = DrawScenario(*oracle.definition, random);
  scenario.thresholds.max_small_stage_replicas = 2;
  scenario.config.runtime.rebalance_delay_ms = random.DrawElement<int>({100, 60000});
  std::vector<WorkerConfig>& workers = scenario.config.cluster.workers;
  for (int stage = 0; stage < stage_count; ++stage) {
    WorkerConfig worker = *std::ranges::find(workers, stage, &WorkerConfig::stage);
    for (int copy = 0; copy < 6; ++copy) {
      worker.name = fmt::format("s{}r{}", stage, copy);
      workers.push_back(worker);
    }
  }
  Cluster cluster(std::move(scenario), oracle, seed);
  cluster.StartAllWorkers();
  const auto has_reserve = [&] { return !cluster.ListMachines(IsReserve).empty(); };
  cluster.RunUntil([&] { return has_reserve() || cluster.checker().GetCommitStep() >= Step(12); },
                   600s);
  const bool had_reserve = has_reserve();
  const std::array campaigns = {RunFaultCampaign, RunDrainCampaign, RunForkCampaign};
  campaigns.at(seed % campaigns.size())(cluster);
  return had_reserve;
}

TEST(ReserveTest, RandomFaultsDrainsAndForksCostOnlyTime) {
  constexpr uint64_t kSeedCount = 24;
  uint64_t reserve_seed_count = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    EXPECT_NO_THROW(reserve_seed_count += RunReserveCampaign(seed) ? 1 : 0) << "seed " << seed;
  }
  EXPECT_GE(reserve_seed_count, kSeedCount / 2);
}

}  // namespace
}  // namespace farpipe::simulation
