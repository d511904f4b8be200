#include "protocol/replica/leader_reporter.h"

#include "protocol/batching.h"
#include "store/free_space.h"

namespace farpipe {
namespace {

// Returns the other stages of `stages`, except for the kMaxCopyStageCount nearest to `own_stage`.
std::vector<Stage> ListExcessStages(const std::set<Stage>& stages, Stage own_stage) {
  std::vector<Stage> excess(stages.begin(), stages.end());
  std::erase(excess, own_stage);
  std::stable_sort(excess.begin(), excess.end(), [&](Stage left, Stage right) {
    return std::abs(left - own_stage) > std::abs(right - own_stage);
  });
  excess.resize(excess.size() - std::min(excess.size(), kMaxCopyStageCount));
  return excess;
}

}  // namespace

void LeaderReporter::PublishProgress(const WorkerName& leader) {
  if (context_.now < next_progress_time_ || !std::exchange(has_progress_changed_, false)) return;
  next_progress_time_ = context_.now + ComputeBatchingDelay(context_, overlay_.membership());
  overlay_.Publish(leader, executor_.replica().GetProgress());
}

void LeaderReporter::PublishReports() {
  const Stage own_stage = context_.options.stage;
  std::set<Stage> stages = executor_.ListCopyStages();
  stages.merge(archive_.ListCurrentStages());
  const std::vector<Stage> excess_stages = ListExcessStages(stages, own_stage);
  stages.insert(archive_.ListStages().begin(), archive_.ListStages().end());
  stages.insert(own_stage);
  for (const Stage stage : stages) {
    const Presence* leader = overlay_.membership().FindLeader(stage);
    if (leader == nullptr) continue;
    Inventory inventory{stage, context_.epoch};
    inventory.has_slow_copy = executor_.fetcher().HasSlowCopy(stage);
    inventory.is_overloaded =
        ContainsValue(excess_stages, stage) || executor_.fetcher().IsFetching();
    // What a hung disk holds cannot be read, and must not keep the others from replaying it.
    if (!disk_.IsHung()) inventory.checkpoints = archive_.ListValid(stage);
    if (stage == own_stage) {
      inventory.commit_step = ledger_.GetCommitStep();
      executor_.replica().AddToInventory(inventory);
      inventory.incoming_states = executor_.fetcher().ListIncomingStates();
      PublishProgress(leader->name);
    }
    overlay_.Publish(leader->name, std::move(inventory));
  }
}

}  // namespace farpipe
