#include "protocol/replica/exchange_timer.h"

#include <string_view>

namespace farpipe {

void ExchangeTimer::OnJobStarted(const JobLabel& label, Time now) {
  const std::string_view name = label.name;
  const bool has_total = label.update_part == UpdatePart::kLastSegment ||
                         (label.BeginsUpdate() && label.update_part != UpdatePart::kFirstSegment);
  if (name != "sum" && !has_total) return;
  std::map<Step, Arrivals>& steps = arrivals_[label.stage];
  Arrivals& arrivals = steps[label.step];
  if (name == "sum") {
    if (!arrivals.own_time) arrivals.own_time = now;
    return;
  }
  if (arrivals.own_time) {
    ExchangeTimes times{label.step, (now - *arrivals.own_time).count(), {}};
    for (const auto& [site, time] : arrivals.site_times) {
      times.site_delays_us[site] = (time - *arrivals.own_time).count();
    }
    times_[label.stage] = std::move(times);
  }
  steps.erase(steps.begin(), steps.upper_bound(label.step));
}

void ExchangeTimer::OnPartialSum(Stage stage, Step step, const std::string& site, Time now) {
  arrivals_[stage][step].site_times[site] = now;
}

ExchangeTimes ExchangeTimer::GetTimes(Stage stage) const {
  const auto entry = times_.find(stage);
  return entry != times_.end() ? entry->second : ExchangeTimes();
}

}  // namespace farpipe
