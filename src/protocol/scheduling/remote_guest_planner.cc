#include "protocol/scheduling/remote_guest_planner.h"

#include <algorithm>

#include "protocol/batching.h"
#include "protocol/scheduling/cluster_model.h"

namespace farpipe {
namespace {

constexpr Step kFirstMeasuredStep(1);
// With fewer, the fill and the drain take most of a step, and a less busy site cannot shorten them.
constexpr int kMinMicrobatchesPerStage = 4;
// A new guest delays one commit by about as much as it gains in this many steps, so an imbalance
// must first last that long. The first choice is made at once, with that of the other guests.
constexpr int kMinImbalanceStepCount = 4;
// An exchange is slow if it takes this many times its estimate, and this part of the step.
constexpr double kMaxExchangeFactor = 3;
constexpr double kMaxExchangeStepPart = 0.12;
// The first exchanges on a new connection are in TCP's slow start.
constexpr int kMaxDelayedStepCount = 2;
constexpr int64_t kMinRetryIntervalSteps = 64;
constexpr int64_t kMaxRetryIntervalSteps = 4096;

// The stages that have a guest in the site of a neighbouring stage.
SharedStages ListPresentStages(const ClusterModel& cluster, const Hosting& hosting) {
  std::map<int, std::string> home_sites;
  for (const WorkerModel& worker : cluster.workers) home_sites[*worker.home_stage] = worker.site;
  SharedStages stages;
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    const std::string& site = cluster.workers[worker].site;
    const auto is_local = [&](int stage) {
      return home_sites.contains(stage) && home_sites.at(stage) == site;
    };
    for (const int stage : hosting[worker]) {
      if (!is_local(stage) && (is_local(stage - 1) || is_local(stage + 1))) stages[stage] = site;
    }
  }
  return stages;
}

}  // namespace

RemoteGuestPlanner::RemoteGuestPlanner(const Context& context, const Membership& membership)
    : context_(context),
      membership_(membership),
      transfer_seconds_(EstimateSumTransfers(context.options)) {}

// A commit waits for a guest, so its link must be known to be fast.
std::optional<double> RemoteGuestPlanner::EstimateExchange(int stage, const std::string& site,
                                                           const std::string& other_site) const {
  const LinkConfig* link = context_.options.FindLink(site, other_site);
  if (link == nullptr) return std::nullopt;
  double mbit_per_second = link->mbit_per_second;
  for (const std::optional<double> bytes_per_second :
       {membership_.FindLinkThroughput(site, other_site),
        membership_.FindLinkThroughput(other_site, site)}) {
    if (bytes_per_second) mbit_per_second = std::min(mbit_per_second, 8e-6 * *bytes_per_second);
  }
  if (mbit_per_second < context_.options.thresholds.min_direct_mbit_per_second) return std::nullopt;
  return transfer_seconds_[stage].at(std::minmax(site, other_site)) * link->mbit_per_second /
             mbit_per_second +
         1e-3 * link->round_trip_ms;
}

void RemoteGuestPlanner::RecordExchanges(const ClusterModel& cluster,
                                         const std::vector<ExchangeSeconds>& exchanges,
                                         Step agreed_step) {
  auto delay_steps = std::exchange(delay_steps_, {});
  for (const auto& entry : shared_stages_) {
    const int stage = entry.first;
    for (const auto& [sites, seconds] : exchanges[stage]) {
      const std::optional<double> expected_seconds =
          EstimateExchange(stage, sites.first, sites.second);
      if (seconds > std::max(kMaxExchangeFactor * expected_seconds.value_or(0),
                             kMaxExchangeStepPart * cluster.step_seconds)) {
        delay_steps_[stage] = delay_steps.try_emplace(stage, agreed_step).first->second;
      }
    }
    const Step* delay_step = FindOrNull(delay_steps_, stage);
    const bool is_delayed =
        delay_step != nullptr && agreed_step >= *delay_step + kMaxDelayedStepCount;
    if ((!is_delayed && cluster.stages[stage].standby_sites.empty()) ||
        agreed_step < retry_steps_[stage]) {
      continue;
    }
    retry_interval_steps_ =
        std::clamp(2 * retry_interval_steps_, kMinRetryIntervalSteps, kMaxRetryIntervalSteps);
    retry_steps_[stage] = agreed_step + retry_interval_steps_;
  }
}

