// The load on three --join addresses when a large cluster starts.

#include <gtest/gtest.h>

#include "simulation/starts/start_cluster.h"

namespace farpipe::simulation {
namespace {

using namespace std::chrono_literals;

constexpr int kJoinerCount = 300;

class CrowdedStartTest : public testing::TestWithParam<int> {
 protected:
  void StartJoiners() {
    for (int index = 0; index < kJoinerCount; ++index) {
      cluster_.StartWorker(std::to_string(index), {index % 2, seeds_});
    }
  }
  int CountRunningJoiners() {
    int count = 0;
    for (int index = 0; index < kJoinerCount; ++index) {
      count += cluster_.IsRunning(std::to_string(index)) ? 1 : 0;
    }
    return count;
  }

  const std::vector<std::string> seeds_{"a", "b", "c"};
  StartCluster cluster_{static_cast<uint64_t>(GetParam())};
};

INSTANTIATE_TEST_SUITE_P(Seeds, CrowdedStartTest, testing::Range(0, 3));

TEST_P(CrowdedStartTest, JoinersRarelyDialWhileTheJoinAddressesWaitForEachOther) {
  for (const char* name : {"a", "b"}) cluster_.StartWorker(name, {1, seeds_});
  StartJoiners();
  cluster_.RunFor(10s);
  EXPECT_EQ(CountRunningJoiners(), 0);
  // Each joiner used to dial five times a second.
  EXPECT_LE(cluster_.machines()["a"].handshake_count, 4 * kJoinerCount);
  cluster_.StartWorker("c", {1, seeds_});
  cluster_.RunFor(8s);
  EXPECT_EQ(CountRunningJoiners(), kJoinerCount);
}

TEST_P(CrowdedStartTest, JoinersAdoptTheStoredRunOfALateAddress) {
  const RunRecord run = StartCluster::CreateRun({"training.seed=7"}, 0);
  for (const char* name : {"a", "b"}) cluster_.StartWorker(name, {0, seeds_});
  StartJoiners();
  cluster_.RunFor(5s);
  cluster_.machines()["c"] = {{run}, Step(3), cluster_.now() - 1h};
  cluster_.StartWorker("c", {1, {"c"}});
  cluster_.RunFor(10s);
  ASSERT_EQ(CountRunningJoiners(), kJoinerCount);
  for (const auto& [name, machine] : cluster_.machines()) {
    EXPECT_EQ(machine.history.at(0).run_id, run.run_id) << name;
  }
}

TEST_P(CrowdedStartTest, ASilentAddressDelaysTheStartOnlyUntilItAnswers) {
  for (const char* name : {"a", "b"}) cluster_.StartWorker(name, {0, seeds_});
  cluster_.machines()["c"].partition_index = 1;
  StartJoiners();
  cluster_.RunFor(70s);
  EXPECT_EQ(CountRunningJoiners(), 0);
  EXPECT_LE(cluster_.machines()["a"].handshake_count, 70 * kJoinerCount / 3);
  cluster_.machines()["c"].partition_index = 0;
  cluster_.StartWorker("c", {0, seeds_});
  cluster_.RunFor(10s);
  EXPECT_EQ(CountRunningJoiners(), kJoinerCount);
}

}  // namespace
}  // namespace farpipe::simulation
