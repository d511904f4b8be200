#include "protocol/scheduling/replay_gate.h"

namespace farpipe {

std::set<WorkerName> ReplayGate::ListProtectedReplicas(Time now, const StageView& view,
                                                       const RunTracker& run) {
  std::map<WorkerName, Time> previous_times = std::exchange(wait_start_times_, {});
  if (std::exchange(agreed_step_, view.agreed_step) != view.agreed_step) previous_times.clear();
  std::set<WorkerName> names;
  for (const ReplicaView& replica : view.replicas) {
    if (replica.inventory->states.empty() ||
        replica.GetUsableStep(run.GetRetentionLimits().common_step)) {
      continue;
    }
    const Time* previous_time = FindOrNull(previous_times, replica.GetName());
    const Time start_time =
        previous_time != nullptr ? *previous_time : now - view.GetReportedUnavailability(replica);
    wait_start_times_[replica.GetName()] = start_time;
    if (run.IsReplaying() && !replica.GetUsableStep(view.base_step) &&
        now < start_time + run.GetReplayDelay()) {
      names.insert(replica.GetName());
    }
  }
  return names;
}

}  // namespace farpipe
