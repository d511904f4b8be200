#include "protocol/transfer/link_rate.h"

#include <gtest/gtest.h>

#include <cmath>
#include <deque>

#include "protocol/transfer/link_credit.h"
#include "support/minimal_run.h"
#include "support/seeded_random.h"

namespace farpipe {
namespace {

using namespace std::chrono_literals;

// A first-in, first-out bottleneck without loss, whose sender follows a LinkRate.
class ModelLink {
 public:
  struct Result {
    double utilization = 0;
    Duration max_queueing{};
  };

  ModelLink(double mbit_per_second, Duration round_trip)
      : mbit_per_second(mbit_per_second), round_trip_(round_trip) {}

  // Sends up to `max_bytes`.
  Result RunFor(Duration duration, uint64_t max_bytes = UINT64_MAX) {
    Result result;
    for (const Time end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      for (; !chunks_.empty() && chunks_.front().first <= now_; chunks_.pop_front()) {
        in_flight_bytes_ -= chunks_.front().second.size_bytes;
        rate.AddSample(chunks_.front().second, now_);
      }
      while (max_bytes > 0 && rate.RequestSendTime(in_flight_bytes_, now_) <= now_) {
        const uint64_t size_bytes = std::min(ComputeChunkBytes(rate.window_bytes(), {}), max_bytes);
        max_bytes -= size_bytes;
        result.max_queueing = std::max(result.max_queueing, idle_time_ - now_);
        result.utilization += SendChunk(size_bytes) / (1.0 * duration);
      }
    }
    return result;
  }

  double mbit_per_second;
  Duration extra_delay{};
  int max_jitter_ms = 0;
  LinkRate rate{ScaleThresholds()};

 private:
  // Returns the chunk's transmission time.
  Duration SendChunk(uint64_t size_bytes) {
    const Duration transmission(std::lround(8 * static_cast<double>(size_bytes) / mbit_per_second));
    const Duration queueing = std::max(idle_time_ - now_, Duration());
    idle_time_ = now_ + queueing + transmission;
    const Duration foreign_delay = extra_delay + 1ms * random_.DrawInteger(0, max_jitter_ms);
    const Time acknowledgement_time = idle_time_ + round_trip_ + foreign_delay;
    chunks_.emplace_back(
        acknowledgement_time,
        DelaySample{ConvertToMilliseconds(queueing + foreign_delay),
                    ConvertToMilliseconds(acknowledgement_time - now_), size_bytes});
    in_flight_bytes_ += size_bytes;
    rate.RecordChunk(size_bytes, now_);
    return transmission;
  }

  Duration round_trip_;
  SeededRandom random_{1};
  Time now_{};
  Time idle_time_{};
  uint64_t in_flight_bytes_ = 0;
  std::deque<std::pair<Time, DelaySample>> chunks_;
};

class LinkRateTest : public testing::TestWithParam<std::tuple<double, int>> {
 protected:
  void ExpectFullLinkWithShortQueue() {
    link_.RunFor(60s);
    const ModelLink::Result result = link_.RunFor(20s);
    EXPECT_GT(result.utilization, 0.97);
    EXPECT_LT(result.max_queueing / 1ms, 100);
  }

