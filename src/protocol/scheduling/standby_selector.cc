#include "protocol/scheduling/standby_selector.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace farpipe {
namespace {

constexpr size_t kStepWindow = 9;
// A choice runs for at least this many measured steps and seconds.
constexpr int kMinMeasuredStepCount = 2;
constexpr double kMinMeasuredSeconds = 1;
// Another choice must shorten the step to this part.
constexpr double kSwitchThreshold = 0.92;
// A site's share returns unless the step without it has gained half of that. Otherwise the long
// exchanges of a run's first steps, whose shares are uneven, would keep it a standby.
constexpr double kKeepThreshold = 0.96;
// A link may recover, so rejected choices are tried again, at intervals that double.
constexpr int64_t kMinRetryIntervalSteps = 64;
constexpr int64_t kMaxRetryIntervalSteps = 1024;

// Two sites that have exchanged nothing directly are taken to be as slow as the slowest that have.
double FindMaxExchangeSeconds(const StageGroup& group,
                              const std::vector<ExchangeSeconds>& exchanges,
                              const std::string& first, const std::string& second) {
  if (first == second) return 0;
  const ExchangeSeconds::key_type sites = std::minmax(first, second);
  std::optional<double> seconds;
  double max_seconds = 0;
  for (const int stage : group.stages) {
    for (const auto& [other_sites, other_seconds] : exchanges[stage]) {
      max_seconds = std::max(max_seconds, other_seconds);
      if (other_sites == sites) seconds = std::max(seconds.value_or(0), other_seconds);
    }
  }
  return seconds.value_or(max_seconds);
}

// With n sites, a link carries 2 / n of a sum in each direction.
double GetSumPart(const StageGroup& group, const StandbySites& choice) {
  return 2.0 / static_cast<double>(group.sites.size() - choice[group.stages.front()].size());
}

double ComputeBusiestSeconds(const ClusterModel& cluster, const Hosting& hosting) {
  const std::vector<double> seconds =
      ComputeStageSeconds(cluster, hosting, ComputeShares(cluster, hosting));
  return *std::max_element(seconds.begin(), seconds.end());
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
    std::map<std::string, double> speeds;
    for (size_t worker = 0; worker < hosting.size(); ++worker) {
      for (const int stage : group.stages) {
        if (!hosting[worker].contains(stage)) continue;
        speeds[cluster.workers[worker].site] +=
            cluster.workers[worker].speed / static_cast<double>(hosting[worker].size());
      }
    }
    std::set<std::string> active = group.sites;
    const auto get_rank = [&](const std::string& site) {
      double seconds = 0;
      for (const std::string& other : active) {
        seconds += FindMaxExchangeSeconds(group, exchanges, site, other);
      }
      return std::pair(seconds / speeds[site], -speeds[site]);
    };
    for (std::set<std::string> standby; !active.empty();) {
      StandbySites choice = present;
      for (const int stage : group.stages) choice[stage] = standby;
      if (choice != present) choices.push_back(std::move(choice));
      standby.insert(active.extract(std::max_element(
          active.begin(), active.end(),
          [&](const auto& left, const auto& right) { return get_rank(left) < get_rank(right); })));
    }
  }
  return choices;
}

void StandbySelector::OnAgreedStep(Step step, Time now) {
  if (step <= agreed_step_) return;
  if (agreed_step_ >= std::max(first_step_, Step(1))) {
    const double seconds = std::chrono::duration<double>(now - agreed_time_).count();
    if (measured_step_count_ == 0) step_seconds_.clear();
    if (step_seconds_.size() == kStepWindow) step_seconds_.pop_front();
    step_seconds_.push_back(seconds / static_cast<double>(step - agreed_step_));
    ++measured_step_count_;
    measured_seconds_ += seconds;
    has_new_step_ = true;
  }
  agreed_step_ = step;
  agreed_time_ = now;
}

