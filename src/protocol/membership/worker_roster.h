#pragma once

#include <map>
#include <string>
#include <vector>

#include "protocol/context.h"
#include "protocol/membership/membership.h"
#include "protocol/membership/roster_loss_tracker.h"
#include "protocol/membership/roster_report.h"
#include "protocol/membership/shared_address_tracker.h"

namespace farpipe {

// The workers that belong to the run, for its status. Peers send only the records of reachable
// workers, so a process knows the others from its disk, and from its neighbours' rosters.
class WorkerRoster {
 public:
  WorkerRoster(Context& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  void RestoreEntries(const std::vector<RosterEntry>& entries);
  // `entries` are now on the disk.
  void RecordSavedEntries(const std::vector<RosterEntry>& entries);
  bool IsSaved(const WorkerName& name) const;
  bool HasSavedEntry() const { return !saved_name_hashes_.empty(); }
  RosterLossTracker& losses() { return losses_; }
  std::vector<RosterLoss> ListLossesToStore() const;
  // Includes the workers whose address another one has now, as having left: they may have later
  // commits.
  std::vector<RosterEntry> ListEntriesToStore() const;
  // Also maintains Context::forgotten_workers and Context::unseen_worker_count.
  void UpdateAbsences();
  void TrackSharedAddresses() { shared_addresses_.Update(membership_, context_.now); }
  // Maintains `unmet_names_`. Call it in every round.
  void TrackStaleRecords();
  // Maintains `earlier_drained_names_`. Call it in every round.
  void TrackDrains();
  // Whether another process has reported the loss of a host of `stage` that this one has never met.
  bool HasLostHost(Stage stage) const;
  // Sets RosterEntry::has_left. It does nothing unless `name` is an unreachable worker.
  void ForgetWorker(const WorkerName& name);
  // Omits the workers that have been replaced or retired, unless their stage has no replica.
  // With `includes_replaced`, it lists those whose address another one has now, as having left.
  std::vector<RosterEntry> ListAbsentWorkers(bool includes_replaced = false) const;
  // Also lists the replaced workers whose rules still apply, which `farpipe forget` must find.
  std::vector<RosterEntry> ListReportedWorkers() const;
  // Leaves `is_restored`, `is_running` and `is_advancing` unset.
  RosterReport CreateReport() const;

  RosterRequest CreateRequest() const { return {!has_stored_entries_}; }
  RosterUpdate AnswerRequest(const RosterRequest& request) const;
  // Adds the entries of unknown workers, and the departures and rules of those that this process
  // has not seen. Returns whether there were any.
  bool MergeUpdate(RosterUpdate update);
  // Increases with each change by a neighbour's message that must be stored without a delay.
  uint64_t merge_version() const { return merge_version_ + losses_.version(); }

 private:
  bool MergeEntries(const std::vector<RosterEntry>& entries);
  RosterEntry CreateAbsentEntry(const WorkerInfo& worker) const;
  bool IsKnown(const WorkerName& name) const;
  void UpdateLostEntries();
  bool MayBeForgotten(const WorkerName& name) const;
  bool IsForgotten(const WorkerInfo& worker) const;

  Context& context_;
  const Membership& membership_;
  SharedAddressTracker shared_addresses_{4 *
                                         milliseconds(context_.options.settings.peer_timeout_ms)};
  std::vector<RosterEntry> restored_entries_;  // Those of which the membership has no record.
  std::map<WorkerName, Time> loss_times_;
  // The forgotten processes of which the membership has a record. A later one is a member again.
  std::map<WorkerName, uint64_t> forgotten_incarnations_;
  // The workers whose records this process has had and lost, with the time of the loss. They
  // outlast the records that the membership evicts.
  std::map<WorkerName, std::pair<RosterEntry, Time>> lost_entries_;
  std::optional<Time> join_time_;  // When this process first reached another worker.
  // The unreachable workers that may have left before this one joined, although it has had records.
  std::set<WorkerName> unmet_names_;
  // Set once this worker drains: the workers that had drained and were unreachable by then.
  std::optional<std::set<WorkerName>> earlier_drained_names_;
  std::vector<size_t> saved_name_hashes_;  // Sorted.
  RosterLossTracker losses_{context_, membership_, std::bind_front(&WorkerRoster::IsKnown, this)};
  uint64_t merge_version_ = 0;
  // If so, it takes no entries from other disks: an old one would bring back retired workers.
  bool has_stored_entries_ = false;
};

}  // namespace farpipe