  ModelLink link_{std::get<0>(GetParam()), 1ms * std::get<1>(GetParam())};
};

TEST_P(LinkRateTest, FindsTheRate) {
  ExpectFullLinkWithShortQueue();
  if (link_.mbit_per_second <= 12.5) {
    EXPECT_TRUE(link_.rate.IsLinkSlow());
  } else if (std::get<1>(GetParam()) >= 40) {
    EXPECT_FALSE(link_.rate.IsLinkSlow());
  }
}

TEST_P(LinkRateTest, FollowsAChangeOfTheRate) {
  link_.RunFor(20s);
  link_.mbit_per_second *= 4;
  ExpectFullLinkWithShortQueue();
  link_.mbit_per_second /= 4;
  ExpectFullLinkWithShortQueue();
}

INSTANTIATE_TEST_SUITE_P(Links, LinkRateTest,
                         testing::Combine(testing::Values(3, 12.5, 200, 2000),
                                          testing::Values(2, 40, 90, 200)));

class ForeignDelayTest : public testing::TestWithParam<std::tuple<double, int>> {
 protected:
  ModelLink link_{std::get<0>(GetParam()), 90ms};
  const int delay_ms_ = std::get<1>(GetParam());
};

TEST_P(ForeignDelayTest, JitterDoesNotPinTheRate) {
  link_.max_jitter_ms = delay_ms_;
  link_.RunFor(120s);
  EXPECT_GT(link_.RunFor(60s).utilization, 0.8);
}

TEST_P(ForeignDelayTest, ALongerRouteIsLearnedAndForgotten) {
  for (const int delay_ms : {0, delay_ms_, 0}) {
    link_.extra_delay = 1ms * delay_ms;
    link_.RunFor(120s);
    const ModelLink::Result result = link_.RunFor(20s);
    // While the delay lasts, the 20 s can hold a probe of 8 long rounds at half of the rate.
    EXPECT_GT(result.utilization, delay_ms > 0 ? 0.88 : 0.97) << delay_ms;
    EXPECT_LT(result.max_queueing / 1ms, 100) << delay_ms;
  }
}

INSTANTIATE_TEST_SUITE_P(Links, ForeignDelayTest,
                         testing::Combine(testing::Values(3, 12.5, 200),
                                          testing::Values(60, 90, 200)));

TEST(LinkRateBurstTest, ShortBurstsDoNotRaiseTheWindowFarBeyondTheLinks) {
  ModelLink link(200, 90ms);
  for (int burst = 0; burst < 200; ++burst) link.RunFor(2s, 8 << 20);
  constexpr double kLinkWindowBytes = 200e6 / 8 * 0.130;
  EXPECT_GT(link.rate.window_bytes(), 0.8 * kLinkWindowBytes);
  EXPECT_LT(link.rate.window_bytes(), 2.1 * kLinkWindowBytes);
}

TEST(LinkRateGatewayTest, AFastLinkIsSlowAfterALastingDropButNotAfterABriefOne) {
  ModelLink link(200, 90ms);
  link.RunFor(30s);
  link.mbit_per_second = 12.5;
  link.RunFor(5s);
  EXPECT_FALSE(link.rate.IsLinkSlow());
  link.RunFor(60s);
  EXPECT_TRUE(link.rate.IsLinkSlow());
}

TEST(QueueingEstimatorTest, IgnoresTheOffsetDriftAndWrapAroundOfTheReceiversClock) {
  QueueingEstimator estimator;
  for (uint32_t second = 0; second < 10'000; ++second) {
    const uint32_t queueing_ms = second % 10 * 7;
    const uint32_t drift_ms = second / 10;  // 100 parts per million.
    const uint32_t receive_time_ms = UINT32_MAX - 5000 + second * 1000 + drift_ms + queueing_ms;
    ASSERT_NEAR(estimator.EstimateQueueingMs(1s * second, receive_time_ms), queueing_ms, 5)
        << second;
  }
}

TEST(DeadlineTest, FollowsTheOrderInWhichAPipelineNeedsObjects) {
  const auto definition = CreateMinimalRun(4, "scalar", {"training.microbatches=8"}).definition;
  const std::vector<ObjectKey> keys{
      {Step(1), ObjectKind::kCodec, Stage(0)},
      {Step(1), ObjectKind::kActivation, Stage(0), Microbatch(0)},
      {Step(1), ObjectKind::kActivation, Stage(2), Microbatch(0)},
      {Step(1), ObjectKind::kActivation, Stage(0), Microbatch(3)},
      {Step(1), ObjectKind::kGradient, Stage(2), Microbatch(0)},
      {Step(1), ObjectKind::kGradient, Stage(0), Microbatch(7)},
      {Step(1), ObjectKind::kSum, Stage(0)},
      {Step(1), ObjectKind::kSum, Stage(1)},
      {Step(2), ObjectKind::kActivation, Stage(0), Microbatch(0)},
      {Step(1), ObjectKind::kSum, Stage(3)},
  };
  for (size_t index = 1; index < keys.size(); ++index) {
    EXPECT_LT(ComputeDeadline(*definition, keys[index - 1]),
              ComputeDeadline(*definition, keys[index]))
        << index;
  }
}

}  // namespace
}  // namespace farpipe
