// Two stages in two sites, with tasks so short that the link between them limits the step.

#include <gtest/gtest.h>

#include "base/serialize.h"
#include "protocol/messages.h"
#include "simulation/fenmark_scenario.h"

namespace farpipe::simulation {
namespace {

// The link's Mbit/s and round trip in ms, and whether the workers are told its rate.
class LinkUtilizationTest : public testing::TestWithParam<std::tuple<double, int, bool>> {
 protected:
  // The link's bandwidth-delay product must be a small part of the step.
  static int GetMicrobatchCount() { return std::get<0>(GetParam()) > 200 ? 8192 : 1024; }

  static const Oracle& GetOracle() {
    static std::map<int, Oracle> oracles;
    const int count = GetMicrobatchCount();
    if (!oracles.contains(count)) oracles.emplace(count, ComputeFenmarkOracle(2, count, 2));
    return oracles.at(count);
  }

  void StartCluster(double jitter, double loss_probability) {
    const auto [mbit_per_second, round_trip_ms, is_configured] = GetParam();
    Scenario scenario = CreateFenmarkScenario(GetOracle());
    for (auto& [job, duration] : scenario.costs.job_durations) duration = 100us;
    scenario.costs.jitter = jitter;
    scenario.costs.frame_loss_probability = loss_probability;
    scenario.hides_link_rates = !is_configured;
    // The initial window then holds a message or less, as it does with the 20M model.
    scenario.thresholds.min_link_window_bytes /= static_cast<int>(scenario.costs.payload_scale);
    scenario.config.cluster = {{{"a0", 0, "a"}, {"a1", 0, "a"}, {"b0", 1, "b"}, {"b1", 1, "b"}},
                               {{{"a", "b"}, mbit_per_second, static_cast<double>(round_trip_ms)}}};
    cluster_.emplace(scenario, GetOracle(), 1);
    cluster_->network().SetFrameFilter([this](const WorkerName& source, const Frame& frame) {
      const auto packet = Deserialize<Packet>(frame.header.span(), "frame header");
      const auto* chunk = std::get_if<Chunk>(&packet.message);
      if (chunk == nullptr || frame.payload.empty() || !source.starts_with('a')) return;
      passes_gateway_ = chunk->link_position > 0;
      if (source == packet.source && chunk->offset == 0) ++object_count_;
    });
    cluster_->StartAllWorkers();
  }

  void RunForMessages(int count) {
    for (const int end = object_count_ + count; object_count_ < end;) cluster_->RunFor(1ms);
  }

  // Lets the senders adapt, and returns the part of the link's rate that they then use.
  double MeasureUtilization(double mbit_per_second, int message_count = GetMicrobatchCount() / 6) {
    cluster_->network().SetLinkRate("a", "b", mbit_per_second);
    RunForMessages(GetMicrobatchCount() / 8);
    cluster_->network().TakeTraffic();
    const Time start_time = cluster_->world().queue.GetTime();
    RunForMessages(message_count);
    const NetworkTraffic::LinkBytes bytes = cluster_->network().TakeTraffic().links[{"a", "b"}];
    return 8e-6 * bytes.payload_bytes / mbit_per_second /
           ConvertToSeconds(cluster_->world().queue.GetTime() - start_time);
  }

  const double mbit_per_second_ = std::get<0>(GetParam());
  std::optional<Cluster> cluster_;
  int object_count_ = 0;
  bool passes_gateway_ = false;
};

TEST_P(LinkUtilizationTest, TheLinkStaysFullWhenItsRateChanges) {
  StartCluster(0.05, 0);
  EXPECT_GT(MeasureUtilization(mbit_per_second_), 0.97);
  EXPECT_EQ(passes_gateway_, mbit_per_second_ < 100 || !std::get<2>(GetParam()));
  EXPECT_GT(MeasureUtilization(mbit_per_second_ / 4), 0.97);
  EXPECT_GT(MeasureUtilization(mbit_per_second_), 0.97);
}

using GatewayChoiceTest = LinkUtilizationTest;

TEST_P(GatewayChoiceTest, AfterTheFirstStepOnlyASlowLinkHasGateways) {
  StartCluster(0.05, 0);
  cluster_->RunUntilCommit(Step(1));
  RunForMessages(GetMicrobatchCount() / 2);
  EXPECT_EQ(passes_gateway_, mbit_per_second_ < 100);
  EXPECT_GT(MeasureUtilization(mbit_per_second_), 0.97);
}

INSTANTIATE_TEST_SUITE_P(Links, GatewayChoiceTest,
                         testing::Combine(testing::Values(12.5, 200), testing::Values(2, 90, 200),
                                          testing::Values(false)));

using JitterTest = LinkUtilizationTest;

TEST_P(JitterTest, JitterAndLossDoNotEmptyTheLink) {
  StartCluster(2, 0.01);
  EXPECT_GT(MeasureUtilization(mbit_per_second_, 3 * GetMicrobatchCount() / 4), 0.88);
}

INSTANTIATE_TEST_SUITE_P(Links, LinkUtilizationTest,
                         testing::Combine(testing::Values(3, 12.5, 200),
                                          testing::Values(2, 90, 200), testing::Bool()));

INSTANTIATE_TEST_SUITE_P(FastLinks, LinkUtilizationTest,
                         testing::Combine(testing::Values(2000), testing::Values(2, 200),
                                          testing::Bool()));

INSTANTIATE_TEST_SUITE_P(Links, JitterTest,
                         testing::Combine(testing::Values(3, 12.5, 200),
                                          testing::Values(2, 90, 200), testing::Bool()));

}  // namespace
}  // namespace farpipe::simulation
