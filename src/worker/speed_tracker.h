#pragma once

#include <cstdint>
#include <deque>
#include <map>
#include <string>

namespace farpipe {

// Compares the durations of a worker's jobs with its own past, so that a machine that has slowed
// down is noticed and one that was always slow is not.
class SpeedTracker {
 public:
  // Jobs of one `kind` do equal work. `time_seconds` is on any monotonic scale.
  void AddJob(const std::string& kind, double duration_seconds, double time_seconds);

  // The fraction of its usual speed at which the worker computes, or 1 unless it is a straggler.
  double GetRelativeSpeed() const { return relative_speed_; }

 private:
  struct Totals {
    double count = 0;
    double seconds = 0;
  };
  struct Baseline {
    Totals totals;
    int64_t window_count = 0;
  };

  void CloseWindow();

  std::map<std::string, Baseline> baselines_;
  std::map<std::string, Totals> window_;
  double window_busy_seconds_ = 0;
  double window_start_seconds_ = 0;
  std::deque<double> recent_speeds_;  // One per window.
  double relative_speed_ = 1;
};

}  // namespace farpipe
