#pragma once

#include <map>

#include "protocol/leader/stage_view.h"

namespace farpipe {

// Brings replicas to their stage's newest state. A replica without a usable state loads the oldest
// one from which totals lead on, normally the base state. From there it applies the totals that its
// peers keep for it, which are much smaller than states, and loads a state only where none is left.
class CatchUpPlanner {
 public:
  // A replica that lags by more steps starts again from a newer state.
  static constexpr int kMaxLagSteps = 8;

  explicit CatchUpPlanner(const Context& context) : context_(context) {}

  // Adds the state to load, and a source for each total that `orders.reductions` does not cover.
  // Returns the oldest step whose total the replica still needs.
  Step AddOrders(const StageView& view, const ReplicaView& replica, Orders& orders);
  void DropDeparted(const StageView& view);

 private:
  // Whether the totals lead from the state after `step` to the base state.
  static bool HasTotalsAfter(const StageView& view, Step step);
  // Returns the newest uncommitted state that no total leads to, if `replica` has no need for the
  // earlier ones. Requires the base state in `view.states`.
  static const StateView* FindStateAfterGap(const StageView& view, const ReplicaView& replica);
  std::optional<StateSource> SelectRestart(const StageView& view, const ReplicaView& replica) const;
  void AddTotalSources(const StageView& view, const ReplicaView& replica, Step state_step,
                       Orders& orders) const;

  const Context& context_;
  std::map<WorkerName, Orders> previous_orders_;  // Only `load` and the sources of totals.
};

}  // namespace farpipe
