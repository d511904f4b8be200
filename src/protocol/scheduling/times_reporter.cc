#include "protocol/scheduling/times_reporter.h"

#include "base/median.h"

namespace farpipe {
namespace {

// A measured time is reported again within a step if it changes by this part.
constexpr int64_t kTimeToleranceDivisor = 6;

// Returns the replicas that have measured the recent step that most of them have.
std::vector<const ReplicaView*> ListExchangingReplicas(const StageView& view) {
  std::map<Step, std::vector<const ReplicaView*>> by_step;
  for (const ReplicaView& replica : view.replicas) {
    if (replica.progress != nullptr && replica.progress->exchange.step >= view.base_step - 1) {
      by_step[replica.progress->exchange.step].push_back(&replica);
    }
  }
  by_step.erase(Step(0));
  std::vector<const ReplicaView*> most;
  for (auto& [step, replicas] : by_step) {
    if (replicas.size() >= most.size()) most = std::move(replicas);
  }
  return most;
}

// A site that finishes late delays one direction and advances the other, so their mean is the
// link's part. The means are scaled to the wait of the last replica to finish, which also covers
// the total's way back. One direction alone, or a mean below zero, shows only the sites' skew.
std::vector<SiteExchange> MeasureExchanges(const StageView& view) {
  std::map<std::pair<std::string, std::string>, std::vector<double>> delays_us;
  double wait_us = std::numeric_limits<double>::max();
  for (const ReplicaView* replica : ListExchangingReplicas(view)) {
    const ExchangeTimes& times = replica->progress->exchange;
    wait_us = std::min(wait_us, static_cast<double>(times.total_delay_us));
    for (const auto& [site, delay_us] : times.site_delays_us) {
      delays_us[{site, replica->worker_info->site}].push_back(static_cast<double>(delay_us));
    }
  }
  std::map<std::pair<std::string, std::string>, double> means_us;
  double max_us = 1;
  for (const auto& [sites, values] : delays_us) {
    const auto* reverse = FindOrNull(delays_us, {sites.second, sites.first});
    if (reverse == nullptr) continue;
    const double mean_us = (ComputeLowerMedian(values) + ComputeLowerMedian(*reverse)) / 2;
    if (mean_us <= 0) continue;
    means_us[std::minmax(sites.first, sites.second)] = mean_us;
    max_us = std::max(max_us, mean_us);
  }
  const double scale = std::clamp(wait_us / max_us, 1.0, 2.0);
  std::vector<SiteExchange> exchanges;
  exchanges.reserve(means_us.size());
  for (const auto& [sites, mean_us] : means_us) {
    exchanges.push_back(
        {sites.first, sites.second, static_cast<int64_t>(std::min(scale * mean_us, 0x1p52))});
  }
  return exchanges;
}

}  // namespace

const StageTimes& TimesReporter::Update(const StageView& view, Step unstarted_step) {
  if (std::exchange(exchange_step_, view.agreed_step) != view.agreed_step) {
    exchanges_ = MeasureExchanges(view);
  }
  StageTimes times{view.stage, unstarted_step, {}, exchanges_};
  for (const ReplicaView& replica : view.replicas) {
    if (!view.IsCurrent(replica, view.newest_state_step + 1)) continue;
    const TaskCosts costs = replica.progress != nullptr ? replica.progress->costs : TaskCosts();
    times.replicas.push_back(
        {replica.GetName(), costs.is_complete ? replica.costs.GetTotal() : 0, costs.update_us});
  }
  const auto is_similar = [](const ReplicaTimes& left, const ReplicaTimes& right) {
    return left.worker == right.worker && std::abs(left.microbatch_us - right.microbatch_us) <=
                                              right.microbatch_us / kTimeToleranceDivisor;
  };
  if (times.unstarted_step != times_.unstarted_step ||
      !std::equal(times.replicas.begin(), times.replicas.end(), times_.replicas.begin(),
                  times_.replicas.end(), is_similar)) {
    times_ = std::move(times);
  }
  return times_;
}

}  // namespace farpipe
