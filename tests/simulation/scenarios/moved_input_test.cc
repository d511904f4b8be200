// The bytes that cross a boundary while microbatches move between replicas.

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

constexpr int kStepCount = 6;

// Returns the activation bytes that cross the link, while each replica of stage 1 in turn runs at
// `straggler_speed` for 2 s.
double MeasureActivationBytes(const Oracle& oracle, double straggler_speed) {
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster.workers = {{"s0a", 0, "east"},    {"s0b", 0, "east"},
                                     {"s0c", 0, "east"},    {"s1a", 1, "central"},
                                     {"s1b", 1, "central"}, {"s1c", 1, "central"}};
  scenario.config.runtime.rebalance_delay_ms = 0;  // Every activation crosses the link.
  Cluster cluster(std::move(scenario), oracle, 1);
  cluster.StartAllWorkers();
  cluster.RunUntilCommit(Step(1));
  const auto is_finished = [&] {
    return std::ssize(cluster.checker().GetCommitTimes()) == kStepCount;
  };
  for (int index = 0; index < 300 && !is_finished(); ++index) {
    Machine& straggler = cluster.GetMachine(fmt::format("s1{:c}", 'a' + index % 3));
    straggler.worker.speed = straggler_speed;
    cluster.RunUntil(is_finished, 2s);
    straggler.worker.speed = 1;
  }
  EXPECT_TRUE(is_finished());
  uint64_t size_bytes = 0;
  for (const Machine* machine : cluster.ListMachines()) {
    auto counters = machine->process->GetNode().GetStageCounters();
    size_bytes += counters[Stage(0)].sent_bytes["activation"];
  }
  return static_cast<double>(size_bytes);
}

// Bug L401 of journal/bugs.md. The layout reserves 2% for messages that are sent twice.
TEST(MovedInputTest, RepeatedActivationsFitTheReserveIsExpectedToFail) {
  const Oracle oracle = ComputeFenmarkOracle(kStepCount, 64, 2);
  const double growth = MeasureActivationBytes(oracle, 0.15) / MeasureActivationBytes(oracle, 1);
  fmt::print("stragglers multiply the activation bytes by {:.3f}\n", growth);
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(growth, 1.02), "growth");
}

}  // namespace
}  // namespace farpipe::simulation
