// The methods of Replica that MemoryBudget relies on.

#include <climits>

#include "protocol/replica/memory_limits.h"
#include "protocol/replica/replica.h"

namespace farpipe {

Step Replica::GetOldestUnfinishedStep() const {
  const std::optional<Step> state_step =
      NeedsLoad() ? assignment_.load->info.step : states_.GetNewestStep();
  return std::min(assignment_.base_step, state_step.value_or(assignment_.base_step)) + 1;
}

// A step whose tasks have begun is finished, whatever the memory is later.
void Replica::AdmitWork(const MemoryStatus& memory) {
  memory_ = memory;
  const Step step = GetOldestUnfinishedStep();
  const bool is_replay = step < std::exchange(oldest_unfinished_step_, step);
  admitted_step_ = is_replay ? step : std::max(admitted_step_, step);
  if (const std::optional<Step> newest_step = states_.GetNewestStep();
      newest_step && memory.may_run_ahead) {
    admitted_step_ =
        std::max(admitted_step_, *newest_step + 1 + context_.node.GetTraining().GetMaxDelay());
  }
  is_load_admitted_ = NeedsLoad() && (is_load_admitted_ || memory.free_bytes >= 0);
}

void Replica::AdmitLoad() {
  if (NeedsLoad() && !std::exchange(is_load_admitted_, true)) context_.node.has_completion = true;
}

size_t Replica::EstimateJobBytes(const ComputeJob& job) const {
  const std::string_view name = job.label.name;
  if (job.label.update_part != UpdatePart::kNone && !job.label.BeginsUpdate())
    return sizes_.direction_workspace_bytes;
  if (name == "update") return sizes_.state_bytes + sizes_.update_workspace_bytes;
  if (name == "sum") {
    return static_cast<size_t>(static_cast<double>(sizes_.GetReductionBytes()) *
                               job.label.update_share);
  }
  // A fork's first state is converted into a copy.
  if (name == "load") return sizes_.state_bytes;
  if (job.task == TaskKind::kWeightGradient) return sizes_.rounded_gradient_bytes;
  if (job.task == TaskKind::kBackward)
    return sizes_.task_workspace_bytes + sizes_.activation_bytes / 4;
  // An update frees the packed weights of its parent, and validation is the first to use the next.
  const bool packs_weights = job.label.step <= states_.GetNewestStep();
  return sizes_.task_workspace_bytes + sizes_.activation_bytes +
         (packs_weights ? sizes_.packed_weight_bytes : 0);
}

size_t Replica::EstimatePendingBytes() const {
  size_t size_bytes = 0;
  if (NeedsLoad() && !load_job_ &&
      fetcher_.GetReceivedSize(GetStateKey(assignment_.load->info)) == 0) {
    size_bytes += sizes_.state_bytes;
  }
  for (const auto& [step, work] : steps_) {
    if (step > admitted_step_ || states_.GetComputableEnd(step) == Microbatch(0)) continue;
    // The microbatches that wait for the update will pack its weights too.
    if (states_.GetComputableEnd(step) < Microbatch(context_.node.GetTraining().microbatches)) {
      size_bytes += sizes_.packed_weight_bytes;
    }
    if (!work.training.LacksSum()) continue;
    size_bytes += sizes_.sum_bytes;
    if (work.training.CountStoredActivations() == 0) size_bytes += sizes_.packed_weight_bytes;
  }
  return size_bytes;
}

size_t Replica::ModelUsedBytes() const {
  size_t size_bytes = states_.ListHeld().size() * sizes_.state_bytes;
  if (segmented_update_.IsInProgress())
    size_bytes += sizes_.state_bytes + sizes_.update_workspace_bytes;
  for (const auto& [step, work] : steps_) size_bytes += work.training.ModelUsedBytes(sizes_);
  for (const auto& [step, reduction] : reductions_) {
    // The total, and the replica's own sum while the step has a plan.
    const size_t sum_count = step < assignment_.base_step || !IsNeeded() ? 1 : 2;
    if (reduction.IsComplete()) size_bytes += sum_count * sizes_.encoded_sum_bytes;
  }
  return size_bytes;
}

size_t Replica::EstimateStepBytes() const {
  const RunDefinition& definition = *context_.node.options.definition;
  const size_t task_bytes = (definition.training.GetMaxDelay() + 1) * sizes_.sum_bytes +
                            CountPackedWeightCopies(definition) * sizes_.packed_weight_bytes;
  return std::max(sizes_.state_bytes, task_bytes) + sizes_.GetReductionBytes();
}

size_t Replica::EstimateActivationBytes() const {
  int count = 1;
  for (const auto& [step, work] : steps_) count = std::max(count, work.training.GetAssignedCount());
  return count * sizes_.activation_bytes;
}

size_t Replica::GetStoredActivationBytes() const {
  size_t count = 0;
  for (const auto& [step, work] : steps_) count += work.training.CountStoredActivations();
  return count * sizes_.activation_bytes;
}

std::optional<ComputeJob> Replica::CreateFinishingJob() {
  for (auto& [step, work] : steps_) {
    if (std::optional<ComputeJob> job = work.training.CreateFinishingJob()) {
      return PrepareJob(std::move(job));
    }
  }
  return std::nullopt;
}

// One microbatch stays. CreateTaskJob always allows that one, and would compute it again at once.
bool Replica::EvictActivations() {
  if (GetStoredActivationBytes() <= sizes_.activation_bytes) return false;
  return std::any_of(steps_.rbegin(), steps_.rend(),
                     [](auto& entry) { return entry.second.training.EvictActivations(); });
}

Step Replica::GetOldestKeptTotal() const {
  return std::min(assignment_.base_step - kMinKeptTotalCount, oldest_unfinished_step_);
}

size_t Replica::GetDroppableTotalBytes() const {
  return sizes_.encoded_sum_bytes *
         std::distance(reductions_.begin(), reductions_.lower_bound(GetOldestKeptTotal()));
}

bool Replica::DropOldestTotal() {
  if (reductions_.empty()) return false;
  const Step step = reductions_.begin()->first;
  if (step >= GetOldestKeptTotal() || assignment_.reductions.contains(step)) return false;
  reductions_.erase(step);
  return true;
}

int Replica::CountStorableMessages() const {
  return static_cast<int>(std::min<size_t>(
      memory_.max_message_bytes / std::max<size_t>(sizes_.message_bytes, 1), INT_MAX));
}

// The other half is for the windows of two steps. The oldest step is the next to be agreed.
void Replica::EvictMessages() {
  int max_count = CountStorableMessages() / 2;
  for (auto entry = steps_.rbegin(); entry != steps_.rend(); ++entry) {
    max_count -= entry->second.training.EvictMessages(max_count);
  }
}

}  // namespace farpipe
