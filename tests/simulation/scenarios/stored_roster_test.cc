#include <gtest/gtest.h>

#include "protocol/storage/node_metadata.h"
#include "simulation/cluster.h"
#include "simulation/fenmark_scenario.h"
#include "store/store_reader.h"

namespace farpipe::simulation {
namespace {

bool HasStoredMember(Machine& machine, const WorkerName& name) {
  const StoreMetadata metadata = StoreReader(machine.disk, kStateDirectory).ReadMetadata().value();
  return std::ranges::count(NodeMetadata::ParseRoster(metadata.content, Digest()), name,
                            &RosterEntry::name) > 0;
}

class StoredRosterTest : public testing::TestWithParam<uint64_t> {};

// F402: a0 is the only source of stage 0. If it crashed without b0 in its roster, it could later be
// forked alone, although b0 has continued the run.
TEST_P(StoredRosterTest, WorkerStoresAJoinerBeforeThatHasItsState) {
  const Oracle oracle = ComputeFenmarkOracle(40, 4, 2);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.runtime.rebalance_delay_ms = 0;
  scenario.config.cluster.workers = {{"a0", 0, "east"}, {"a1", 1, "west"}, {"b0", 0, "east"}};
  Cluster cluster(std::move(scenario), oracle, GetParam());
  Machine& source = cluster.GetMachine("a0");
  Machine& joiner = cluster.GetMachine("b0");
  cluster.StartWorker(source);
  cluster.StartWorker(cluster.GetMachine("a1"));
  cluster.RunUntilCommit(Step(3));
  source.disk_delay = cluster.GetMachine("a1").disk_delay = 5s;
  cluster.StartWorker(joiner);
  ASSERT_TRUE(cluster.RunUntil(
      [&] { return !StoreReader(joiner.disk, kStateDirectory).ListAllCheckpointFiles().empty(); },
      600s));
  EXPECT_TRUE(HasStoredMember(source, "b0"));
  cluster.RunUntilCommit(Step(10));
}

// A508: while a1 stores the joiner, the other replicas need its results.
TEST_P(StoredRosterTest, JoinBesideASlowDiskDoesNotStallCommits) {
  const Oracle oracle = ComputeFenmarkOracle(200, 4, 1);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.runtime.rebalance_delay_ms = 0;
  scenario.config.runtime.disk_timeout_ms = 3'600'000;
  scenario.config.cluster.workers = {
      {"a0", 0, "east"}, {"a1", 0, "east"}, {"a2", 0, "east"}, {"a3", 0, "east"}};
  Cluster cluster(std::move(scenario), oracle, GetParam());
  for (const char* name : {"a0", "a1", "a2"}) cluster.StartWorker(cluster.GetMachine(name));
  cluster.RunUntilCommit(Step(5));
  Machine& slow_machine = cluster.GetMachine("a1");
  slow_machine.disk_delay = 600s;
  cluster.StartWorker(cluster.GetMachine("a3"));
  cluster.RunUntilCommit(Step(25));
  EXPECT_FALSE(HasStoredMember(slow_machine, "a3"));
}

INSTANTIATE_TEST_SUITE_P(Seeds, StoredRosterTest, testing::Range<uint64_t>(1, 4));

}  // namespace
}  // namespace farpipe::simulation
