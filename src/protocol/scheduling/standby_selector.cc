#include "protocol/scheduling/standby_selector.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <utility>

#include "protocol/context.h"
#include "protocol/scheduling/contributor_selection.h"

namespace farpipe {
namespace {

constexpr ptrdiff_t kStepWindow = 9;
constexpr size_t kLongStepWindow = 45;
// A choice runs for at least this many measured steps and seconds.
constexpr int kMinMeasuredStepCount = 2;
constexpr double kMinMeasuredSeconds = 1;
// In a large stage, the first steps of a new choice open hundreds of sessions.
// After those it runs for a trial, unless it has lost the time of as many steps of another choice.
constexpr int kLargeTransitionStepCount = 2;
constexpr int kLargeTrialStepCount = 6;
// Another choice must shorten the step to this part.
constexpr double kSwitchThreshold = 0.92;
// A site's share returns unless the step without it has gained half of that. Otherwise the long
// exchanges of a run's first steps, whose shares are uneven, would keep it a standby.
constexpr double kKeepThreshold = 0.96;
// A link may recover, so rejected choices are tried again, at intervals that double.
constexpr int64_t kMinRetryIntervalSteps = 64;
constexpr int64_t kMaxRetryIntervalSteps = 1024;
// The interval is also so long that the retry of a much slower choice loses this part of the time.
constexpr double kMaxRetryLossPart = 0.04;
// Of a microbatch's work: the forward and the backward task, for which the next stage waits.
constexpr double kSerialWorkPart = 2.0 / 3;

// The slowest exchange of any stage of a group between each pair of its sites.
class ExchangeMatrix {
 public:
  ExchangeMatrix(const StageGroup& group, const std::vector<ExchangeSeconds>& exchanges)
      : sites_(group.sites.begin(), group.sites.end()), seconds_(sites_.size() * sites_.size()) {
    for (const int stage : group.stages) {
      for (const auto& [sites, seconds] : exchanges[stage]) {
        max_seconds_ = std::max(max_seconds_, seconds);
        if (!group.sites.contains(sites.first) || !group.sites.contains(sites.second)) continue;
        std::optional<double>& entry =
            seconds_[FindIndex(sites.first) * sites_.size() + FindIndex(sites.second)];
        entry = std::max(entry.value_or(0), seconds);
      }
    }
  }

  const std::string& GetSite(size_t index) const { return sites_[index]; }

  std::vector<size_t> ListIndicesExcept(const std::set<std::string>& excluded_sites) const {
    std::vector<size_t> indices;
    for (size_t index = 0; index < sites_.size(); ++index) {
      if (!excluded_sites.contains(sites_[index])) indices.push_back(index);
    }
    return indices;
  }

  // Two sites that have exchanged nothing directly are taken to be as slow as the slowest that
  // have.
  double GetSeconds(size_t first, size_t second) const {
    if (first == second) return 0;
    return seconds_[std::min(first, second) * sites_.size() + std::max(first, second)].value_or(
        max_seconds_);
  }

 private:
  size_t FindIndex(const std::string& site) const {
    return std::ranges::lower_bound(sites_, site) - sites_.begin();
  }

