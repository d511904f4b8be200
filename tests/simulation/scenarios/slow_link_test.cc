// fenmark-linkbound, whose messages need credit and pass the links' gateways.

#include <gtest/gtest.h>

#include "base/serialize.h"
#include "protocol/messages.h"
#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

class SlowLinkTest : public testing::Test {
 protected:
  // The thresholds shrink with the messages, so that a message is several chunks.
  static Scenario CreateScenario() {
    Scenario scenario = CreateFenmarkScenario(GetOracle(), "fenmark-linkbound");
    scenario.thresholds.min_link_window_bytes = 32;
    return scenario;
  }

  static const Oracle& GetOracle() {
    static const Oracle oracle = ComputeFenmarkOracle(8);
    return oracle;
  }

  // Observes the chunks that leave the east.
  SlowLinkTest() {
    cluster_.network().SetFrameFilter([this](const WorkerName& source, const Frame& frame) {
      const auto packet = Deserialize<Packet>(frame.header.span(), "frame header");
      if (frame.payload.empty() || cluster_.GetMachine(packet.source).worker.site != "east" ||
          cluster_.GetMachine(packet.destination).worker.site == "east") {
        return;
      }
      if (source == packet.source) sent_bytes_ += static_cast<double>(frame.payload.size());
      if (packet.waypoints.size() == 2) gateways_ = packet.waypoints;
    });
    cluster_.StartAllWorkers();
    cluster_.RunUntilCommit(Step(2));
  }

  Cluster cluster_{CreateScenario(), GetOracle(), 1};
  double sent_bytes_ = 0;
  std::vector<WorkerName> gateways_;
};

TEST_F(SlowLinkTest, TheLinkIsBusyForMostOfAStep) {
  sent_bytes_ = 0;
  const double step_seconds = GetMeanStepSeconds(cluster_, Step(2), Step(6));
  const double link_seconds = sent_bytes_ / 4 * CreateScenario().costs.payload_scale * 8 / 12.5e6;
  fmt::print("step {:.2f} s, link {:.2f} s\n", step_seconds, link_seconds);
  EXPECT_GT(link_seconds / step_seconds, 0.78);
}

TEST_F(SlowLinkTest, ASenderWhoseRouteToItsGatewayPassesTheReceiverGoesOn) {
  ASSERT_EQ(gateways_.size(), 2);
  const WorkerName sender = gateways_[0] == "s2a" ? "s2b" : "s2a";
  for (const Machine* machine : cluster_.ListMachines()) {
    const WorkerName& name = machine->worker.name;
    if (name == sender || name == "s3a") continue;
    cluster_.network().CutPath(sender, name);
    cluster_.network().CutPath(name, sender);
  }
  cluster_.RunUntilCommit(Step(6));
  EXPECT_EQ(cluster_.network().ListPeers(sender), std::vector<WorkerName>{"s3a"});
}

class GatewayFaultTest : public SlowLinkTest, public testing::WithParamInterface<int> {};

TEST_P(GatewayFaultTest, ASilentGatewayCostsLessThanHalfAStep) {
  const double step_seconds = GetMeanStepSeconds(cluster_, Step(2), Step(3));
  cluster_.RunFor(3s);
  ASSERT_EQ(gateways_.size(), 2);
  const WorkerName victim = gateways_[GetParam()];
  cluster_.CutPower(cluster_.GetMachine(victim));
  const double fault_seconds = GetMeanStepSeconds(cluster_, Step(3), Step(4));
  fmt::print("{}: {:.2f} s, after {:.2f} s\n", victim, fault_seconds, step_seconds);
  EXPECT_LT(fault_seconds, 1.5 * step_seconds);
  cluster_.RunUntilCommit(Step(6));
  EXPECT_NE(gateways_[GetParam()], victim);
}

INSTANTIATE_TEST_SUITE_P(LocalAndRemote, GatewayFaultTest, testing::Values(0, 1));

}  // namespace
}  // namespace farpipe::simulation