// Like a guest inside a site, one that no longer pays stays for runtime.rebalance_delay_ms. It
// leaves at once if its link is slow.
void RemoteGuestPlanner::UpdateSharedStages(const ClusterModel& cluster,
                                            const SharedStages& present, Step agreed_step) {
  const ExchangeEstimator estimate_exchange = [&](int stage, const std::string& site,
                                                  const std::string& other_site) {
    return agreed_step < retry_steps_[stage] ? std::nullopt
                                             : EstimateExchange(stage, site, other_site);
  };
  SharedStages next = ChooseSharedStages(cluster, present, estimate_exchange);
  if (cluster.has_large_change) large_change_step_ = agreed_step;
  auto proposal_steps = std::exchange(proposal_steps_, {});
  std::erase_if(next, [&](const auto& entry) {
    if (present.contains(entry.first) && present.at(entry.first) == entry.second) return false;
    // The step of a slowdown waits for the slowed stage, which hides another stage's late commit.
    if (large_change_step_ == agreed_step && !IsBusiestStageOfSite(cluster, entry.first)) {
      return false;
    }
    const Step step = proposal_steps.try_emplace(entry, agreed_step).first->second;
    proposal_steps_[entry] = step;
    return agreed_step > kFirstMeasuredStep && agreed_step < step + kMinImbalanceStepCount;
  });
  const Duration delay = milliseconds(context_.options.settings.rebalance_delay_ms);
  auto surplus_times = std::exchange(surplus_times_, {});
  for (const auto& [stage, site] : shared_stages_) {
    if (next.contains(stage) || !present.contains(stage)) continue;
    const std::string& home_site =
        std::ranges::find(cluster.workers, stage, &WorkerModel::home_stage)->site;
    const Time surplus_time = surplus_times.try_emplace(stage, context_.now).first->second;
    const bool is_reversed = std::ranges::any_of(next, [&, stage = stage](const auto& entry) {
      return std::abs(entry.first - stage) == 1 && entry.second == home_site;
    });
    if (context_.now >= surplus_time + delay || is_reversed ||
        !estimate_exchange(stage, home_site, site)) {
      continue;
    }
    surplus_times_[stage] = surplus_time;
    next[stage] = site;
  }
  shared_stages_ = std::move(next);
}

void RemoteGuestPlanner::AddGuests(const Hosting& previous, const Hosting& standbys,
                                   bool is_measured, Step agreed_step, ClusterModel& cluster,
                                   Hosting& hosting) {
  if (context_.options.settings.rebalance_delay_ms == 0 || !HasConsecutiveSites(cluster) ||
      HasLargeStage(context_, membership_) ||
      cluster.microbatch_count < kMinMicrobatchesPerStage * std::ssize(cluster.stages)) {
    return shared_stages_.clear();
  }
  ClusterModel charged = cluster;
  ChargeFillAndDrain(charged);
  const SharedStages present = ListPresentStages(cluster, previous);
  if (is_measured && agreed_step >= kFirstMeasuredStep) {
    UpdateSharedStages(charged, present, agreed_step);
  } else if (agreed_step >= kFirstMeasuredStep) {
    // A new coordinator has no measurements yet, and leaves the guests where they are.
    shared_stages_ = present;
  }
  std::erase_if(shared_stages_, [&](const auto& entry) {
    const auto& [stage, site] = entry;
    bool has_guest = false;
    for (size_t worker = 0; worker < hosting.size(); ++worker) {
      if (cluster.workers[worker].site != site || !previous[worker].contains(stage)) continue;
      hosting[worker].insert(stage);
      int& max_stage_count = charged.workers[worker].max_stage_count;
      max_stage_count = std::max(max_stage_count, static_cast<int>(hosting[worker].size()));
      has_guest = true;
    }
    if (has_guest) return false;
    const std::optional<size_t> guest = FindRemoteGuest(charged, hosting, standbys, stage, site);
    if (guest) hosting[*guest].insert(stage);
    return !guest;
  });
  if (!shared_stages_.empty()) cluster = std::move(charged);
}

void RemoteGuestPlanner::KeepStandbys(const std::vector<const WorkerInfo*>& workers,
                                      const Hosting& current, const Hosting& ordered,
                                      Hosting& standbys) const {
  for (const auto& [stage, site] : shared_stages_) {
    bool has_current_guest = false;
    for (size_t worker = 0; worker < workers.size(); ++worker) {
      has_current_guest |= workers[worker]->site == site && current[worker].contains(stage);
    }
    for (size_t worker = 0; worker < workers.size() && !has_current_guest; ++worker) {
      if (ContainsValue(workers[worker]->standby_stages, Stage(stage)) &&
          !ordered[worker].contains(stage)) {
        standbys[worker].insert(stage);
      }
    }
  }
}

}  // namespace farpipe
