#include "protocol/scheduling/exchange_timer.h"

#include <algorithm>

namespace farpipe {
namespace {

// The first steps also wait for the links' rates to rise.
constexpr size_t kSampleCount = 3;

// A site counts only if it has a replica with a usable state, so a joiner's download does not.
bool HasReachedAllSites(const StageView& view, Step step) {
  std::map<std::string_view, bool> has_total_by_site;
  for (const ReplicaView& replica : view.replicas) {
    if (const std::optional<Step> usable_step = replica.GetUsableStep(view.base_step)) {
      has_total_by_site[replica.presence->site] |=
          *usable_step >= step || replica.inventory->totals.contains(step);
    }
  }
  return std::all_of(has_total_by_site.begin(), has_total_by_site.end(),
                     [](const auto& entry) { return entry.second; });
}

}  // namespace

bool ExchangeTimer::IsSummed(const StageView& view, Step step) const {
  if (view.IsFinished(step)) return true;
  MicrobatchSet summed;
  for (const ReplicaView& replica : view.replicas) {
    if (const StepProgress* progress = replica.FindProgress(step)) {
      summed.InsertAll(progress->summed);
    }
  }
  return summed.size() >= context_.GetTraining().microbatches;
}

void ExchangeTimer::Update(const StageView& view) {
  const Step next_step = std::max(last_started_step_, view.base_step) + 1;
  if (IsSummed(view, next_step)) {
    last_started_step_ = next_step;
    start_times_[next_step] = context_.now;
  }
  // A site that lags by more steps is catching up, and its delay is only bounded from below.
  while (!start_times_.empty() &&
         (start_times_.begin()->first < view.base_step - kMaxUncommittedSteps ||
          HasReachedAllSites(view, start_times_.begin()->first))) {
    durations_.push_back(context_.now - start_times_.extract(start_times_.begin()).mapped());
    if (durations_.size() > kSampleCount) durations_.pop_front();
  }
}

Duration ExchangeTimer::EstimateDuration() const {
  if (durations_.size() < kSampleCount) return {};
  return *std::min_element(durations_.begin(), durations_.end());
}

}  // namespace farpipe
