#include "protocol/transfer/link_rate.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace farpipe {
namespace {

using std::chrono::milliseconds;

// Covers the scheduling delays of busy workers, and fits a bottleneck queue of 100 ms.
constexpr double kTargetQueueingMs = 40;
// The gains of a proportional-integral controller, per round trip. A change shows in the samples
// only one and a half round trips later, so higher gains oscillate.
constexpr double kProportionalGain = 0.4;
constexpr double kIntegralGain = 0.08;
// The integral gain doubles in each round without a queue, between these two counts.
constexpr int kSteadyEmptyRoundCount = 5;
constexpr int kMaxEmptyRoundCount = 9;
// A queue of this many targets in two consecutive rounds cuts the rate to what was delivered.
constexpr double kOverloadFactor = 3;
// Short bursts build no lasting queue at any rate, so the rate also stays within these multiples of
// the peak that the link has delivered. The peak decays in each round that is above the target.
constexpr double kSearchPeakFactor = 2;
constexpr double kPeakFactor = 1.25;
constexpr double kPeakDecay = 0.98;
constexpr double kNearlyLeastWindowFactor = 1.25;
constexpr double kProbePacingFactor = 0.5;
constexpr double kMinRoundTripMs = 50;
constexpr double kInitialRoundTripMs = 100;
constexpr double kMaxWindowBytes = 1 << 30;
// A late arbiter, or one that was idle, may send this much of the rate at once.
constexpr Duration kMaxBurst = milliseconds(20);
constexpr uint32_t kChunksPerWindow = 8;
constexpr size_t kMaxSamplesPerRound = 16384;
// Multiples of the least window. A large window is that of about 60 Mbit/s at 90 ms.
constexpr uint32_t kInitialWindowFactor = 2;
constexpr double kLargeWindowFactor = 64;
// Busy machines can shrink a fast link's window for seconds, and gateways, which add their own
// delays, would keep it small. So a link that has had a large window needs this multiple of the
// rounds to count as slow.
constexpr int kFastLinkRoundFactor = 8;
// The base delay rises by 1 ms in this time, which covers the drift between two clocks.
constexpr Duration kBaseDelayDriftInterval = std::chrono::seconds(2);

// The larger the window, the more of its chunks wait behind a randomly lost packet, which says
// nothing about the queue. So more windows may be unacknowledged, and a lower quantile of the
// delays counts: from 1.1 windows and the median to 3 windows and the first decile.
double ComputeInFlightFactor(double large_window_count) {
  return std::min(1.1 + 0.5 * large_window_count, 3.0);
}
double ComputeDelayQuantile(double large_window_count) {
  return std::clamp(0.125 / large_window_count, 0.1, 0.5);
}

}  // namespace

uint64_t ComputeChunkBytes(uint32_t window_bytes, const ScaleThresholds& thresholds) {
  return std::clamp<uint64_t>(window_bytes / kChunksPerWindow, thresholds.min_link_window_bytes / 2,
                              kMaxFramePayloadBytes);
}

LinkRate::LinkRate(const ScaleThresholds& thresholds)
    : thresholds_(thresholds),
      window_bytes_(kInitialWindowFactor * thresholds.min_link_window_bytes),
      bytes_per_ms_(window_bytes_ / kInitialRoundTripMs),
      peak_bytes_per_ms_(bytes_per_ms_) {}

double LinkRate::CountLargeWindows() const {
  return window_bytes_ / (kLargeWindowFactor * thresholds_.min_link_window_bytes);
}

Time LinkRate::RequestSendTime(uint64_t in_flight_bytes, Time now) {
  const double max_bytes = ComputeInFlightFactor(CountLargeWindows()) * window_bytes_;
  if (static_cast<double>(in_flight_bytes) >= max_bytes) {
    has_waited_for_acknowledgement_ = true;
    return Time::max();
  }
  has_waited_for_pacing_ |= pacing_time_ > now;
  return pacing_time_;
}

void LinkRate::RecordChunk(uint64_t size_bytes, Time now) {
  const std::chrono::duration<double, std::milli> duration(static_cast<double>(size_bytes) /
                                                           (bytes_per_ms_ * pacing_factor_));
  pacing_time_ =
      std::max(pacing_time_, now - kMaxBurst) + std::chrono::duration_cast<Duration>(duration);
}

void LinkRate::MeasureDeliveredRate(Time now) {
  double size_bytes = 0;
  for (size_t index = 1; index < samples_.size(); ++index) {
    size_bytes += static_cast<double>(samples_[index].size_bytes);
  }
  const uint32_t duration_ms = std::max(ConvertToMilliseconds(now - round_start_time_), 1U);
  delivered_bytes_per_ms_ = {size_bytes / duration_ms, delivered_bytes_per_ms_[0]};
  peak_bytes_per_ms_ = std::max(peak_bytes_per_ms_, delivered_bytes_per_ms_[0]);
}

DelaySample LinkRate::TakeTypicalSample() {
  std::vector<DelaySample> samples = std::exchange(samples_, {});
  std::stable_sort(samples.begin(), samples.end(),
                   [](const DelaySample& left, const DelaySample& right) {
                     return left.queueing_ms < right.queueing_ms;
                   });
  const double quantile = ComputeDelayQuantile(CountLargeWindows());
  return samples[static_cast<size_t>(quantile * static_cast<double>(samples.size()))];
}

