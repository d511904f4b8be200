// A405: 498 workers start at once, and a --join address completes only 100 handshakes per second.

#include <gmock/gmock.h>

#include "simulation/starts/start_cluster.h"

namespace farpipe::simulation {
namespace {

using namespace std::chrono_literals;

constexpr int kWorkerCount = 498;
constexpr int kStageCount = 8;

class SlowHandshakeTest : public testing::TestWithParam<int> {
 protected:
  SlowHandshakeTest() { cluster_.PreventCommits(); }

  // Workers are named by their indices. Only those of stage 0 have data.
  void StartWorkers(const std::vector<std::string>& join_addresses, int first_index = 0,
                    int end_index = kWorkerCount) {
    for (int index = first_index; index < end_index; ++index) {
      cluster_.StartWorker(std::to_string(index),
                           {std::min(index % kStageCount, 1), join_addresses});
    }
  }
  // Returns the seconds until every worker that has a process runs, or at least 60.
  double MeasureStartSeconds() {
    const Time start_time = cluster_.now();
    const auto is_waiting = [](const auto& entry) {
      return entry.second.process && !entry.second.process->is_running;
    };
    while (std::ranges::any_of(cluster_.machines(), is_waiting) &&
           cluster_.now() < start_time + 60s) {
      cluster_.RunFor(100ms);
    }
    int max_connection_count = 0;
    for (const auto& [name, machine] : cluster_.machines()) {
      EXPECT_EQ(machine.exit_error, "") << name;
      max_connection_count = std::max(max_connection_count, machine.connection_count);
    }
    const double seconds = (cluster_.now() - start_time) / 1.0s;
    fmt::print("{:.1f} s; at most {} connections at one worker\n", seconds, max_connection_count);
    return seconds;
  }

  StartCluster cluster_{static_cast<uint64_t>(GetParam()), /*handshake_duration=*/10ms};
};

INSTANTIATE_TEST_SUITE_P(Seeds, SlowHandshakeTest, testing::Range(0, 2));

TEST_P(SlowHandshakeTest, ThreeAddressesAdmitAllWorkersInSeconds) {
  StartWorkers({"0", "1", "2"});
  EXPECT_LE(MeasureStartSeconds(), 6);
}

TEST_P(SlowHandshakeTest, SixAddressesAdmitAllWorkersInSeconds) {
  StartWorkers({"0", "1", "2", "3", "4", "5"});
  EXPECT_LE(MeasureStartSeconds(), 6);
}

TEST_P(SlowHandshakeTest, TheAddressThatListensFirstDoesNotGetAllJoiners) {
  StartWorkers({"0", "1", "2"}, 2);
  cluster_.RunFor(600ms);
  StartWorkers({"0", "1", "2"}, 0, 2);
  EXPECT_LE(MeasureStartSeconds(), 6);
  EXPECT_LE(cluster_.machines()["2"].connection_count, 3 * kWorkerCount / 4);
}

TEST_P(SlowHandshakeTest, AddressesNeedNotListThemselves) {
  StartWorkers({"1", "2"}, 0, 1);
  StartWorkers({"0", "2"}, 1, 2);
  StartWorkers({"0", "1"}, 2, 3);
  StartWorkers({"0", "1", "2"}, 3);
  EXPECT_LE(MeasureStartSeconds(), 6);
}

TEST_P(SlowHandshakeTest, AddressesWithoutDataGetItFromAJoiner) {
  StartWorkers({"1", "2", "3"});
  EXPECT_LE(MeasureStartSeconds(), 10);
}

TEST_P(SlowHandshakeTest, AddressesThatRunAlreadyReferTheJoiners) {
  StartWorkers({"0", "1", "2"}, 0, 3);
  MeasureStartSeconds();
  StartWorkers({"0", "1", "2"}, 3);
  EXPECT_LE(MeasureStartSeconds(), 6);
}

TEST_P(SlowHandshakeTest, AllWorkersNameALateAddressAndFollowItAtOnce) {
  StartWorkers({"0", "1", "2"}, 1);
  cluster_.RunFor(45s);
  for (const auto& [name, machine] : cluster_.machines()) {
    if (!machine.process) continue;
    ASSERT_THAT(machine.process->selector.DescribeBlockedSearch(),
                testing::HasSubstr("an answer from 0,"))
        << name;
  }
  StartWorkers({"0", "1", "2"}, 0, 1);
  EXPECT_LE(MeasureStartSeconds(), 4);
}

TEST_P(SlowHandshakeTest, TheLossOfDelegatesDelaysTheirJoinersOnlyBriefly) {
  StartWorkers({"0", "1", "2"}, 1);
  cluster_.RunFor(8s);
  for (int index = 3; index < kWorkerCount; index += 3) cluster_.KillWorker(std::to_string(index));
  StartWorkers({"0", "1", "2"}, 0, 1);
  EXPECT_LE(MeasureStartSeconds(), 8);
}

TEST_P(SlowHandshakeTest, JoinersStartAlthoughOnlyTheAddressesAcceptConnections) {
  for (int index = 3; index < kWorkerCount; ++index) {
    cluster_.machines()[std::to_string(index)].accepts_connections = false;
  }
  StartWorkers({"0", "1", "2"});
  EXPECT_LE(MeasureStartSeconds(), 30);
}

}  // namespace
}  // namespace farpipe::simulation
