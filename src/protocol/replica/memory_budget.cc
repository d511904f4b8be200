#include "protocol/replica/memory_budget.h"

namespace farpipe {
namespace {

size_t EstimateObjectBytes(const ObjectKey& key, const MemorySizes& sizes) {
  switch (key.kind) {
    case ObjectKind::kSum:
      return static_cast<size_t>(static_cast<double>(sizes.encoded_sum_bytes) *
                                 key.shard.EstimateShare());
    case ObjectKind::kDirection:
      return sizes.direction_bytes;
    case ObjectKind::kActivation:
    case ObjectKind::kGradient:
    case ObjectKind::kValidation:
      return sizes.message_bytes / 2;  // With the message that is computed from it.
    default:
      return 0;
  }
}

}  // namespace

void MemoryBudget::SetRequests(const ObjectSources& requests) {
  requested_bytes_ = 0;
  for (const auto& [key, source] : requests) {
    if (const Replica* consumer = FindOrNull(replicas_, key.GetConsumer())) {
      requested_bytes_ += EstimateObjectBytes(key, consumer->memory_sizes());
    }
  }
}

int64_t MemoryBudget::MeasureUnusedBytes() const {
  size_t used_bytes = context_.host.MeasureMemoryBytes();
  if (context_.options.modeled_sizes) {
    for (const auto& [stage, replica] : replicas_) used_bytes += replica.ModelUsedBytes();
  }
  return static_cast<int64_t>(context_.options.memory_bytes) - static_cast<int64_t>(used_bytes);
}

int64_t MemoryBudget::MeasureFreeBytes() const {
  size_t reserved_bytes = requested_bytes_ + runner_.SumReservedBytes();
  for (const auto& [stage, replica] : replicas_) reserved_bytes += replica.EstimatePendingBytes();
  return MeasureUnusedBytes() - static_cast<int64_t>(reserved_bytes);
}

size_t MemoryBudget::GetReplicaMessageBytes() const {
  return context_.options.max_message_bytes / std::max<size_t>(replicas_.size(), 1);
}

// Later steps must leave room for every replica to finish one more step.
MemoryStatus MemoryBudget::MeasureStatus() const {
  size_t needed_bytes = 0;
  size_t workspace_bytes = 0;
  size_t reclaimable_bytes = 0;
  for (const auto& [stage, replica] : replicas_) {
    needed_bytes += replica.EstimateStepBytes();
    workspace_bytes = std::max(workspace_bytes, replica.memory_sizes().GetJobWorkspaceBytes());
    reclaimable_bytes += replica.GetStoredActivationBytes() + replica.GetDroppableTotalBytes();
  }
  const int64_t available_bytes = MeasureUnusedBytes() + static_cast<int64_t>(reclaimable_bytes);
  return {.free_bytes = MeasureFreeBytes(),
          .may_run_ahead = std::cmp_greater_equal(available_bytes, needed_bytes + workspace_bytes),
          .max_message_bytes = GetReplicaMessageBytes()};
}

void MemoryBudget::EvictMessages() {
  for (auto& [stage, replica] : replicas_) replica.EvictMessages();
}

// A later stage's total arrives while this worker waits for its last gradients and sums, which the
// whole step waits for. A standby's update that is not overdue has a later step's priority. The
// parts of a large one are short, and must keep up with the link.
bool MemoryBudget::WouldDelayOwnUpdate(const ComputeJob& job) const {
  if (job.label.update_part != UpdatePart::kNone) return false;
  if (!context_.standby_stages.contains(job.label.stage) || job.priority.step <= job.label.step) {
    return false;
  }
  return std::ranges::any_of(context_.hosted_stages, [&](Stage stage) {
    const StateInfo* newest = replicas_.at(stage).FindNewestStateInfo();
    return newest != nullptr && newest->step + 1 == job.label.step;
  });
}

std::optional<ComputeJob> MemoryBudget::FindMostUrgentJob(const std::set<ObjectKey>& demand,
                                                          int64_t free_bytes) {
  double demanded_bytes = 0;
  double budget_bytes = static_cast<double>(free_bytes);
  size_t headroom_bytes = 0;
  for (const auto& [stage, replica] : replicas_) {
    demanded_bytes += static_cast<double>(replica.EstimateActivationBytes());
    budget_bytes += static_cast<double>(replica.GetStoredActivationBytes());
    headroom_bytes = std::max(headroom_bytes, replica.memory_sizes().GetTaskHeadroomBytes());
  }
  // A running job hands its reservation on to the next one.
  headroom_bytes -= std::min(headroom_bytes, runner_.SumReservedBytes());
  budget_bytes = std::max(budget_bytes - static_cast<double>(headroom_bytes), 0.0);
  if (const int max_mib = context_.options.settings.activation_memory_mib; max_mib >= 0) {
    budget_bytes = std::min(budget_bytes, static_cast<double>(int64_t{max_mib} << 20));
  }
  std::optional<ComputeJob> job;
  for (auto& [stage, replica] : replicas_) {
    const double part = static_cast<double>(replica.EstimateActivationBytes()) / demanded_bytes;
    std::optional<ComputeJob> candidate =
        replica.CreateJob(demand, static_cast<size_t>(part * budget_bytes));
    if (candidate && WouldDelayOwnUpdate(*candidate)) continue;
    KeepMoreUrgentJob(std::move(candidate), job);
  }
  return job;
}

// A forward task is cheaper to repeat than the transfer of a state, which a dropped total causes.
void MemoryBudget::ReclaimMemory(size_t needed_bytes) {
  const auto lacks_memory = [&] { return std::cmp_less(MeasureFreeBytes(), needed_bytes); };
  for (const auto free_buffer :
       {&Replica::EvictActivations, &Replica::DropOldestTotal, &Replica::DropSegmentedUpdate}) {
    for (bool has_freed = true; has_freed;) {
      has_freed = false;
      for (auto& [stage, replica] : replicas_) {
        has_freed |= lacks_memory() && (replica.*free_buffer)();
      }
    }
  }
  is_exhausted_ = lacks_memory();
}

std::optional<ComputeJob> MemoryBudget::SelectJob(const std::set<ObjectKey>& demand) {
  is_exhausted_ = false;
  const int64_t free_bytes = MeasureFreeBytes();
  std::optional<ComputeJob> job = FindMostUrgentJob(demand, free_bytes);
  if (std::cmp_greater_equal(free_bytes, job ? job->memory_bytes : 0)) return job;
  if (runner_.IsBusy()) return std::nullopt;
  // Finishing a stored microbatch frees its memory without losing work.
  std::optional<ComputeJob> finishing_job;
  for (auto& [stage, replica] : replicas_) {
    KeepMoreUrgentJob(replica.CreateFinishingJob(), finishing_job);
  }
  const bool finishes_microbatch = finishing_job.has_value();
  if (finishes_microbatch) job = std::move(finishing_job);
  // A job refers to the Reduction of its step, so it must not start if that has been dropped.
  const auto holds_job_sums = [&] {
    return job && replicas_.at(job->label.stage).HoldsSums(job->label.step);
  };
  const bool held_job_sums = holds_job_sums();
  ReclaimMemory(job ? job->memory_bytes : 0);
  if (held_job_sums && !holds_job_sums()) return SelectJob(demand);
  if (!finishes_microbatch) {
    for (auto& [stage, replica] : replicas_) replica.AdmitLoad();
  }
  return job;
}

}  // namespace farpipe
