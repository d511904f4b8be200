#pragma once

#include <deque>
#include <map>
#include <optional>
#include <utility>

#include "base/ids.h"

namespace farpipe {

// Estimates the duration of each kind of job as that kind's baseline times one slowdown of the
// worker, so one stage's jobs show the speed for the others. The slowdown is a clipped mean, which
// a few interrupted jobs do not move, unless the latest samples agree on a large change.
class SpeedEstimator {
 public:
  using JobKind = std::pair<Stage, int>;

  // Concurrent jobs share the time unevenly, so a sample covers at least `min_sample_job_count`.
  explicit SpeedEstimator(int min_sample_job_count) : min_sample_job_count_(min_sample_job_count) {}

  void AddJob(JobKind kind, double duration_us);
  // Lets the next jobs replace the slowdown, after a time without any.
  void ForgetSamples();
  // Empty until a job of `kind` has run.
  std::optional<double> FindBaselineUs(JobKind kind) const;
  double GetSlowdown() const { return slowdown_; }
  // The same, while a job of `kind` has been running for `elapsed_us`.
  double GetSlowdown(JobKind kind, double elapsed_us) const;

 private:
  struct Durations {
    double duration_us = 0;
    int job_count = 0;
  };

  void UpdateSlowdown();
  void CloseSample();

  int min_sample_job_count_;
  std::map<JobKind, Durations> baselines_;  // Means.
  std::map<JobKind, Durations> sample_;     // Sums.
  Durations sample_total_;
  double measured_us_ = 0;
  std::deque<double> slowdowns_;  // One per sample.
  double slowdown_ = 1;
  bool has_slowed_ = false;  // The last lasting change was a slowdown.
};

}  // namespace farpipe
