#pragma once

#include "protocol/commit/evidence.h"
#include "protocol/inbox.h"

namespace farpipe {

// Keeps StageEvidence::machines and ::machine_periods true for the votes that a leader remembers.
// A machine's default ID changes when it reboots, and a worker may move to another machine.
class MachineTracker {
 public:
  MachineTracker(const Context& context, StageEvidence& evidence,
                 std::map<Step, StateEvidence>& audited_states)
      : context_(context), evidence_(evidence), audited_states_(audited_states) {}

  // If the worker's ID has changed, its votes are dropped, because the new machine did not cast
  // them. A dispute that they were part of stays in the InvalidationLog.
  void ObserveWorker(const WorkerInfo& worker);
  // Call it once per round, before the votes are read from `inboxes`.
  void ObserveReports(const LeaderInboxes& inboxes);

 private:
  void DropVotes(const WorkerName& worker);

  const Context& context_;
  StageEvidence& evidence_;
  std::map<Step, StateEvidence>& audited_states_;
  bool is_first_round_ = true;
};

}  // namespace farpipe