// Commits come in bursts, which only a mean evens out, and a fault lengthens one step.
double StandbySelector::GetStepSeconds() const {
  std::vector<double> seconds(step_seconds_.begin(), step_seconds_.end());
  std::sort(seconds.begin(), seconds.end());
  const ptrdiff_t trimmed_count = std::ssize(seconds) / 3;
  return std::accumulate(seconds.begin() + trimmed_count, seconds.end() - trimmed_count, 0.0) /
         static_cast<double>(std::max<ptrdiff_t>(std::ssize(seconds) - 2 * trimmed_count, 1));
}

void StandbySelector::ForgetOtherChoices() {
  overhead_seconds_.clear();
  exchanges_.assign(choice_.size(), {});
  retry_step_ = agreed_step_ + retry_interval_steps_;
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
    const std::set<std::string>& standby = choice[group.stages.front()];
    double seconds = 0;
    for (const std::string& first : group.sites) {
      for (const std::string& second : group.sites) {
        if (standby.contains(first) || standby.contains(second)) continue;
        seconds = std::max(seconds, FindMaxExchangeSeconds(group, exchanges_, first, second));
      }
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
  const std::vector<StandbySites> choices = ListStandbyChoices(cluster, hosting, exchanges_);
  if (choices.empty()) return choice_;
  const double compute_seconds = ComputeBusiestSeconds(cluster, hosting);
  const double overhead = std::max(GetStepSeconds() - compute_seconds, 0.0);
  overhead_seconds_[choice_] = overhead;
  const double exchange_seconds = SumExchangeSeconds(choice_);
  double other_seconds = 0;
  for (const auto& [choice, seconds] : overhead_seconds_) {
    other_seconds = std::max(other_seconds, seconds - SumExchangeSeconds(choice));
  }
  StandbySites best = choice_;
  const double step_seconds = compute_seconds + overhead;
  // An untried choice that promises a gain comes before a measured one: its estimate includes all
  // unexplained overhead, so after a return it might never be tried.
  std::pair best_rank(/*is_measured=*/true, step_seconds / kKeepThreshold);
  for (const StandbySites& choice : choices) {
    const auto measured = overhead_seconds_.find(choice);
    const bool adds_sites = std::equal(
        choice_.begin(), choice_.end(), choice.begin(), [](const auto& present, const auto& next) {
          return std::includes(present.begin(), present.end(), next.begin(), next.end());
        });
    if (!adds_sites && SumExchangeSeconds(choice) >= exchange_seconds) continue;
    const double expected_overhead =
        measured != overhead_seconds_.end()
            ? measured->second
            : other_seconds +
                  std::max(SumExchangeSeconds(choice), adds_sites ? ComputeLinkSeconds(choice) : 0);
    SetStandbySites(choice, cluster);
    const double seconds = ComputeBusiestSeconds(cluster, hosting) + expected_overhead;
    const std::pair rank(measured != overhead_seconds_.end(), seconds);
    const double max_seconds = adds_sites && measured != overhead_seconds_.end()
                                   ? step_seconds / kKeepThreshold
                                   : step_seconds * kSwitchThreshold;
    if (seconds < max_seconds && rank < best_rank) {
      best = choice;
      best_rank = rank;
    }
  }
  return best;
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
  if (!transfer_seconds_.empty() && overhead_seconds_.empty()) {
    if (StandbySites first = FindFirstChoice(hosting, cluster); first != choice_) {
      choose(std::move(first), unstarted_step);
      SetStandbySites(choice_, cluster);
    }
  }
  if (!std::exchange(has_new_step_, false) || measured_step_count_ < kMinMeasuredStepCount ||
      measured_seconds_ < kMinMeasuredSeconds) {
    return;
  }
  if (agreed_step_ >= retry_step_) {
    retry_interval_steps_ = std::min(2 * retry_interval_steps_, kMaxRetryIntervalSteps);
    ForgetOtherChoices();
  }
  RecordExchanges(exchanges);
  if (StandbySites best = FindBestChoice(hosting, cluster); best != choice_) {
    choose(std::move(best), unstarted_step);
    SetStandbySites(choice_, cluster);
  }
}

}  // namespace farpipe
