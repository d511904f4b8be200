#include <gtest/gtest.h>

#include "base/serialize.h"
#include "protocol/messages.h"
#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

constexpr int kSiteWorkerCount = 18;
constexpr size_t kPairCount = 3;

// Two stages and two sites, with a link of 200 Mbit/s.
class GatewayPoolTest : public testing::Test {
 protected:
  void StartCluster(bool are_stages_spread) {
    Scenario scenario = CreateFenmarkScenario(oracle_);
    scenario.config.runtime.rebalance_delay_ms = 0;
    std::vector<WorkerConfig>& workers = scenario.config.cluster.workers;
    workers.clear();
    for (int index = 0; index < 2 * kSiteWorkerCount; ++index) {
      const int site_index = index / kSiteWorkerCount;
      workers.push_back({fmt::format("{}{}", site_index == 0 ? 'e' : 'w', index),
                         are_stages_spread ? index % 2 : site_index,
                         site_index == 0 ? "east" : "west"});
    }
    cluster_.emplace(std::move(scenario), oracle_, 1);
    cluster_->network().SetFrameFilter([this](const WorkerName& sender, const Frame& frame) {
      const auto packet = Deserialize<Packet>(frame.header.span(), "frame header");
      const auto* chunk = std::get_if<Chunk>(&packet.message);
      if (chunk == nullptr || chunk->background || frame.payload.empty() ||
          packet.source.front() == packet.destination.front()) {
        return;
      }
      if (sender != packet.source) {
        relays_.insert(sender);
      } else if (packet.waypoints.empty()) {
        direct_senders_.insert(sender);
      }
    });
    cluster_->StartAllWorkers();
    ObserveSteps(8);
  }
  void ObserveSteps(int64_t count) {
    relays_.clear();
    direct_senders_.clear();
    step_ = step_ + count;
    cluster_->RunUntilCommit(step_);
  }

  const Oracle oracle_ = ComputeFenmarkOracle(40, 64, 2);
  std::optional<Cluster> cluster_;
  Step step_;
  std::set<WorkerName> relays_;
  std::set<WorkerName> direct_senders_;
};

TEST_F(GatewayPoolTest, MessagesCrossTheLinkBetweenAFewPairsOfGateways) {
  StartCluster(/*are_stages_spread=*/false);
  ObserveSteps(2);
  EXPECT_EQ(relays_.size(), 2 * kPairCount);
  // A gateway's own chunks for its peer have no waypoint.
  EXPECT_TRUE(std::ranges::includes(relays_, direct_senders_));
}

TEST_F(GatewayPoolTest, SumsCrossTheLinkDirectly) {
  StartCluster(/*are_stages_spread=*/true);
  ObserveSteps(2);
  EXPECT_FALSE(std::ranges::includes(relays_, direct_senders_));
}

TEST_F(GatewayPoolTest, ASlowAndADeadGatewayLoseTheirRoles) {
  StartCluster(/*are_stages_spread=*/false);
  ObserveSteps(1);
  ASSERT_EQ(relays_.size(), 2 * kPairCount);
  const WorkerName slow_name = *relays_.begin();
  const WorkerName dead_name = *relays_.rbegin();
  cluster_->network().LimitMachineRate(slow_name, 20);
  cluster_->RetireMachine(cluster_->GetMachine(dead_name), false);
  ObserveSteps(12);
  ObserveSteps(2);
  EXPECT_FALSE(relays_.contains(slow_name) || relays_.contains(dead_name));
  EXPECT_EQ(relays_.size(), 2 * kPairCount);
}

}  // namespace
}  // namespace farpipe::simulation
