// Which guests a stage keeps after it has lost its home workers. All times are simulated.

#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

std::set<WorkerName> ListHosts(Cluster& cluster, Stage stage) {
  std::set<WorkerName> hosts;
  for (const Machine* machine : cluster.ListMachines()) {
    if (machine->process != nullptr &&
        machine->process->GetNode().GetHostedStages().contains(stage)) {
      hosts.insert(machine->worker.name);
    }
  }
  return hosts;
}

// The parameter is the index of the guest that is slow for three steps.
class GuestRetentionTest : public testing::TestWithParam<int> {};

TEST_P(GuestRetentionTest, AReplicaThatIsAddedForSpeedDoesNotReplaceARequiredGuest) {
  const Oracle oracle = ComputeFenmarkOracle(20, 6, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.runtime.rebalance_delay_ms = 200;
  scenario.config.cluster.workers = {
      {"a", 0, "east"}, {"b", 0, "east"}, {"c", 0, "east"}, {"d", 0, "east"}, {"e", 1, "east"}};
  Cluster cluster(std::move(scenario), oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(4));
  cluster.RetireMachine(cluster.GetMachine("e"), true);
  cluster.RunUntilCommit(Step(8));
  const std::set<WorkerName> guests = ListHosts(cluster, Stage(1));
  ASSERT_EQ(guests.size(), 2);

  Machine& slow_guest = cluster.GetMachine(*std::next(guests.begin(), GetParam()));
  for (Step step(9); step < oracle.GetFinalStep(); ++step) {
    slow_guest.worker.speed = step < Step(12) ? 0.3 : 1;
    cluster.RunUntilCommit(step);
    ASSERT_TRUE(std::ranges::includes(ListHosts(cluster, Stage(1)), guests)) << step.value();
  }
}

INSTANTIATE_TEST_SUITE_P(Guests, GuestRetentionTest, testing::Values(0, 1));

}  // namespace
}  // namespace farpipe::simulation
