#pragma once

#include <array>
#include <optional>
#include <vector>

#include "protocol/messages.h"
#include "protocol/scale_thresholds.h"
#include "protocol/transfer/foreign_delay.h"

namespace farpipe {

// Wraps around after 49 days.
inline uint32_t ConvertToMilliseconds(Duration duration) {
  return static_cast<uint32_t>(duration / std::chrono::milliseconds(1));
}

// Chunks are a small part of the window, so that its acknowledgements arrive evenly.
uint64_t ComputeChunkBytes(uint32_t window_bytes, const ScaleThresholds& thresholds);

// Finds the rate of one link from the delays of its chunks, and paces all workers of a site at it:
// the link stays full, and its queue stays short. See journal/link-scheduling.md.
class LinkRate {
 public:
  explicit LinkRate(const ScaleThresholds& thresholds);

  // Changes the rate once per round trip, if a chunk has had to wait in it.
  void AddSample(const DelaySample& sample, Time now);
  // Call while a chunk is waiting. Returns the time from which it may be sent, or Time::max() if it
  // must wait for an acknowledgement.
  Time RequestSendTime(uint64_t in_flight_bytes, Time now);
  void RecordChunk(uint64_t size_bytes, Time now);

  // The rate times the round trip, at the target queueing delay.
  uint32_t window_bytes() const { return window_bytes_; }
  // Whether a small window has kept the link full for many round trips, or has overloaded it.
  bool IsLinkSlow() const;

 private:
  void MeasureDeliveredRate(Time now);
  DelaySample TakeTypicalSample();
  void AdjustRate(const DelaySample& sample);
  double UpdateIntegralGain(double queueing_ms, double lasting_queueing_ms);
  void UpdateWindow(double round_trip_ms);
  double CountLargeWindows() const;

  ScaleThresholds thresholds_;
  uint32_t window_bytes_;
  double bytes_per_ms_;
  std::array<double, 2> delivered_bytes_per_ms_{};  // In the last two rounds.
  double peak_bytes_per_ms_;  // The most that was acknowledged in a recent round.
  double pacing_factor_ = 1;  // Steers the queue to its target within a few round trips.
  Time pacing_time_ = Time::min();
  int empty_round_count_ = 0;  // Consecutive rounds without a queue.
  ForeignDelay foreign_delay_;
  double previous_queueing_ms_ = 0;
  bool has_had_large_window_ = false;
  bool is_starting_ = true;        // No queue has lasted for two rounds yet.
  int64_t small_round_count_ = 0;  // Rounds since the window was last large.

  Time round_start_time_{};
  std::vector<DelaySample> samples_;
  bool has_waited_for_pacing_ = false;
  bool has_waited_for_acknowledgement_ = false;
};

// Separates queueing from the one-way delays to one worker, whose clock has an unknown offset.
class QueueingEstimator {
 public:
  // `receive_time_ms` is of the receiver's clock, and may wrap around.
  uint32_t EstimateQueueingMs(Time send_time, uint32_t receive_time_ms);

 private:
  std::optional<uint32_t> base_delay_ms_;  // The least delay, plus the offset.
  Time base_time_{};
};

}  // namespace farpipe
