// A less busy site computes a share of the neighbouring site's stage, on `fenmark`'s links and in
// simulated time. The safety checker compares every commit with the oracle.

#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"
#include "simulation/site_loss_scenario.h"

namespace farpipe::simulation {
namespace {

const Oracle& GetOracle() {
  static const Oracle oracle = ComputeFenmarkOracle(40, 32, 4);
  return oracle;
}

// Central has the two middle stages, and is slow.
Scenario CreateScenario() {
  Scenario scenario = CreateJobScenario(GetOracle(), "fenmark");
  scenario.costs.last_stage_factor = 1;
  scenario.config.cluster.workers.clear();
  for (int stage = 0; stage < 4; ++stage) {
    const std::string site = stage == 0 ? "east" : stage == 3 ? "west" : "central";
    for (const char* suffix : {"a", "b"}) {
      scenario.config.cluster.workers.push_back(
          {fmt::format("s{}{}", stage, suffix), stage, site, site == "central" ? 0.4 : 1});
    }
  }
  scenario.config.runtime.rebalance_delay_ms = 10'000;
  return scenario;
}

// The stages that workers outside central host although their home is there.
std::set<int> ListSharedStages(Cluster& cluster) {
  std::set<int> stages;
  for (const Machine* machine : cluster.ListMachines()) {
    if (machine->worker.site == "central" || machine->process == nullptr) continue;
    for (const Stage stage : machine->process->GetNode().GetHostedStages()) {
      if (stage == Stage(1) || stage == Stage(2)) stages.insert(stage.value());
    }
  }
  return stages;
}

void SetCentralLinkRates(Cluster& cluster, double mbit_per_second) {
  for (const char* site : {"east", "west"}) {
    cluster.network().SetLinkRate("central", site, mbit_per_second);
    cluster.network().SetLinkRate(site, "central", mbit_per_second);
  }
}

// Without a configured rate a link is not known to be fast.
double MeasureUnsharedStepSeconds() {
  static const double seconds = [] {
    Scenario scenario = CreateScenario();
    scenario.hides_link_rates = true;
    SiteLossExperiment experiment(scenario, GetOracle(), 1);
    EXPECT_TRUE(ListSharedStages(experiment.cluster()).empty());
    return experiment.step_seconds();
  }();
  return seconds;
}

class SharedStageTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_EQ(ListSharedStages(cluster_), (std::set{1, 2})); }

  SiteLossExperiment experiment_{CreateScenario(), GetOracle(), 1};
  Cluster& cluster_ = experiment_.cluster();
};

TEST_F(SharedStageTest, NeighboursRelieveASlowSiteUntilItIsFast) {
  EXPECT_LE(experiment_.step_seconds(), 0.85 * MeasureUnsharedStepSeconds());
  // At equal speeds a present guest would stay, because a later stage waits longer for the fill.
  for (Machine* machine : cluster_.ListMachines()) {
    if (machine->worker.site == "central") machine->worker.speed = 1.25;
  }
  experiment_.RunUntilAgreed(experiment_.GetAgreedStep() + 8);
  EXPECT_TRUE(ListSharedStages(cluster_).empty());
}

TEST_F(SharedStageTest, ADeadGuestCostsNoMoreThanItsGain) {
  experiment_.RunIntoStep(0.5);
  for (Machine* machine : cluster_.ListMachines()) {
    if (machine->worker.site == "west" &&
        machine->process->GetNode().GetHostedStages().contains(Stage(2))) {
      cluster_.RetireMachine(*machine, /*has_power=*/false);
      break;
    }
  }
  EXPECT_LE(experiment_.MeasureStepSeconds(4), 1.05 * MeasureUnsharedStepSeconds());
}

// The activations then take longer than the tasks, and the sums of the guests would add to that.
TEST_F(SharedStageTest, GuestsLeaveALinkThatBecomesSlow) {
  SetCentralLinkRates(cluster_, 10);
  experiment_.RunUntilAgreed(experiment_.GetAgreedStep() + 6);
  EXPECT_TRUE(ListSharedStages(cluster_).empty());
}

class SharedStageSiteLossTest : public SharedStageTest,
                                public testing::WithParamInterface<const char*> {};

TEST_P(SharedStageSiteLossTest, TheRunResumesWithinThreeSteps) {
  experiment_.RunIntoStep(0.5);
  EXPECT_LE(experiment_.LoseSite(GetParam()), 3 * MeasureUnsharedStepSeconds());
}

INSTANTIATE_TEST_SUITE_P(Sites, SharedStageSiteLossTest, testing::Values("central", "west"));

// The comparison is a cluster in which central has been slow from the start.
TEST(SharedStageStartTest, ASiteThatBecomesSlowIsRelievedWithinEightSteps) {
  Cluster adapted(CreateScenario(), GetOracle(), 1);
  adapted.StartAllWorkers();
  const double adapted_seconds = GetMeanStepSeconds(adapted, Step(4), Step(8));

  Cluster cluster(CreateScenario(), GetOracle(), 1);
  const MachineList central =
      cluster.ListMachines([](const Machine& machine) { return machine.worker.site == "central"; });
  for (Machine* machine : central) machine->worker.speed *= 3;
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(3));
  ASSERT_TRUE(ListSharedStages(cluster).empty());
  for (Machine* machine : central) machine->worker.speed /= 3;
  const double step_seconds = GetMeanStepSeconds(cluster, Step(11), Step(15));
  fmt::print("{:.2f} s; adapted {:.2f} s\n", step_seconds, adapted_seconds);
  EXPECT_GE(adapted_seconds / step_seconds, 0.95);
}

// Until its guest has the state, only the standby could continue the stage.
TEST(SharedStageStartTest, EveryStageHasAStateInASecondSiteWhileGuestsAreAdded) {
  Cluster cluster(CreateScenario(), GetOracle(), 1);
  cluster.StartAllWorkers();
  const auto count_sites = [&](Stage stage) {
    std::set<std::string> sites;
    for (const Machine* machine : cluster.ListMachines()) {
      if (machine->process->GetNode().FindNewestStateInfo(stage) != nullptr) {
        sites.insert(machine->worker.site);
      }
    }
    return sites.size();
  };
  // The standbys are chosen during the first step.
  ASSERT_TRUE(cluster.RunUntil(
      [&] { return count_sites(Stage(1)) > 1 && count_sites(Stage(2)) > 1; }, 60s));
  ASSERT_TRUE(ListSharedStages(cluster).empty());
  while (cluster.checker().GetCommitStep() < Step(5)) {
    for (const int stage : {1, 2}) ASSERT_GE(count_sites(Stage(stage)), 2) << stage;
    cluster.RunFor(50ms);
  }
  EXPECT_EQ(ListSharedStages(cluster), (std::set{1, 2}));
}

}  // namespace
}  // namespace farpipe::simulation
