#pragma once

#include <cstdint>
#include <deque>
#include <optional>

namespace farpipe {

// Estimates the time per step from the times at which commits arrive, singly or in bursts.
class StepRate {
 public:
  // `step` has been reached at `time_seconds`, on any monotonic scale.
  void AddCommit(int64_t step, double time_seconds);

  // The mean over the last intervals. It leaves out stalls and catching up, which say nothing about
  // the steps to come. Empty until two commits have arrived.
  std::optional<double> EstimateStepSeconds() const;
  // The median time between two arrivals. It exceeds a step if commits cover several.
  double GetArrivalSeconds() const;

  // Commits that arrive closer together count as one interval.
  static constexpr double kMinIntervalSeconds = 1;
  // An interval whose time per step differs from the median by more than this is an outlier.
  static constexpr double kOutlierFactor = 4;

 private:
  struct Sample {
    int64_t step = 0;
    double seconds = 0;
    double GetStepSeconds() const { return seconds / static_cast<double>(step); }
  };

  std::optional<Sample> interval_start_;
  Sample open_interval_;
  std::deque<Sample> intervals_;  // Differences.
};

}  // namespace farpipe
