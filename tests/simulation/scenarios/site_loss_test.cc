// What the loss, the return and the outage of a site cost, in simulated time.

#include <gtest/gtest.h>

#include "protocol/context.h"
#include "simulation/fenmark_scenario.h"
#include "simulation/seed_runner.h"
#include "simulation/site_loss_scenario.h"

namespace farpipe::simulation {
namespace {

const Oracle& GetOracle() {
  static const Oracle oracle = ComputeFenmarkOracle(50);
  return oracle;
}

// The sums of the large job have several segments.
const Oracle& GetSegmentedOracle() {
  static const Oracle oracle = ComputeFenmarkOracle(30, 64, 8, kMinimalGroupParameterCount);
  return oracle;
}

// Returns the stages of which some worker has a state without hosting them.
std::set<int> ListStandbyStages(Cluster& cluster) {
  std::set<int> stages;
  for (const Machine* machine : cluster.ListMachines()) {
    for (Stage stage; stage < Stage(8); ++stage) {
      const Node& node = machine->process->GetNode();
      if (node.FindNewestStateInfo(stage) != nullptr && !node.GetHostedStages().contains(stage)) {
        stages.insert(stage.value());
      }
    }
  }
  return stages;
}

TEST(SiteLossTest, FenmarkResumesWithinThreeStepsAndRegainsItsGoodput) {
  SiteLossExperiment experiment(CreateJobScenario(GetOracle(), "fenmark"), GetOracle(), 1);
  const double step_seconds = experiment.step_seconds();
  EXPECT_EQ(ListStandbyStages(experiment.cluster()).size(), 8);
  experiment.RunIntoStep(0.5);
  EXPECT_LE(experiment.LoseSite("central"), 3 * step_seconds);
  EXPECT_GE(step_seconds / experiment.MeasureStepSeconds(4), 0.6);
  experiment.RestoreSite("central", /*has_disks=*/false);
  experiment.RunUntilAgreed(experiment.GetAgreedStep() + 4);
  EXPECT_GE(step_seconds / experiment.MeasureStepSeconds(5), 0.95);
}

// A stored run of release 0.3.1 has one segment per sum.
TEST(SiteLossTest, TheLargeJobResumesWithinTenStepsJustAfterACommit) {
  SiteLossExperiment experiment(CreateJobScenario(GetOracle(), "fenmark-1300m"), GetOracle(), 1);
  experiment.RunUntilAgreed(Step(21));
  experiment.RunIntoStep(0.1);
  EXPECT_LE(experiment.LoseSite("east"), 10 * experiment.step_seconds());
}

TEST(SiteLossTest, TheLargeJobWithSegmentsResumesWithinTenStepsJustAfterACommit) {
  const Oracle& oracle = GetSegmentedOracle();
  SiteLossExperiment experiment(CreateJobScenario(oracle, "fenmark-1300m"), oracle, 1);
  experiment.RunUntilAgreed(Step(21));
  experiment.RunIntoStep(0.1);
  EXPECT_LE(experiment.LoseSite("east"), 10 * experiment.step_seconds());
}

// With the measured task times, a link cannot carry two stages' totals and their states too. No
// step has been saved yet, so a stage without a current standby would cause a replay from step 1.
TEST(SiteLossTest, TheLargeJobHasAllItsStandbysBeforeItsFirstCommit) {
  const Oracle& oracle = GetSegmentedOracle();
  Scenario scenario = CreateJobScenario(oracle, "fenmark-1300m");
  scenario.costs.job_durations = {{"forward", 17ms}, {"backward", 19ms}, {"weight_gradient", 17ms},
                                  {"sum", 20ms},     {"update", 180ms},  {"load", 10ms}};
  Cluster cluster(scenario, oracle, 1);
  Step newest_step;
  std::optional<Step> oldest_replayed_step;
  cluster.SetEventListener([&](const Machine& /*machine*/, const Event& event) {
    if (event.kind != EventKind::kAdd) return;
    newest_step = std::max(newest_step, event.step);
    if (oldest_replayed_step) oldest_replayed_step = std::min(*oldest_replayed_step, event.step);
  });
  cluster.StartAllWorkers();
  ASSERT_TRUE(cluster.RunUntil([&] { return newest_step == Step(5); }, 60s));
  const Duration step_duration = cluster.world().queue.GetTime() / 4;
  EXPECT_EQ(ListStandbyStages(cluster).size(), 8);
  for (Machine* machine : cluster.ListMachines()) {
    if (machine->worker.site == "central") cluster.CutPower(*machine);
  }
  oldest_replayed_step = newest_step;
  cluster.RunUntilCommit(Step(5), 10 * step_duration);
  EXPECT_GE(oldest_replayed_step, Step(4));
}

// Two totals take 80% of such a step on a link. A standby that were added after the first step
// would have to fetch its state in the rest.
TEST(SiteLossTest, TheLargeJobBeginsWithAllItsStandbysOnFasterMachines) {
  const Oracle& oracle = GetSegmentedOracle();
  Scenario scenario = CreateJobScenario(oracle, "fenmark-1300m");
  // Tasks and links are 3 times as slow, because the coordinator's intervals are not scaled.
  scenario.costs.job_durations = {{"forward", 42ms}, {"backward", 42ms}, {"weight_gradient", 42ms},
                                  {"sum", 36ms},     {"update", 420ms},  {"load", 10ms}};
  for (LinkConfig& link : scenario.config.cluster.links) link.mbit_per_second /= 3;
  Cluster cluster(scenario, oracle, 1);
  Step newest_step;
  cluster.SetEventListener([&](const Machine& /*machine*/, const Event& event) {
    if (event.kind == EventKind::kAdd) newest_step = std::max(newest_step, event.step);
  });
  cluster.StartAllWorkers();
  ASSERT_TRUE(cluster.RunUntil([&] { return newest_step == Step(2); }, 60s));
  EXPECT_EQ(ListStandbyStages(cluster).size(), 8);
}

// A stall would cost the whole outage.
TEST(SiteLossTest, AnOutageCostsNoMoreThanAStall) {
  SiteLossExperiment experiment(CreateJobScenario(GetOracle(), "fenmark"), GetOracle(), 1);
  EXPECT_LE(experiment.MeasureOutageSeconds("central", 15s), 1.1 * 15);
}

// A total would take the link for several steps.
TEST(SiteLossTest, WithoutStandbysEverySavedStepIsMirrored) {
  const Oracle oracle = ComputeFenmarkOracle(40, 8, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster.workers = {
      {"s0a", 0, "east"}, {"s0b", 0, "east"}, {"s1a", 1, "west"}, {"s1b", 1, "west"}};
  scenario.config.runtime.commit_every = 3;
  scenario.costs.get_object_bytes = [](const ObjectKey& key) {
    return key.kind == ObjectKind::kSum ? 50e6 : 100e3;
  };
  Cluster cluster(scenario, oracle, 1);
  Step oldest_replayed_step = oracle.GetFinalStep();
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(21));
  EXPECT_EQ(cluster.GetMachine("s0a").process->GetNode().FindNewestStateInfo(Stage(1)), nullptr);
  EXPECT_EQ(cluster.GetMachine("s0b").process->GetNode().FindNewestStateInfo(Stage(1)), nullptr);
  cluster.SetEventListener([&](const Machine& /*machine*/, const Event& event) {
    if (event.kind == EventKind::kUpdate) {
      oldest_replayed_step = std::min(oldest_replayed_step, event.step);
    }
  });
  for (const char* name : {"s1a", "s1b"}) cluster.CutPower(cluster.GetMachine(name));
  cluster.RunUntilCommit(Step(24));
  EXPECT_GT(oldest_replayed_step, Step(18));
}

// Its unaudited commits could contradict those of the others, which would end the run.
TEST(SiteLossTest, AMachineThatIsCutOffAloneTakesOverNothing) {
  const Oracle oracle = ComputeFenmarkOracle(30, 4, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster.workers = {{"s0a", 0, "east"}, {"s1a", 1, "west"}, {"s1b", 1, "west"}};
  Cluster cluster(scenario, oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(12));
  cluster.IsolateSite("east");
  cluster.RunUntilCommit(Step(20));
  Machine& machine = cluster.GetMachine("s0a");
  for (const bool restarts : {false, true}) {
    if (restarts) cluster.KillWorker(machine);
    cluster.StartWorker(machine);
    cluster.RunFor(120s);
    ASSERT_TRUE(machine.process);
    EXPECT_EQ(machine.process->GetNode().GetHostedStages(), std::set{Stage(0)});
    EXPECT_LE(cluster.checker().GetLogEnd(machine), Step(13));
  }
}

// Each is half of the machines. An operator who knows that one is gone has it forgotten.
TEST(SiteLossTest, NeitherOfTwoMachinesTakesOverUntilTheOtherIsForgotten) {
  const Oracle oracle = ComputeFenmarkOracle(30, 4, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster.workers = {{"s0a", 0, "east"}, {"s1a", 1, "west"}};
  scenario.config.runtime.rebalance_delay_ms = 1000;
  // Otherwise each would be the other's guest from the start.
  scenario.max_stage_counts = {{"s1a", 1}};
  Cluster cluster(scenario, oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(1));
  const Machine& machine = cluster.GetMachine("s0a");
  ASSERT_EQ(machine.process->GetNode().GetHostedStages(), std::set{Stage(0)});
  cluster.IsolateSite("east");
  cluster.RunFor(120s);
  ASSERT_TRUE(machine.process);
  Node& node = machine.process->GetNode();
  EXPECT_EQ(node.GetHostedStages(), std::set{Stage(0)});
  EXPECT_LE(cluster.checker().GetCommitStep(), Step(3));
  node.ForgetWorker("s1a");
  cluster.RunUntilCommit(Step(6));
}

// Stage 1's standby is ready long before its second host has the state.
TEST(SiteLossTest, HalfOfTheMachinesAgreeOnlyOnAuditedSteps) {
  const Oracle oracle = ComputeFenmarkOracle(60, 4, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster.workers = {
      {"s0a", 0, "east"}, {"s0b", 0, "east"}, {"s1a", 1, "west"}, {"s1b", 1, "west"}};
  scenario.config.runtime.commit_every = 3;
  scenario.costs.site_mbit_per_second = 100;
  Cluster cluster(scenario, oracle, 1);
  std::map<Step, std::set<WorkerName>> authors;
  cluster.SetEventListener([&](const Machine& machine, const Event& event) {
    if (event.kind != EventKind::kUpdate || event.stage != Stage(1)) return;
    authors[event.step].insert(machine.worker.name);
    // An update needs the agreement on that step.
    if (const Step step = event.step - kMaxUncommittedSteps; step > Step(0)) {
      EXPECT_GE(authors[step].size(), 2) << step.value();
    }
  });
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(18));
  for (const char* name : {"s1a", "s1b"}) cluster.CutPower(cluster.GetMachine(name));
  cluster.RunUntilCommit(Step(30));
}

// The two workers of the west were down at the end of the run.
TEST(SiteLossTest, WorkersThatMissedTheEndRepeatNoStep) {
  const Oracle oracle = ComputeFenmarkOracle(12, 4, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster.workers = {{"s0a", 0, "west"},
                                     {"s0b", 0, "west"},
                                     {"s0c", 0, "east"},
                                     {"s1a", 1, "east"},
                                     {"s1b", 1, "east"}};
  Cluster cluster(scenario, oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(6));
  for (const char* name : {"s0a", "s0b"}) cluster.KillWorker(cluster.GetMachine(name));
  const auto is_running = [](const Machine& machine) { return !!machine.process; };
  ASSERT_TRUE(cluster.RunUntil([&] { return cluster.ListMachines(is_running).empty(); }, 600s));
  int update_count = 0;
  cluster.SetEventListener([&](const Machine& /*machine*/, const Event& event) {
    if (event.kind == EventKind::kUpdate) ++update_count;
  });
  for (const char* name : {"s0a", "s0b"}) cluster.StartWorker(cluster.GetMachine(name));
  cluster.RunFor(200s);
  EXPECT_EQ(update_count, 0);
  ASSERT_EQ(cluster.ListMachines(is_running).size(), 2);
  for (const char* absent : {"s0c", "s1a", "s1b"}) {
    for (Machine* machine : cluster.ListMachines(is_running)) {
      machine->process->GetNode().ForgetWorker(absent);
    }
  }
  EXPECT_TRUE(cluster.RunUntil([&] { return update_count > 0; }, 60s));
}

// Workers that have drained are not cut off, so the rest need not wait for them.
TEST(SiteLossTest, TheRestTakesOverAtOnceAfterMostWorkersHaveDrained) {
  const Oracle oracle = ComputeFenmarkOracle(60, 4, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster.workers = {{"s0a", 0, "east"},
                                     {"s0b", 0, "east"},
                                     {"s1a", 1, "east"},
                                     {"s1b", 1, "east"},
                                     {"s1c", 1, "east"}};
  scenario.config.runtime.replay_delay_ms = 3'600'000;
  Cluster cluster(scenario, oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(5));
  for (const char* name : {"s1a", "s1b", "s1c"}) cluster.DrainWorker(cluster.GetMachine(name));
  cluster.RunUntilCommit(Step(30), 120s);
  EXPECT_FALSE(cluster.GetMachine("s1a").process);
}

TEST(SiteLossTest, RandomFaultsOfSitesAreSafeAndLive) {
  const SeedResults results = RunSeeds(0, 16, 1, TraceLevel::kNone, HardwareFaults::kLostSites);
  for (const auto& [seed, failure] : results.failures) ADD_FAILURE() << seed << ": " << failure;
  EXPECT_GT(results.commit_count, 16 * 19);
}

}  // namespace
}  // namespace farpipe::simulation
