#include "protocol/durability/handover_planner.h"

namespace farpipe {
namespace {

bool HasDrainingHolder(const StateView& state) {
  return std::ranges::any_of(state.disk_holders, &WorkerInfo::is_draining) ||
         std::ranges::any_of(state.memory_holders, &WorkerInfo::is_draining);
}

WorkerList SelectStayingWorkers(WorkerList workers) {
  std::erase_if(workers, [](const WorkerInfo* worker) { return !CanTakeHandover(*worker); });
  return workers;
}

}  // namespace

bool CanTakeHandover(const WorkerInfo& worker) {
  return !worker.is_draining && worker.ready && worker.disk_error.empty() &&
         !worker.is_fetching_log;
}

const WorkerInfo* HandoverPlanner::FindTarget(const StageView& view, const StateView& state) const {
  const Step step = state.info.step;
  const WorkerList holders = SelectStayingWorkers(state.disk_holders);
  WorkerList skipped = copy_planner_.ListWorkersWithoutSpace(view, step);
  std::ranges::copy_if(membership_.ListReachable(), std::back_inserter(skipped),
                       [](const WorkerInfo* worker) { return !CanTakeHandover(*worker); });
  const bool mirrors =
      step <= view.committed_step && context_.IsPermanent(step) && SpansSites(state.disk_holders);
  // A replica or a standby that has the state in memory saves it without a transfer.
  WorkerList expected_holders = holders;
  if (step >= view.agreed_step) {
    std::ranges::copy_if(SelectStayingWorkers(state.memory_holders),
                         std::back_inserter(expected_holders),
                         [&](const WorkerInfo* holder) { return !ContainsValue(holders, holder); });
  }
  if (const WorkerInfo* target = copy_planner_.FindTarget(expected_holders, mirrors, skipped)) {
    return target;
  }
  const bool awaits_save = expected_holders.size() > holders.size() &&
                           copy_planner_.FindTarget(holders, mirrors, skipped) != nullptr;
  return awaits_save ? expected_holders.back() : nullptr;
}

void HandoverPlanner::WithholdReceipts(const StageView& view,
                                       std::map<Step, StageReceipt>& receipts) {
  if (membership_.HasDrainingWorker()) {
    std::erase_if(receipts, [&](const auto& entry) {
      const StateView* state = FindOrNull(view.states, entry.first);
      return entry.first > receipt_step_ && state != nullptr && HasDrainingHolder(*state) &&
             (SelectStayingWorkers(state->disk_holders).empty() ||
              FindTarget(view, *state) != nullptr);
    });
  }
  if (!receipts.empty()) receipt_step_ = std::max(receipt_step_, receipts.rbegin()->first);
}

std::vector<const StateView*> HandoverPlanner::ListNeededStates(const StageView& view,
                                                                Step common_step) const {
  // Without a stage's workers, the run may continue from any step that retention has kept.
  for (Stage stage; stage < Stage(context_.GetStageCount()); ++stage) {
    if (membership_.FindLeader(stage) == nullptr) common_step = Step(0);
  }
  const std::map<Step, RetentionReason> retained_steps =
      context_.ListLineageSteps(view.committed_step);
  std::vector<const StateView*> states;
  for (const auto& [step, state] : view.states) {
    const bool is_current =
        step >= view.agreed_step && step <= std::max(view.agreed_step, receipt_step_);
    const bool is_retained =
        step <= view.committed_step &&
        (step == view.committed_step || step == view.base_step || retained_steps.contains(step));
    const bool is_last_fallback = step >= common_step && step <= view.committed_step &&
                                  SelectStayingWorkers(state.disk_holders).empty();
    if (step > Step(0) && (is_current || is_retained || is_last_fallback) &&
        HasDrainingHolder(state)) {
      states.push_back(&state);
    }
  }
  std::ranges::sort(states, {}, [&](const StateView* state) {
    const Step step = state->info.step;
    return std::tuple(step < view.committed_step, !context_.IsPermanent(step),
                      step < view.agreed_step, std::abs(step - view.agreed_step));
  });
  return states;
}

void HandoverPlanner::OrderCopy(const StateView& state, const WorkerInfo& target,
                                CopyOrders& orders) const {
  std::vector<StateSource>& sources = orders[target.name];
  if (std::ranges::count(sources, state.info, &StateSource::info) == 0) {
    sources.push_back(state.CreateSource(target));
  }
}

// Concurrent transfers would share the draining workers' links, and the grace period could end with
// none complete. So there is one at a time, and every state gets a first copy before any gets more.
bool HandoverPlanner::PlanHandover(const StageView& view, Step common_step,
                                   CopyOrders& orders) const {
  if (!membership_.HasDrainingWorker()) return false;
  std::vector<const StateView*> states = ListNeededStates(view, common_step);
  std::stable_partition(states.begin(), states.end(), [](const StateView* state) {
    return SelectStayingWorkers(state->disk_holders).empty();
  });
  bool is_handed_over = true;
  for (const StateView* state : states) {
    const WorkerInfo* target = FindTarget(view, *state);
    // A snapshot or a pin counts once its holder has read it back.
    const bool is_committed = state->info.step <= view.committed_step;
    is_handed_over &=
        !SelectStayingWorkers(is_committed ? state->verified_holders : state->disk_holders).empty();
    if (target == nullptr) continue;
    for (auto& [worker, sources] : orders) {
      std::erase_if(sources,
                    [&](const StateSource& source) { return source.info.step < view.agreed_step; });
    }
    OrderCopy(*state, *target, orders);
    is_handed_over = false;
    break;
  }
  // A stage with a staying replica continues meanwhile.
  const StateView* next = FindOrNull(view.states, view.agreed_step + 1);
  if (next != nullptr && HasDrainingHolder(*next) &&
      !SelectStayingWorkers(next->memory_holders).empty()) {
    if (const WorkerInfo* target = FindTarget(view, *next)) OrderCopy(*next, *target, orders);
  }
  inventories_.ForEach([&](const WorkerInfo& worker, const Inventory& inventory) {
    if (worker.is_draining && inventory.epoch == context_.epoch) orders.try_emplace(worker.name);
  });
  return is_handed_over;
}

}  // namespace farpipe
