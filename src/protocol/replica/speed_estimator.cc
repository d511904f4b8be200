#include "protocol/replica/speed_estimator.h"

#include <algorithm>
#include <vector>

#include "base/median.h"

namespace farpipe {
namespace {

// A CPU quota stops a process for a part of every 100 ms, which makes outliers of shorter jobs.
constexpr double kMinSampleUs = 100'000;
constexpr double kFirstSampleDivisor = 8;
constexpr size_t kWindowSampleCount = 48;
// Samples that differ from the median by more than this factor are outliers. A few in a row replace
// the estimate, and more of them replace the window.
constexpr double kOutlierFactor = 1.8;
constexpr size_t kChangeSampleCount = 4;
constexpr size_t kLastingChangeSampleCount = 10;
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
  // The first samples are shorter, so that short jobs get an estimate early.
  measured_us_ += duration_us;
  if (sample_total_.duration_us >= std::min(kMinSampleUs, measured_us_ / kFirstSampleDivisor) &&
      sample_total_.job_count >= min_sample_job_count_) {
    CloseSample();
  }
}

void SpeedEstimator::ForgetSamples() {
  sample_.clear();
  sample_total_ = {};
  measured_us_ = 0;
  slowdowns_.clear();
}

void SpeedEstimator::UpdateSlowdown() {
  const double median = ComputeLowerMedian(slowdowns_);
  const bool is_slower = slowdowns_.back() > median;
  const auto changed_begin =
      std::find_if(slowdowns_.rbegin(), slowdowns_.rend(), [&](double value) {
        return (is_slower ? value / median : median / value) < kOutlierFactor;
      }).base();
  // Jobs are faster while nothing else uses the machine, as at the end of a step. So only the end
  // of a slowdown counts as a sudden increase of the speed.
  const std::vector<double> changed(is_slower || has_slowed_ ? changed_begin : slowdowns_.end(),
                                    slowdowns_.end());
  if (changed.size() >= kLastingChangeSampleCount) {
    slowdowns_.erase(slowdowns_.begin(), changed_begin);
    has_slowed_ = is_slower;
  }
  if (changed.size() >= kChangeSampleCount) {
    slowdown_ = ComputeLowerMedian(changed);
    return;
  }
  double sum = 0;
  for (const double value : slowdowns_) {
    sum += std::clamp(value, median / kOutlierFactor, median * kOutlierFactor);
  }
  slowdown_ = sum / static_cast<double>(slowdowns_.size());
}

void SpeedEstimator::CloseSample() {
  double expected_us = 0;
  for (const auto& [kind, sum] : sample_)
    expected_us += sum.job_count * baselines_[kind].duration_us;
  if (slowdowns_.size() == kWindowSampleCount) slowdowns_.pop_front();
  slowdowns_.push_back(std::exchange(sample_total_, {}).duration_us / expected_us);
  UpdateSlowdown();
  // An outlier says nothing about the proportions of the kinds.
  const bool is_outlier =
      std::max(slowdowns_.back() / slowdown_, slowdown_ / slowdowns_.back()) > kOutlierFactor;
  for (const auto& [kind, sum] : std::exchange(sample_, {})) {
    Durations& baseline = baselines_[kind];
    const double mean_us = sum.duration_us / sum.job_count / slowdown_;
    // A kind's first job runs with cold caches and unmapped memory.
    if (baseline.job_count == 1) baseline.duration_us = std::min(baseline.duration_us, mean_us);
    if (is_outlier && baseline.job_count > 1) continue;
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
