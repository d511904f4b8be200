#include "protocol/replica/leader_reporter.h"

#include "protocol/batching.h"
#include "store/free_space.h"

namespace farpipe {
namespace {

// Returns those of `stages` that are not hosted, except for the kMaxCopyStageCount nearest.
std::vector<Stage> ListExcessStages(const std::set<Stage>& stages, const Context& context) {
  std::vector<Stage> excess(stages.begin(), stages.end());
  std::erase_if(excess, [&](Stage stage) {
    return context.hosted_stages.contains(stage) || context.standby_stages.contains(stage);
  });
  const Stage own_stage = context.options.stage;
  std::stable_sort(excess.begin(), excess.end(), [&](Stage left, Stage right) {
    return std::abs(left - own_stage) > std::abs(right - own_stage);
  });
  excess.resize(excess.size() - std::min(excess.size(), kMaxCopyStageCount));
  return excess;
}

}  // namespace

void LeaderReporter::PublishProgress() {
  if (context_.now < next_progress_time_ || !std::exchange(has_progress_changed_, false)) return;
  next_progress_time_ = context_.now + ComputeRoundInterval(context_, overlay_.membership());
  for (const Stage stage : context_.hosted_stages) {
    if (const WorkerInfo* leader = overlay_.membership().FindLeader(stage)) {
      overlay_.Publish(leader->name, replicas_.GetProgress(stage));
    }
  }
}

void LeaderReporter::PublishReports() {
  PublishProgress();
  std::set<Stage> stages = replicas_.ListCopyStages();
  stages.merge(checkpoint_manager_.ListCurrentStages());
  const std::vector<Stage> excess_stages = ListExcessStages(stages, context_);
  stages.insert(checkpoint_manager_.ListStages().begin(), checkpoint_manager_.ListStages().end());
  for (const auto& entry : replicas_.replicas()) stages.insert(entry.first);
  const std::set<Stage>& refused_stages = checkpoint_manager_.refused_stages();
  stages.insert(refused_stages.begin(), refused_stages.end());
  for (const Stage stage : stages) {
    const WorkerInfo* leader = overlay_.membership().FindCopyPlanner(stage);
    Time& next_time = next_inventory_times_.try_emplace(stage, Time::min()).first->second;
    if (leader == nullptr || context_.now < next_time) continue;
    Inventory inventory{stage, context_.epoch};
    inventory.has_slow_copy = replicas_.fetcher().HasSlowCopy(stage);
    inventory.is_overloaded =
        ContainsValue(excess_stages, stage) || replicas_.fetcher().IsFetching();
    inventory.unconfirmed_steps = checkpoint_manager_.ListUnconfirmedSteps(stage);
    inventory.lacks_snapshot_space =
        refused_stages.contains(stage) && !replicas_.replicas().contains(stage);
    // What a hung disk holds cannot be read, and must not keep the others from replaying it.
    if (!disk_.IsHung()) inventory.checkpoints = checkpoint_manager_.ListValid(stage);
    inventory.unresumable_steps = ledger_.ListUnresumableSteps(inventory.checkpoints);
    if (const Replica* replica = FindOrNull(replicas_.replicas(), stage)) {
      inventory.agreed_step = ledger_.GetAgreedStep();
      inventory.highest_held_step = replica->highest_held_step();
      replica->AddToInventory(inventory);
      inventory.incoming_states = replicas_.fetcher().ListIncomingStates();
    }
    next_time = context_.now + ComputeInventoryInterval(inventory);
    overlay_.Publish(leader->name, std::move(inventory));
  }
}

}  // namespace farpipe
