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

// The work is void even if the run fails, so that a restart on repaired machines computes it anew.
void InvalidationLog::RepeatWork(Step step, const std::string& reason, bool may_fail) {
  Invalidation invalidation{.step = step};
  while (invalidations_.contains(invalidation)) ++invalidation.index;
  if (may_fail && invalidation.index % 2 == 1) {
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
