#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/context.h"
#include "protocol/membership/membership.h"
#include "protocol/membership/roster_report.h"

namespace farpipe {

// The workers that belong to the run, for its status. Peers send only the records of reachable
// workers, so a process knows the others from its disk, and from its neighbours' rosters.
class WorkerRoster {
 public:
  WorkerRoster(Context& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  void RestoreEntries(const std::vector<RosterEntry>& entries);
  // Includes the workers whose address another one has now, as having left: they may have later
  // commits.
  std::vector<RosterEntry> ListEntriesToStore() const;
  // Also maintains Context::forgotten_workers and Context::unseen_worker_count.
  void UpdateAbsences();
  // Whether another process has reported the loss of a host of `stage` that this one has never met.
  bool HasLostHost(Stage stage) const;
  // Sets RosterEntry::has_left. It does nothing unless `name` is an unreachable worker.
  void ForgetWorker(const WorkerName& name);
  // Omits the workers that have been replaced or retired, unless their stage has no replica.
  std::vector<RosterEntry> ListAbsentWorkers() const;
  // Sets RosterReport::workers and RosterReport::has_stored_roster.
  RosterReport CreateReport() const;

  RosterRequest CreateRequest() const { return {.includes_restored = !has_stored_entries_}; }
  RosterUpdate AnswerRequest(const RosterRequest& request) const;
  // Adds the entries of unknown workers, and the departures of those that this process has not
  // seen. Returns whether there were any.
  bool MergeEntries(const std::vector<RosterEntry>& entries);

 private:
  bool IsForgotten(const WorkerInfo& worker) const;
  std::vector<RosterEntry> ListAbsentWorkers(bool includes_replaced) const;

  Context& context_;
  const Membership& membership_;
  std::vector<RosterEntry> restored_entries_;  // Those of which the membership has no record.
  std::map<WorkerName, Time> loss_times_;
  // The forgotten processes of which the membership has a record. A later one is a member again.
  std::map<WorkerName, uint64_t> forgotten_incarnations_;
  // If so, it takes no entries from other disks: an old one would bring back retired workers.
  bool has_stored_entries_ = false;
};

}  // namespace farpipe
