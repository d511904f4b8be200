#pragma once

#include <map>
#include <optional>
#include <span>

#include "protocol/leader/step_plan.h"

namespace farpipe {

// Decides whether one of a leader's replicas moves to another stage: to one that is down to a
// single replica, or else to the slowest. Every leader finds the same recipient and the same donor,
// so one worker moves at a time. It moves only inside its site, and finishes its work first.
class StageRebalancer {
 public:
  explicit StageRebalancer(const Context& context) : context_(context) {}

  void Update(const StageView& view, std::span<const Capacities> stages);
  // Returns the replica that is to get no further microbatches, or an empty name.
  WorkerName GetLeaver() const { return is_draining_ ? leaver_ : WorkerName(); }
  // Returns the new stage of `worker` once no uncommitted step has work of it.
  std::optional<Stage> FindMove(const WorkerName& worker,
                                const std::map<Step, StepPlan>& plans) const;

 private:
  // Returns the slowest replica that this stage can spare for `recipient`, or null.
  const ReplicaView* FindSpareReplica(const StageView& view, std::span<const Capacities> stages,
                                      Stage recipient) const;

  const Context& context_;
  std::optional<Stage> recipient_;
  Time imbalance_start_time_{};
  WorkerName leaver_;
  bool is_draining_ = false;
};

}  // namespace farpipe
