#include <gmock/gmock.h>

#include <cmath>

#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

class NonFiniteUpdateTest : public testing::Test {
 protected:
  // Runs one stage until "a" exits. The updates of `failing_workers` are NaN after step 2.
  NodeOutcome RunStage(const std::vector<WorkerName>& workers,
                       const std::vector<WorkerName>& failing_workers) {
    Scenario scenario = CreateFenmarkScenario(oracle_);
    scenario.config.cluster = {};
    for (const WorkerName& name : workers)
      scenario.config.cluster.workers.push_back({name, 0, "east"});
    scenario.faulty_worker = failing_workers.front();
    Cluster cluster(std::move(scenario), oracle_, 1);
    const auto definition = std::make_shared<RunDefinition>(*oracle_.definition);
    for (const WorkerName& name : failing_workers) cluster.GetMachine(name).definition = definition;
    cluster.StartAllWorkers();
    cluster.RunUntilCommit(Step(2));
    definition->optimizer.epsilon = NAN;
    const Machine& machine = cluster.GetMachine("a");
    cluster.RunUntil([&] { return machine.outcome.has_value(); }, 60s);
    return machine.outcome.value();
  }

  static void ExpectFailure(const NodeOutcome& outcome) {
    EXPECT_EQ(outcome.kind, NodeOutcome::Kind::kFailed);
    EXPECT_THAT(outcome.message, testing::HasSubstr("non-finite (twice, on worker"));
  }

  const Oracle oracle_ = ComputeFenmarkOracle(10, 4, 1);
};

TEST_F(NonFiniteUpdateTest, TwoReplicasOutvoteOne) {
  for (const char* faulty_worker : {"0leader", "follower"}) {
    EXPECT_EQ(RunStage({"a", "b", faulty_worker}, {faulty_worker}).kind,
              NodeOutcome::Kind::kFinished);
  }
}

TEST_F(NonFiniteUpdateTest, TheRunFailsWithoutAMajority) {
  ExpectFailure(RunStage({"a"}, {"a"}));
  ExpectFailure(RunStage({"a", "b"}, {"b"}));
}

TEST_F(NonFiniteUpdateTest, ADivergenceOfAllReplicasFailsTheRun) {
  ExpectFailure(RunStage({"a", "b", "c", "d"}, {"a", "b", "c", "d"}));
}

TEST_F(NonFiniteUpdateTest, TheRunWaitsForAReplicaThatIsStarting) {
  Scenario scenario = CreateFenmarkScenario(oracle_);
  scenario.config.cluster = {{{"a", 0, "east"}, {"b", 0, "east"}, {"faulty", 0, "east"}}, {}};
  scenario.faulty_worker = "faulty";
  Cluster cluster(std::move(scenario), oracle_, 1);
  const auto definition = std::make_shared<RunDefinition>(*oracle_.definition);
  cluster.GetMachine("faulty").definition = definition;
  for (const char* name : {"a", "faulty"}) cluster.StartWorker(cluster.GetMachine(name));
  const auto has_event = [&](EventKind kind) {
    return cluster.checker().GetEventCounts().contains(kind);
  };
  ASSERT_TRUE(cluster.RunUntil([&] { return has_event(EventKind::kAdd); }, 2s));
  definition->optimizer.epsilon = NAN;
  ASSERT_TRUE(cluster.RunUntil([&] { return has_event(EventKind::kWarning); }, 2s));
  cluster.RunFor(1s);
  cluster.StartAllWorkers();
  EXPECT_NO_THROW(cluster.RunUntilCommit(oracle_.GetFinalStep()));
}

}  // namespace
}  // namespace farpipe::simulation
