#pragma once

#include <map>
#include <set>

#include "protocol/scheduling/run_tracker.h"
#include "protocol/scheduling/stage_view.h"

namespace farpipe {

// Keeps a replay from a replica until that replica has itself been through the wait for it. A
// replay that began on the other side of a partition ends as soon as the replicas of both sides
// have reported, and must not have discarded their states by then.
class ReplayGate {
 public:
  // Call in each round. Returns the replicas that must get no assignment, because it would make
  // them discard their states.
  std::set<WorkerName> ListProtectedReplicas(Time now, const StageView& view,
                                             const RunTracker& run);

 private:
  Step agreed_step_;
  // Of the replicas whose states are all later than the step that every stage has.
  std::map<WorkerName, Time> wait_start_times_;
};

}  // namespace farpipe
