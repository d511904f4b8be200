#include "trainer/step_rate.h"

#include "base/median.h"

namespace farpipe {
namespace {

constexpr size_t kMaxIntervalCount = 8;

}  // namespace

void StepRate::AddCommit(int64_t step, double time_seconds) {
  if (!interval_start_) interval_start_ = {step, time_seconds};
  open_interval_ = {step - interval_start_->step, time_seconds - interval_start_->seconds};
  if (open_interval_.step <= 0 || open_interval_.seconds < kMinIntervalSeconds) return;
  intervals_.push_back(open_interval_);
  if (intervals_.size() > kMaxIntervalCount) intervals_.pop_front();
  interval_start_ = {step, time_seconds};
}

std::optional<double> StepRate::EstimateStepSeconds() const {
  Sample total = intervals_.empty() ? open_interval_ : Sample();
  const double median = ComputeLowerMedian(intervals_, &Sample::GetStepSeconds);
  for (const Sample& interval : intervals_) {
    const double ratio = interval.GetStepSeconds() / median;
    if (ratio > kOutlierFactor || ratio < 1 / kOutlierFactor) continue;
    total = {total.step + interval.step, total.seconds + interval.seconds};
  }
  if (total.step <= 0 || total.seconds <= 0) return std::nullopt;
  return total.GetStepSeconds();
}

double StepRate::GetArrivalSeconds() const {
  return ComputeLowerMedian(intervals_, &Sample::seconds);
}

}  // namespace farpipe
