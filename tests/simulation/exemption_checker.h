#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>

#include "simulation/machine.h"
#include "store/event.h"

namespace farpipe::simulation {

// SafetyChecker applies the commit rule to the steps that were saved and to the workers that host
// a stage. This class checks the causes for which the workers may change either set.
class ExemptionChecker {
 public:
  explicit ExemptionChecker(const World& world) : world_(world) {}

  void OnEvent(const Machine& machine, const Event& event);
  void OnProcessStarted(const Machine& machine);
  void OnDrainRequested(const Machine& machine);
  void OnProcessEnded(const Machine& machine);
  void OnFault() { fault_time_ = world_.queue.GetTime(); }

  // Whether `step` may commit ahead of its interval. Its last stage computed it at `update_time`,
  // and stage 0 first saved it at `save_time`. A worker must have been draining then, or it is one
  // of the first steps of a takeover, or a fault has interrupted the run just after it.
  bool AllowsEarlyCommit(Step step, Time update_time, Time save_time) const;
  bool HasDrainEndedSince(Time time) const { return drain_end_time_ >= time; }
  // Throws Violation if `machine` has given up its home stage without a failed job, a crash loop,
  // or a link to another site.
  void CheckWithdrawal(const Machine& machine) const;

 private:
  struct ProcessHistory {
    int start_count = 0;
    Time start_time{};
    bool has_failed_job = false;
  };

  const World& world_;
  std::map<const Machine*, ProcessHistory> processes_;
  std::set<std::string> sites_;
  std::set<const Machine*> draining_machines_;
  std::optional<Time> drain_end_time_;  // Of the last drain.
  std::optional<Time> fault_time_;      // Of the last fault.
  std::set<Step> takeover_steps_;       // The first step after each takeover, as a worker saw it.
};

}  // namespace farpipe::simulation
