// A joiner contradicts a step that its stage's only other replica has already committed.

#include <gmock/gmock.h>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::Pair;

// The safety checker rejects a wrong commit, so the joiner has a transient fault instead of "s1a".
// The protocol has the same evidence in both cases.
TEST(LateDisputeTest, AdviceNamesALoneAuthorThatDiesBeforeTheThirdResult) {
  const Oracle oracle = ComputeFenmarkOracle(80, 2, 2);
  // The rate determines by how many commits the joiner trails when it has loaded its state.
  for (const double mbit_per_second : {50, 150, 400}) {
    SCOPED_TRACE(mbit_per_second);
    Scenario scenario = CreateFenmarkScenario(oracle);
    scenario.config.cluster = {{{"s0a", 0, "east"}, {"s1a", 1, "east"}}, {}};
    scenario.config.runtime.rebalance_delay_ms = 0;
    scenario.max_stage_counts = {{"s0a", 1}};
    scenario.faulty_worker = "s1c";
    Cluster cluster(std::move(scenario), oracle, /*seed=*/1);
    cluster.StartAllWorkers();
    cluster.RunUntilCommit(Step(5));
    Machine& joiner = cluster.AddMachine({"s1c", 1, "east"});
    joiner.rounding_mode = FE_TOWARDZERO;
    cluster.network().LimitMachineRate("s1c", mbit_per_second);
    cluster.StartWorker(joiner);
    const auto get_status = [&] {
      cluster.GetMachine("s0a").process->DeliverInput([](Node&) {});
      cluster.RunFor(100ms);
      return cluster.GetMachine("s0a").process->GetNode().GetStatus();
    };
    std::string waiting_for;
    for (int count = 0; count < 600 && waiting_for.find("third result") == std::string::npos;
         ++count) {
      waiting_for = get_status().waiting_for;
    }
    ASSERT_THAT(waiting_for, HasSubstr("the commit log"));
    joiner.rounding_mode = FE_TONEAREST;
    cluster.KillWorker(cluster.GetMachine("s1a"));
    cluster.StartWorker(cluster.AddMachine({"s1d", 1, "east"}));
    cluster.RunUntilCommit(cluster.checker().GetCommitStep() + 20);
    EXPECT_THAT(get_status().unaudited_exclusions,
                ElementsAre(Pair("s1a", HasSubstr("from step 1 on"))));
  }
}

}  // namespace
}  // namespace farpipe::simulation
