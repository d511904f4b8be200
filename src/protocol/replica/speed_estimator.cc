#include "protocol/replica/speed_estimator.h"

#include <algorithm>
#include <vector>

#include "base/median.h"

namespace farpipe {
namespace {

// A CPU quota stops a process for a part of every 100 ms, which a median of shorter jobs would
// miss.
constexpr double kMinSampleUs = 100'000;
constexpr size_t kWindowSampleCount = 15;
// This many samples in a row that differ from the median by this factor replace it.
constexpr size_t kChangeSampleCount = 3;
constexpr double kChangeFactor = 1.6;
constexpr int kBaselineJobCount = 20;
// A running job shows a slowdown once it has taken this many times its estimate and a sample.
constexpr double kOverdueFactor = 5;

}  // namespace

void SpeedEstimator::AddJob(JobKind kind, double duration_us) {
  duration_us = std::max(duration_us, 1.0);
  if (baselines_.try_emplace(kind, Durations{duration_us / slowdown_, 1}).second) return;
  for (Durations* sum : {&sample_[kind], &sample_total_}) {
    sum->duration_us += duration_us;
    ++sum->job_count;
  }
  if (sample_total_.duration_us >= kMinSampleUs &&
      sample_total_.job_count >= min_sample_job_count_) {
    CloseSample();
  }
}

void SpeedEstimator::CloseSample() {
  double expected_us = 0;
  for (const auto& [kind, sum] : sample_)
    expected_us += sum.job_count * baselines_[kind].duration_us;
  if (slowdowns_.size() == kWindowSampleCount) slowdowns_.pop_front();
  slowdowns_.push_back(std::exchange(sample_total_, {}).duration_us / expected_us);
  slowdown_ = ComputeLowerMedian(slowdowns_);
  const bool is_slower = slowdowns_.back() > slowdown_;
  const std::vector<double> changed(
      slowdowns_.rbegin(), std::find_if(slowdowns_.rbegin(), slowdowns_.rend(), [&](double value) {
        return (is_slower ? value / slowdown_ : slowdown_ / value) < kChangeFactor;
      }));
  if (changed.size() >= kChangeSampleCount) slowdown_ = ComputeLowerMedian(changed);
  // An outlier says nothing about the proportions of the kinds.
  const double deviation = slowdowns_.back() / slowdown_;
  const bool is_outlier = deviation > kChangeFactor || deviation < 1 / kChangeFactor;
  for (const auto& [kind, sum] : std::exchange(sample_, {})) {
    Durations& baseline = baselines_[kind];
    const double mean_us = sum.duration_us / sum.job_count / slowdown_;
    // A kind's first job runs with cold caches and unmapped memory.
    if (baseline.job_count == 1) baseline.duration_us = std::min(baseline.duration_us, mean_us);
    if (is_outlier && !changed.empty() && baseline.job_count > 1) continue;
    baseline.job_count = std::min(baseline.job_count + sum.job_count, kBaselineJobCount);
    const double weight = std::min(static_cast<double>(sum.job_count) / baseline.job_count, 0.5);
    baseline.duration_us += weight * (mean_us - baseline.duration_us);
  }
}

std::optional<double> SpeedEstimator::FindBaselineUs(JobKind kind) const {
  const auto entry = baselines_.find(kind);
  return entry != baselines_.end() ? std::optional(entry->second.duration_us) : std::nullopt;
}

double SpeedEstimator::GetSlowdown(JobKind kind, double elapsed_us) const {
  const std::optional<double> baseline_us = FindBaselineUs(kind);
  if (!baseline_us ||
      elapsed_us < kOverdueFactor * std::max(slowdown_ * *baseline_us, kMinSampleUs)) {
    return slowdown_;
  }
  return elapsed_us / *baseline_us;
}

}  // namespace farpipe
