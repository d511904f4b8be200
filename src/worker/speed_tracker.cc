#include "worker/speed_tracker.h"

#include <cmath>

#include "base/median.h"

namespace farpipe {
namespace {

constexpr double kMinWindowSeconds = 1;
constexpr double kMinWindowBusySeconds = 0.05;
constexpr size_t kWindowCount = 5;
// Jobs that first appear during a slowdown, as those of a newly hosted stage do, are no evidence.
constexpr int64_t kMinBaselineWindowCount = 3;
// The gap between the two keeps the mark from flickering.
constexpr double kStragglerSpeed = 0.65;
constexpr double kRecoveredSpeed = 0.8;
// Each change of the result is flooded to all workers.
constexpr double kMinReportedChange = 0.1;
constexpr double kBaselineDecay = 0.99;  // Per window.

}  // namespace

void SpeedTracker::AddJob(const std::string& kind, double duration_seconds, double time_seconds) {
  if (window_.empty()) window_start_seconds_ = time_seconds;
  window_[kind].count += 1;
  window_[kind].seconds += duration_seconds;
  window_busy_seconds_ += duration_seconds;
  if (time_seconds - window_start_seconds_ < kMinWindowSeconds ||
      window_busy_seconds_ < kMinWindowBusySeconds) {
    return;
  }
  CloseWindow();
  window_.clear();
  window_busy_seconds_ = 0;
}

void SpeedTracker::CloseWindow() {
  double expected_seconds = 0;
  double actual_seconds = 0;
  for (const auto& [kind, totals] : window_) {
    const Baseline& baseline = baselines_[kind];
    if (baseline.window_count < kMinBaselineWindowCount) continue;
    expected_seconds += totals.count * baseline.totals.seconds / baseline.totals.count;
    actual_seconds += totals.seconds;
  }
  if (actual_seconds > 0) recent_speeds_.push_back(expected_seconds / actual_seconds);
  if (recent_speeds_.empty() || recent_speeds_.back() >= kStragglerSpeed) {
    for (const auto& [kind, totals] : window_) {
      Baseline& baseline = baselines_[kind];
      baseline = {{kBaselineDecay * baseline.totals.count + totals.count,
                   kBaselineDecay * baseline.totals.seconds + totals.seconds},
                  baseline.window_count + 1};
    }
  }
  if (recent_speeds_.size() < kWindowCount) return;
  const double speed = ComputeLowerMedian(recent_speeds_);
  recent_speeds_.pop_front();
  if (speed >= kRecoveredSpeed) {
    relative_speed_ = 1;
  } else if (speed < kStragglerSpeed && std::abs(speed - relative_speed_) > kMinReportedChange) {
    relative_speed_ = speed;
  }
}

}  // namespace farpipe
