#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/durability/copy_planner.h"

namespace farpipe {

using CopyOrders = std::map<WorkerName, std::vector<StateSource>>;  // By target.

// Whether `worker` can keep a state that a draining worker hands over.
bool CanTakeHandover(const WorkerInfo& worker);

// Moves one stage's states from the draining workers, whose disks may vanish, to those that stay.
// The commit rule still counts a draining disk, because the machine may only be rebooting
// (journal/draining.md).
class HandoverPlanner {
 public:
  HandoverPlanner(const Context& context, const Membership& membership,
                  const Inbox<Inventory>& inventories, const CopyPlanner& copy_planner)
      : context_(context),
        membership_(membership),
        inventories_(inventories),
        copy_planner_(copy_planner) {}

  // Removes the new receipts of states that still need a handover. Otherwise each step would
  // replace the one that is being handed over.
  void WithholdReceipts(const StageView& view, std::map<Step, StageReceipt>& receipts);
  // Adds the most urgent copy to `orders`, in place of those in the background. Adds an entry for
  // each draining worker that has reported. Returns whether the handover is complete. `common_step`
  // is that of RetentionLimits, or 0 if it is unknown.
  bool PlanHandover(const StageView& view, Step common_step, CopyOrders& orders) const;

 private:
  // The draining workers' states that the run needs, the most valuable first.
  std::vector<const StateView*> ListNeededStates(const StageView& view, Step common_step) const;
  // Returns the worker for the next copy of `state` on a staying disk, or null if it needs none.
  const WorkerInfo* FindTarget(const StageView& view, const StateView& state) const;
  void OrderCopy(const StateView& state, const WorkerInfo& target, CopyOrders& orders) const;

  const Context& context_;
  const Membership& membership_;
  const Inbox<Inventory>& inventories_;
  const CopyPlanner& copy_planner_;
  Step receipt_step_;  // The last step with a receipt, which may be agreed on at any time.
};

}  // namespace farpipe