void LinkRate::AddSample(const DelaySample& sample, Time now) {
  if (samples_.empty()) round_start_time_ = now;
  samples_.push_back(sample);
  const bool has_round_ended = now > round_start_time_ + milliseconds(sample.round_trip_ms);
  if (!has_round_ended && samples_.size() < kMaxSamplesPerRound) return;
  MeasureDeliveredRate(now);
  const DelaySample typical = TakeTypicalSample();
  pacing_factor_ = 1;
  const bool has_waited = has_waited_for_pacing_ || has_waited_for_acknowledgement_;
  if (has_waited) AdjustRate(typical);
  has_waited_for_pacing_ = has_waited_for_acknowledgement_ = false;
}

// The gain grows while the queue stays empty, to find a faster link soon.
double LinkRate::UpdateIntegralGain(double queueing_ms, double lasting_queueing_ms) {
  is_starting_ = is_starting_ && lasting_queueing_ms < kTargetQueueingMs / 2;
  const bool is_queue_empty = queueing_ms < kTargetQueueingMs / 4;
  empty_round_count_ = is_queue_empty ? std::min(empty_round_count_ + 1, kMaxEmptyRoundCount) : 0;
  if (is_starting_ && queueing_ms < kTargetQueueingMs / 2) empty_round_count_ = kMaxEmptyRoundCount;
  return std::ldexp(kIntegralGain, std::max(empty_round_count_ - kSteadyEmptyRoundCount, 0));
}

void LinkRate::AdjustRate(const DelaySample& sample) {
  const double delay_ms = std::min(sample.queueing_ms, sample.round_trip_ms);
  const bool is_window_least =
      window_bytes_ <= kNearlyLeastWindowFactor * thresholds_.min_link_window_bytes;
  if (foreign_delay_.AddRound(delay_ms, is_window_least)) {
    pacing_factor_ = kProbePacingFactor;
    return;
  }
  const double queueing_ms = std::max(delay_ms - foreign_delay_.delay_ms(), 0.0);
  // A queue in one round only may be a connection's slow start or a retransmission.
  const double lasting_queueing_ms =
      std::min(queueing_ms, std::exchange(previous_queueing_ms_, queueing_ms));
  const double error =
      (kTargetQueueingMs - queueing_ms) / std::max<double>(sample.round_trip_ms, kMinRoundTripMs);
  const double gain = UpdateIntegralGain(queueing_ms, lasting_queueing_ms);
  const bool is_window_small = CountLargeWindows() < 1;
  // With several large windows in flight, a connection has stalled, and the link is not free.
  if (error < 0 || is_window_small || !has_waited_for_acknowledgement_) {
    bytes_per_ms_ *= 1 + gain * error;
  }
  if (lasting_queueing_ms > kOverloadFactor * kTargetQueueingMs) {
    const double delivered = std::max(delivered_bytes_per_ms_[0], delivered_bytes_per_ms_[1]);
    bytes_per_ms_ = std::clamp(delivered, bytes_per_ms_ / 2, bytes_per_ms_);
    if (is_window_small) small_round_count_ += thresholds_.min_slow_link_rounds;
  }
  if (error < 0) peak_bytes_per_ms_ *= kPeakDecay;
  const bool is_searching = empty_round_count_ == kMaxEmptyRoundCount;
  bytes_per_ms_ = std::min(bytes_per_ms_,
                           (is_searching ? kSearchPeakFactor : kPeakFactor) * peak_bytes_per_ms_);
  pacing_factor_ = 1 + kProportionalGain * error;
  UpdateWindow(sample.round_trip_ms - queueing_ms + kTargetQueueingMs);
}

void LinkRate::UpdateWindow(double round_trip_ms) {
  const double window_bytes = std::clamp<double>(
      bytes_per_ms_ * round_trip_ms, thresholds_.min_link_window_bytes, kMaxWindowBytes);
  bytes_per_ms_ = window_bytes / round_trip_ms;
  window_bytes_ = static_cast<uint32_t>(window_bytes);
  small_round_count_ = CountLargeWindows() < 1 ? small_round_count_ + 1 : 0;
  has_had_large_window_ |= small_round_count_ == 0;
}

bool LinkRate::IsLinkSlow() const {
  return small_round_count_ >=
         thresholds_.min_slow_link_rounds * (has_had_large_window_ ? kFastLinkRoundFactor : 1);
}

uint32_t QueueingEstimator::EstimateQueueingMs(Time send_time, uint32_t receive_time_ms) {
  const uint32_t delay_ms = receive_time_ms - ConvertToMilliseconds(send_time);
  if (!base_delay_ms_) base_time_ = send_time;
  const int64_t drift_ms = (send_time - base_time_) / kBaseDelayDriftInterval;
  base_time_ += drift_ms * kBaseDelayDriftInterval;
  const uint32_t base_delay_ms =
      base_delay_ms_.value_or(delay_ms) + static_cast<uint32_t>(drift_ms);
  const auto queueing_ms =
      static_cast<uint32_t>(std::max(static_cast<int32_t>(delay_ms - base_delay_ms), 0));
  base_delay_ms_ = delay_ms - queueing_ms;
  return queueing_ms;
}

}  // namespace farpipe
