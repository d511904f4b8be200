#pragma once

#include <map>
#include <set>

#include "fork/fork_changes.h"
#include "protocol/membership/roster_report.h"

namespace farpipe {

// Decides whether the workers that answer may fork without the others, which may have later commits
// or a later fork. Does no I/O.
class ForkQuorum {
 public:
  // Replaces the state that `reporter` has reported before. Known workers are never removed.
  void AddReport(const WorkerName& reporter, RosterReport report);
  void AddKnownWorker(const KnownWorker& worker);
  // `name` no longer counts as answering.
  void RemoveReport(const WorkerName& name) { reports_.erase(name); }

  // The known workers without a report, sorted by name.
  std::vector<KnownWorker> ListAbsentWorkers() const;
  // Throws Error unless `request` has the options that those make necessary. `last_step` is the
  // last commit of the workers that answer.
  void CheckRequest(const ForkRequest& request, Step last_step) const;

 private:
  bool HasReport(bool RosterReport::*property, bool value = true) const;
  // Whether `absent_workers` count `reporter` among their known workers.
  bool IsVoter(const WorkerName& reporter, const std::vector<KnownWorker>& absent_workers) const;
  // The workers that have lost their rosters, unless another one's makes up for that.
  std::set<WorkerName> ListLostRosters() const;
  // These return why a fork needs that option, or an empty string.
  std::string FindForceReason(const std::vector<KnownWorker>& absent_workers) const;
  std::string FindStepReason(const std::vector<KnownWorker>& absent_workers) const;

  std::map<WorkerName, KnownWorker> known_workers_;
  std::map<WorkerName, RosterReport> reports_;  // Without their `workers`.
  // By reporter, sorted: the workers that it has met since its start, or at any time.
  std::map<WorkerName, std::vector<WorkerName>> first_hand_names_;
};

}  // namespace farpipe
