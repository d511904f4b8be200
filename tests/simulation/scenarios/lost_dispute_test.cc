// The safety checker compares every commit with that of a single process.

#include <gmock/gmock.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

// Its sample is right, so no audit of the samples finds the wrong terms of its sum.
TEST(LostDisputeTest, TheTotalOfASuspectThatDiesAsLeaderDoesNotCommit) {
  constexpr Step kFaultStep(3);
  constexpr Step kFinalStep(6);
  const Oracle oracle = ComputeFenmarkOracle(kFinalStep.value(), 8, 2);
  for (const uint64_t seed : {1, 2, 3}) {
    Scenario scenario = CreateFenmarkScenario(oracle);
    scenario.config.cluster = {
        {{"s0a", 0, "east"}, {"s0b", 0, "east"}, {"faulty", 1, "east"}, {"s1b", 1, "east"}}, {}};
    scenario.faulty_worker = "faulty";
    Cluster cluster(std::move(scenario), oracle, seed);
    Machine& faulty = cluster.GetMachine("faulty");
    const auto definition = std::make_shared<RunDefinition>(*oracle.definition);
    faulty.definition = definition;
    bool has_state = false;
    cluster.SetEventListener([&](const Machine& machine, const Event& event) {
      if (&machine != &faulty || event.step != kFaultStep) return;
      if (event.kind == EventKind::kAdd) {
        // The seed selects the rounding of gradients.
        definition->training.seed = oracle.definition->training.seed ^ 1;
        faulty.rounding_mode = FE_TOWARDZERO;
      }
      has_state |= event.kind == EventKind::kUpdate;
    });
    cluster.StartAllWorkers();
    ASSERT_TRUE(cluster.RunUntil([&] { return has_state; }, 60s));
    cluster.RunFor(50ms);
    ASSERT_FALSE(cluster.checker().GetEventCounts().contains(EventKind::kExclude));
    cluster.checker().ExcuseUncommittedResults();
    cluster.KillWorker(faulty);
    cluster.RunUntilCommit(kFinalStep);
  }
}

}  // namespace
}  // namespace farpipe::simulation
