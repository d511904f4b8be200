#include "protocol/commit/invalidation_log.h"

#include "base/serialize.h"

namespace farpipe {

void InvalidationLog::Merge(const std::set<Invalidation>& invalidations) {
  for (const Invalidation& invalidation : invalidations) {
    if (!invalidations_.insert(invalidation).second) continue;
    context_.epoch = ComputeDigest(Serialize(invalidations_));
    context_.RecordEvent({.kind = EventKind::kExclude,
                          .stage = context_.options.stage,
                          .step = invalidation.step,
                          .detail = invalidation.excluded});
  }
}

void InvalidationLog::MergeSuspicions(const Suspicions& suspicions) {
  for (const auto& [worker, suspicion] : suspicions) {
    Suspicion& known = suspicions_[worker];
    if (!(known < suspicion)) continue;
    known = suspicion;
    context_.has_completion = true;
  }
}

void InvalidationLog::AddSuspect(const WorkerName& worker, Step step) {
  const Suspicion* known = FindOrNull(suspicions_, worker);
  MergeSuspicions({{worker, {(known != nullptr ? known->version : 0) | 1, step}}});
}

void InvalidationLog::ClearSuspect(const WorkerName& worker) {
  const Suspicion* known = FindOrNull(suspicions_, worker);
  if (known != nullptr && known->IsOpen()) MergeSuspicions({{worker, {known->version + 1}}});
}

Invalidation InvalidationLog::CreateNextRepetition(Step step) const {
  Invalidation invalidation{.step = step};
  while (invalidations_.contains(invalidation)) ++invalidation.index;
  return invalidation;
}

Duration InvalidationLog::GetDisputeTimeout(Step step) const {
  return milliseconds(context_.options.settings.replay_delay_ms) *
         (1 << CreateNextRepetition(step).index % kMaxDisputeCount);
}

// The work is void even if the run fails, so that a restart on repaired machines computes it anew.
void InvalidationLog::RepeatWork(Step step, const std::string& reason, bool is_between_replicas) {
  const Invalidation invalidation = CreateNextRepetition(step);
  if ((invalidation.index + 1) % (is_between_replicas ? 2 : kMaxDisputeCount) == 0) {
    context_.run_failure = fmt::format(
        "{}, again after repeating the work, and no majority shows who is wrong; replace the "
        "faulty machine or add a replica to its stage",
        reason);
  } else {
    context_.RecordWarning(fmt::format("{}; repeating the uncommitted steps", reason));
  }
  Merge({invalidation});
}

std::set<WorkerName> InvalidationLog::ListExcluded() const {
  std::set<WorkerName> excluded;
  for (const Invalidation& invalidation : invalidations_) {
    if (!invalidation.excluded.empty()) excluded.insert(invalidation.excluded);
  }
  return excluded;
}

}  // namespace farpipe