  std::vector<std::string> sites_;  // Sorted.
  std::vector<std::optional<double>> seconds_;
  double max_seconds_ = 0;
};

// With n sites, a link carries 2 / n of a sum in each direction.
double GetSumPart(const StageGroup& group, const StandbySites& choice) {
  return 2.0 / static_cast<double>(group.sites.size() - choice[group.stages.front()].size());
}

double ComputeBusiestSeconds(const ClusterModel& cluster, const Hosting& hosting) {
  const std::vector<double> seconds =
      ComputeStageSeconds(cluster, hosting, ComputeShares(cluster, hosting));
  return *std::max_element(seconds.begin(), seconds.end());
}

// A lower bound of the step: the busiest worker, and one microbatch's way through the other stages.
double ComputeMinStepSeconds(const ClusterModel& cluster, const Hosting& hosting) {
  double work = 0;
  for (const StageWork& stage : cluster.stages) work += stage.microbatch_work;
  work -= std::ranges::max(cluster.stages, {}, &StageWork::microbatch_work).microbatch_work;
  return ComputeBusiestSeconds(cluster, hosting) +
         kSerialWorkPart * work / std::ranges::max(cluster.workers, {}, &WorkerModel::speed).speed;
}

std::map<std::string, double> SumSiteSpeeds(const ClusterModel& cluster, const Hosting& hosting,
                                            const StageGroup& group) {
  std::map<std::string, double> speeds;
  for (size_t worker = 0; worker < hosting.size(); ++worker) {
    for (const int stage : group.stages) {
      if (!hosting[worker].contains(stage)) continue;
      speeds[cluster.workers[worker].site] +=
          cluster.workers[worker].speed / static_cast<double>(hosting[worker].size());
    }
  }
  return speeds;
}

// Returns the choice in which one site of each group computes. The first by name has the leaders,
// whose reports and assignments then cross no link, so another must be faster by a worthwhile time.
StandbySites ChooseSingleSites(ClusterModel cluster, const Hosting& hosting) {
  StandbySites first(cluster.stages.size());
  StandbySites fastest = first;
  for (const StageGroup& group : ListStageGroups(cluster, hosting)) {
    if (group.sites.empty()) continue;
    const std::map<std::string, double> speeds = SumSiteSpeeds(cluster, hosting, group);
    const auto get_speed = [&](const std::string& site) { return speeds.at(site); };
    for (const int stage : group.stages) {
      first[stage] = fastest[stage] = group.sites;
      first[stage].erase(*group.sites.begin());
      fastest[stage].erase(std::ranges::max(group.sites, {}, get_speed));
    }
  }
  SetStandbySites(first, cluster);
  const double first_seconds = ComputeBusiestSeconds(cluster, hosting);
  SetStandbySites(fastest, cluster);
  return IsWorthwhileGain(cluster, first_seconds, ComputeBusiestSeconds(cluster, hosting)) ? fastest
                                                                                           : first;
}

// Commits come in bursts, which only a mean evens out, and a fault lengthens one step.
double ComputeTrimmedMean(std::vector<double> values) {
  std::ranges::sort(values);
  const ptrdiff_t trimmed_count = std::ssize(values) / 3;
  return std::accumulate(values.begin() + trimmed_count, values.end() - trimmed_count, 0.0) /
         static_cast<double>(std::max<ptrdiff_t>(std::ssize(values) - 2 * trimmed_count, 1));
}

bool AddsSites(const StandbySites& present, const StandbySites& next) {
  return std::ranges::equal(present, next, std::ranges::includes);
}

}  // namespace

void SetStandbySites(const StandbySites& sites, ClusterModel& cluster) {
  for (size_t stage = 0; stage < sites.size(); ++stage) {
    cluster.stages[stage].standby_sites = sites[stage];
  }
}

// A slow site is worth less, so the same exchanges count more against it.
std::vector<StandbySites> ListStandbyChoices(const ClusterModel& cluster, const Hosting& hosting,
                                             const std::vector<ExchangeSeconds>& exchanges) {
  StandbySites present;
  for (const StageWork& stage : cluster.stages) present.push_back(stage.standby_sites);
  std::vector<StandbySites> choices;
  for (const StageGroup& group : ListStageGroups(cluster, hosting)) {
    std::map<std::string, double> speeds = SumSiteSpeeds(cluster, hosting, group);
    const ExchangeMatrix matrix(group, exchanges);
    std::vector<size_t> active = matrix.ListIndicesExcept({});
    const auto get_rank = [&](size_t index) {
      double seconds = 0;
      for (const size_t other : active) seconds += matrix.GetSeconds(index, other);
      const double speed = speeds[matrix.GetSite(index)];
      return std::pair(seconds / speed, -speed);
    };
    for (std::set<std::string> standby; !active.empty();) {
      StandbySites choice = present;
      for (const int stage : group.stages) choice[stage] = standby;
      if (choice != present) choices.push_back(std::move(choice));
      const auto worst = std::max_element(
          active.begin(), active.end(),
          [&](size_t left, size_t right) { return get_rank(left) < get_rank(right); });
      standby.insert(matrix.GetSite(*worst));
      active.erase(worst);
    }
  }
  return choices;
}

void StandbySelector::OnAgreedStep(Step step, Time now) {
  if (step <= agreed_step_) return;
  if (agreed_step_ >= std::max(first_step_, Step(1))) {
    const double seconds = std::chrono::duration<double>(now - agreed_time_).count();
    if (measured_step_count_ == 0) step_seconds_.clear();
    if (step_seconds_.size() == kLongStepWindow) step_seconds_.pop_front();
    step_seconds_.push_back(seconds / static_cast<double>(step - agreed_step_));
    ++measured_step_count_;
    measured_seconds_ += seconds;
    has_new_step_ = true;
  }
  agreed_step_ = step;
  agreed_time_ = now;
}

double StandbySelector::GetStepSeconds() const {
  const ptrdiff_t count = std::min(std::ssize(step_seconds_), kStepWindow);
  return ComputeTrimmedMean({step_seconds_.end() - count, step_seconds_.end()});
}

void StandbySelector::ForgetOtherChoices() {
  measurements_.clear();
  exchanges_.assign(choice_.size(), {});
  forget_step_ = agreed_step_;
}

void StandbySelector::RecordExchanges(const std::vector<ExchangeSeconds>& exchanges) {
  for (const StageGroup& group : groups_) {
    for (const int stage : group.stages) {
      for (const auto& [sites, seconds] : exchanges[stage]) {
        if (choice_[stage].contains(sites.first) || choice_[stage].contains(sites.second)) continue;
        exchanges_[stage][sites] = seconds / GetSumPart(group, choice_);
      }
    }
  }
}

double StandbySelector::SumExchangeSeconds(const StandbySites& choice) const {
  double total_seconds = 0;
  for (const StageGroup& group : groups_) {
    const ExchangeMatrix matrix(group, exchanges_);
    const std::vector<size_t> active = matrix.ListIndicesExcept(choice[group.stages.front()]);
    double seconds = 0;
    for (const size_t first : active) {
      for (const size_t second : active)
        seconds = std::max(seconds, matrix.GetSeconds(first, second));
    }
    total_seconds += seconds * GetSumPart(group, choice);
  }
  return total_seconds;
}

double StandbySelector::ComputeLinkSeconds(const StandbySites& choice) const {
  if (transfer_seconds_.empty()) return 0;
  ExchangeSeconds link_seconds;
  double max_seconds = 0;
  for (const StageGroup& group : groups_) {
    for (const int stage : group.stages) {
      const auto computes = [&](const std::string& site) {
        return group.sites.contains(site) && !choice[stage].contains(site);
      };
      for (const auto& [sites, seconds] : transfer_seconds_[stage]) {
        if (!computes(sites.first) || !computes(sites.second)) continue;
        max_seconds =
            std::max(max_seconds, link_seconds[sites] += seconds * GetSumPart(group, choice));
      }
    }
  }
  return max_seconds;
}

// A site loses its share only if the links alone take longer than computing without it. It returns,
// as the speeds become known, only if that pays even when no transfer overlaps a task.
StandbySites StandbySelector::FindFirstChoice(const Hosting& hosting, ClusterModel cluster) const {
  const std::vector<StandbySites> choices = ListStandbyChoices(cluster, hosting, transfer_seconds_);
  if (choices.empty()) return choice_;
  const double present_link_seconds = ComputeLinkSeconds(choice_);
  StandbySites best = choice_;
  double best_seconds = std::max(ComputeBusiestSeconds(cluster, hosting), present_link_seconds);
  for (const StandbySites& choice : choices) {
    SetStandbySites(choice, cluster);
    const double compute_seconds = ComputeBusiestSeconds(cluster, hosting);
    const double link_seconds = ComputeLinkSeconds(choice);
    const double seconds = link_seconds < present_link_seconds
                               ? std::max(compute_seconds, link_seconds)
                               : compute_seconds + link_seconds;
    if (seconds >= best_seconds || link_seconds == present_link_seconds) continue;
    best = choice;
    best_seconds = seconds;
  }
  return best;
}

StandbySites StandbySelector::FindBestChoice(const Hosting& hosting, ClusterModel cluster) {
  std::vector<StandbySites> choices = ListStandbyChoices(cluster, hosting, exchanges_);
  if (choices.empty()) return choice_;
  const bool has_many_hosts = HasManyHosts(cluster, hosting);
  if (has_many_hosts) {
    std::erase_if(choices, std::bind_front(&StandbySelector::HasSingleSites, this));
  }
  const double compute_seconds = ComputeBusiestSeconds(cluster, hosting);
  const double step_seconds = std::max(GetStepSeconds(), compute_seconds);
  measurements_[choice_] = {step_seconds, step_seconds - compute_seconds};
  double other_seconds = 0;
  for (const auto& [choice, measurement] : measurements_) {
    other_seconds =
        std::max(other_seconds, measurement.overhead_seconds - SumExchangeSeconds(choice));
    // The order of the sites follows noise, so the list may lack a choice that was faster.
    choices.push_back(choice);
  }
  // The unexplained overhead of a large stage may be that of coordinating its replicas across the
  // links. One trial of a single site shows that.
  std::optional<StandbySites> optimistic_choice;
  if (has_many_hosts && std::ranges::none_of(measurements_, [&](const auto& entry) {
        return HasSingleSites(entry.first);
      })) {
    optimistic_choice = choices.emplace_back(ChooseSingleSites(cluster, hosting));
  }
  std::erase(choices, choice_);
  StandbySites best = choice_;
  // An untried choice that promises a gain comes before a measured one: its estimate includes all
  // unexplained overhead, so after a return it might never be tried.
  std::pair best_rank(/*is_measured=*/true, step_seconds / kKeepThreshold);
  for (const StandbySites& choice : choices) {
    const Measurement* measurement = FindOrNull(measurements_, choice);
    const bool adds_sites = AddsSites(choice_, choice);
    const bool is_estimated = measurement == nullptr && choice != optimistic_choice;
    if (is_estimated && !adds_sites && SumExchangeSeconds(choice) >= SumExchangeSeconds(choice_)) {
      continue;
    }
    SetStandbySites(choice, cluster);
    double seconds = ComputeBusiestSeconds(cluster, hosting);
    if (measurement != nullptr) {
      seconds += measurement->overhead_seconds;
      // The tasks of a site that computes share their cores with its traffic, so the same workers
      // look faster while they are standbys.
      if (has_many_hosts) seconds = std::max(seconds, measurement->step_seconds);
    } else if (choice == optimistic_choice) {
      seconds = ComputeMinStepSeconds(cluster, hosting);
    } else {
      seconds += other_seconds +
                 std::max(SumExchangeSeconds(choice), adds_sites ? ComputeLinkSeconds(choice) : 0);
    }
    const std::pair rank(measurement != nullptr, seconds);
    const double max_seconds = adds_sites && measurement != nullptr
                                   ? step_seconds / kKeepThreshold
                                   : step_seconds * kSwitchThreshold;
    if (seconds < max_seconds && rank < best_rank) {
      best = choice;
      best_rank = rank;
    }
  }
  // If a disturbance ends a choice that was faster for many steps, that choice gets another trial.
  if (has_many_hosts && best != choice_ && AddsSites(choice_, best)) {
    const double usual_seconds =
        std::clamp(ComputeTrimmedMean({step_seconds_.begin(), step_seconds_.end()}),
                   compute_seconds, step_seconds);
    measurements_[choice_] = {usual_seconds, usual_seconds - compute_seconds};
  }
  return best;
}

bool StandbySelector::HasSingleSites(const StandbySites& choice) const {
  return std::ranges::all_of(groups_, [&](const StageGroup& group) {
    return choice[group.stages.front()].size() + 1 >= group.sites.size();
  });
}

bool StandbySelector::IsMeasured(bool has_many_hosts) const {
  if (measured_step_count_ < kMinMeasuredStepCount || measured_seconds_ < kMinMeasuredSeconds) {
    return false;
  }
  if (!has_many_hosts || measured_step_count_ >= kLargeTrialStepCount) return true;
  bool is_first_choice = true;
  for (const auto& [choice, measurement] : measurements_) {
    if (choice == choice_) continue;
    is_first_choice = false;
    const int step_count = measured_step_count_ + kLargeTrialStepCount;
    if (measured_seconds_ > step_count * measurement.step_seconds) return true;
  }
  return is_first_choice;
}

bool StandbySelector::IsRetryDue(bool has_many_hosts) const {
  double max_ratio = 1;
  for (const auto& [choice, measurement] : measurements_) {
    max_ratio = std::max(max_ratio, measurement.step_seconds / GetStepSeconds());
  }
  const int retry_step_count =
      1 +
      (has_many_hosts ? kLargeTransitionStepCount + kLargeTrialStepCount : kMinMeasuredStepCount);
  const double lost_step_count = retry_step_count * (max_ratio - 1);
  const double interval_steps =
      std::clamp<double>(lost_step_count / kMaxRetryLossPart,
                         static_cast<double>(retry_interval_steps_), kMaxRetryIntervalSteps);
  return static_cast<double>(agreed_step_ - forget_step_) >= interval_steps;
}

void StandbySelector::Update(const Hosting& hosting, const std::vector<ExchangeSeconds>& exchanges,
                             Step unstarted_step, ClusterModel& cluster) {
  const auto choose = [&](StandbySites choice, Step first_step) {
    choice_ = std::move(choice);
    first_step_ = first_step;
    measured_step_count_ = 0;
    measured_seconds_ = 0;
  };
  if (auto groups = ListStageGroups(cluster, hosting); groups != groups_) {
    groups_ = std::move(groups);
    choose(StandbySites(cluster.stages.size()), agreed_step_ + 1);
    retry_interval_steps_ = kMinRetryIntervalSteps;
    ForgetOtherChoices();
  }
  SetStandbySites(choice_, cluster);
  if (!transfer_seconds_.empty() && measurements_.empty()) {
    if (StandbySites first = FindFirstChoice(hosting, cluster); first != choice_) {
      choose(std::move(first), unstarted_step);
      SetStandbySites(choice_, cluster);
    }
  }
  const bool has_many_hosts = HasManyHosts(cluster, hosting);
  if (!std::exchange(has_new_step_, false) || !IsMeasured(has_many_hosts)) return;
  if (IsRetryDue(has_many_hosts)) {
    retry_interval_steps_ = std::min(2 * retry_interval_steps_, kMaxRetryIntervalSteps);
    ForgetOtherChoices();
  }
  RecordExchanges(exchanges);
  if (StandbySites best = FindBestChoice(hosting, cluster); best != choice_) {
    choose(std::move(best), unstarted_step + (has_many_hosts ? kLargeTransitionStepCount : 0));
    SetStandbySites(choice_, cluster);
  }
}

}  // namespace farpipe
