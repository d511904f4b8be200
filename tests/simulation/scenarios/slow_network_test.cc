// One machine whose own network is slow, while its site and the links are not.

#include <gtest/gtest.h>

#include "base/serialize.h"
#include "protocol/messages.h"
#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

// The parameter is the slow machine.
class SlowNetworkTest : public testing::TestWithParam<WorkerName> {
 protected:
  static const Oracle& GetOracle() {
    static const Oracle oracle = ComputeFenmarkOracle(24);
    return oracle;
  }

  SlowNetworkTest() {
    cluster_.network().SetFrameFilter([this](const WorkerName& source, const Frame& frame) {
      const auto packet = Deserialize<Packet>(frame.header.span(), "frame header");
      if (const auto* update = std::get_if<WorkerInfoUpdate>(&packet.message)) {
        for (const EncodedLinkState& encoded : update->records) {
          if (encoded.name != source) continue;
          const auto [worker_info, neighbors] =
              Deserialize<LinkStateRecord>(encoded.record, "record");
          slow_workers_.erase(source);
          if (worker_info.RespondsSlowly()) slow_workers_.insert(source);
          if (worker_info.HasSlowNetwork()) slow_network_workers_.insert(source);
        }
      }
      const auto* delta = std::get_if<Delta>(&packet.message);
      const size_t type = delta != nullptr ? delta->type : packet.message.index();
      if (type == Message(Assignment()).index() || type == Message(StageShares()).index()) {
        directing_workers_.insert(packet.source);
      }
    });
    cluster_.StartAllWorkers();
    cluster_.RunUntilCommit(Step(2));
  }

  Cluster cluster_{CreateFenmarkScenario(GetOracle()), GetOracle(), 1};
  std::set<WorkerName> slow_workers_;
  std::set<WorkerName> slow_network_workers_;  // At any time.
  std::set<WorkerName> directing_workers_;     // The leaders and the coordinator.
};

TEST_P(SlowNetworkTest, TheMachineLosesItsRolesAndRegainsThem) {
  EXPECT_TRUE(directing_workers_.contains(GetParam()));
  EXPECT_TRUE(slow_workers_.empty());
  cluster_.network().LimitMachineRate(GetParam(), 20);
  cluster_.RunFor(25s);
  EXPECT_EQ(slow_workers_, std::set{GetParam()});
  EXPECT_EQ(slow_network_workers_, std::set{GetParam()});
  directing_workers_.clear();
  cluster_.RunFor(5s);
  EXPECT_FALSE(directing_workers_.contains(GetParam()));

  cluster_.network().LimitMachineRate(GetParam(), 10'000);
  cluster_.RunFor(15s);
  EXPECT_TRUE(slow_workers_.empty());
  EXPECT_TRUE(directing_workers_.contains(GetParam()));
}

// The tasks are so long that only probes use the network.
TEST(SlowSiteNetworkTest, AMachineIsBlamedOnlyIfItsPeersAreFast) {
  const Oracle oracle = ComputeFenmarkOracle(1);
  for (const bool are_all_slow : {false, true}) {
    Scenario scenario = CreateFenmarkScenario(oracle);
    scenario.costs.job_durations["load"] = 1000s;
    Cluster cluster(scenario, oracle, 1);
    for (const Machine* machine : cluster.ListMachines()) {
      const WorkerName& name = machine->worker.name;
      if (are_all_slow || name == "s3a") cluster.network().LimitMachineRate(name, 20);
    }
    cluster.StartAllWorkers();
    cluster.RunFor(90s);
    auto event_counts = cluster.checker().GetEventCounts();
    EXPECT_EQ(event_counts[EventKind::kWarning], are_all_slow ? 0 : 1);
  }
}

TEST(SlowSiteNetworkTest, ProbesLeaveMostOfAVerySlowNetworkFree) {
  constexpr double kMbitPerSecond = 0.6;
  const Oracle oracle = ComputeFenmarkOracle(1, 2, 1);
  Scenario scenario = CreateFenmarkScenario(oracle);
  scenario.config.cluster = {{{"a", 0, "east"}, {"b", 0, "east"}, {"c", 0, "east"}}};
  scenario.costs.job_durations["load"] = 1000s;
  scenario.costs.payload_scale = 1;
  Cluster cluster(scenario, oracle, 1);
  cluster.network().LimitMachineRate("c", kMbitPerSecond);
  cluster.StartAllWorkers();
  cluster.RunFor(60s);
  double sent_mbit = 0;
  cluster.network().SetFrameFilter([&](const WorkerName& source, const Frame& frame) {
    if (source == "c") sent_mbit += 8e-6 * static_cast<double>(frame.payload.size());
  });
  cluster.RunFor(200s);
  EXPECT_LT(sent_mbit / 200, kMbitPerSecond / 4);
  auto event_counts = cluster.checker().GetEventCounts();
  EXPECT_EQ(event_counts[EventKind::kWarning], 1) << "only c has a slow network";
}

// The parameter is a configuration in which s3a has the slow network.
class SlowNetworkGoodputTest : public testing::TestWithParam<const char*> {};

TEST_P(SlowNetworkGoodputTest, NinetyPercentOfTheGoodputWithoutTheMachineRemain) {
  const Oracle oracle = ComputeFenmarkOracle(12);
  const auto measure_step_seconds = [&](bool has_slow_machine) {
    Cluster cluster(CreateFenmarkScenario(oracle, GetParam()), oracle, 1);
    cluster.network().LimitMachineRate("s3a", 20);
    for (Machine* machine : cluster.ListMachines()) {
      if (has_slow_machine || machine->worker.name != "s3a") cluster.StartWorker(*machine);
    }
    return GetMeanStepSeconds(cluster, Step(6), Step(11));
  };
  const double goodput_ratio = measure_step_seconds(false) / measure_step_seconds(true);
  fmt::print("{:.0f}% of the goodput\n", 100 * goodput_ratio);
  EXPECT_GE(goodput_ratio, 0.9);
}

INSTANTIATE_TEST_SUITE_P(Layouts, SlowNetworkGoodputTest,
                         testing::Values("fenmark", "fenmark-spread"));

// A leader and the coordinator.
INSTANTIATE_TEST_SUITE_P(Victims, SlowNetworkTest, testing::Values("s3a", "s7d"));

}  // namespace
}  // namespace farpipe::simulation
