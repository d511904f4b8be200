#pragma once

#include <deque>
#include <map>
#include <vector>

#include "base/ids.h"
#include "protocol/host.h"
#include "protocol/scheduling/solver.h"

namespace farpipe {

using StandbySites = std::vector<std::set<std::string>>;  // By stage.
// For two sites, in ascending order: how long a stage waits for the exchange of their sums.
using ExchangeSeconds = std::map<std::pair<std::string, std::string>, double>;

// Returns the choices that differ from `cluster`'s standby sites in one group: its sites become
// standbys one after another, from the one with the slowest exchanges.
std::vector<StandbySites> ListStandbyChoices(const ClusterModel& cluster, const Hosting& hosting,
                                             const std::vector<ExchangeSeconds>& exchanges);
void SetStandbySites(const StandbySites& sites, ClusterModel& cluster);

// Takes the share from a site whose sums delay the step by more than its work saves. The arrival
// times of sums suggest a choice, and the time of the steps under that choice decides. A choice
// that the configured rates rule out is not tried.
class StandbySelector {
 public:
  // `transfer_seconds` has, by stage, the least time for which a sum occupies each configured link.
  explicit StandbySelector(std::vector<ExchangeSeconds> transfer_seconds = {})
      : transfer_seconds_(std::move(transfer_seconds)) {}

  void OnAgreedStep(Step step, Time now);
  // The mean of the recent steps without the extremes, or 0.
  double GetStepSeconds() const;
  // Sets `cluster`'s standby sites. `exchanges` are the latest measurements, by stage. A new choice
  // applies from `unstarted_step`.
  void Update(const Hosting& hosting, const std::vector<ExchangeSeconds>& exchanges,
              Step unstarted_step, ClusterModel& cluster);

 private:
  struct Measurement {
    double step_seconds = 0;
    double overhead_seconds = 0;  // In which the busiest worker did not compute.
  };

  void ForgetOtherChoices();
  // Whether one site of each group computes.
  bool HasSingleSites(const StandbySites& choice) const;
  // Whether `choice_` has run for long enough to be compared with the others.
  bool IsMeasured(bool has_many_hosts) const;
  bool IsRetryDue(bool has_many_hosts) const;
  void RecordExchanges(const std::vector<ExchangeSeconds>& exchanges);
  double SumExchangeSeconds(const StandbySites& choice) const;
  // The time for which a step's sums occupy the busiest configured link.
  double ComputeLinkSeconds(const StandbySites& choice) const;
  // Compares the choices by their busiest worker or link, for lack of measured steps.
  StandbySites FindFirstChoice(const Hosting& hosting, ClusterModel cluster) const;
  StandbySites FindBestChoice(const Hosting& hosting, ClusterModel cluster);

  std::vector<ExchangeSeconds> transfer_seconds_;
  std::vector<StageGroup> groups_;
  StandbySites choice_;
  Step first_step_;  // Of `choice_`. It includes the transition, so it is not measured.
  Step agreed_step_;
  Time agreed_time_{};
  std::deque<double> step_seconds_;
  int measured_step_count_ = 0;  // Under `choice_`.
  double measured_seconds_ = 0;
  bool has_new_step_ = false;
  std::vector<ExchangeSeconds> exchanges_;            // As if only the two sites computed.
  std::map<StandbySites, Measurement> measurements_;  // Of the choices that have run.
  int64_t retry_interval_steps_ = 0;
  Step forget_step_;  // Of the last ForgetOtherChoices.
};

}  // namespace farpipe
