#include "protocol/commit/verdicts.h"

#include "base/serialize.h"

namespace farpipe {

void Verdicts::Merge(const std::set<Verdict>& verdicts) {
  for (const Verdict& verdict : verdicts) {
    if (!verdicts_.insert(verdict).second) continue;
    context_.epoch = ComputeDigest(Serialize(verdicts_));
    context_.RecordEvent({.kind = EventKind::kExclude,
                          .stage = context_.options.stage,
                          .step = verdict.step,
                          .detail = verdict.excluded});
  }
}

void Verdicts::RepeatWork(Step step, const std::string& reason) {
  const Verdict verdict{.step = step};
  if (verdicts_.contains(verdict)) {
    context_.run_failure = fmt::format(
        "{}, again after repeating the work, and no majority shows who is wrong; replace the "
        "faulty machine or add a replica to its stage",
        reason);
  } else {
    context_.RecordWarning(fmt::format("{}; repeating the uncommitted steps", reason));
    Merge({verdict});
  }
}

std::set<WorkerName> Verdicts::ListExcluded() const {
  std::set<WorkerName> excluded;
  for (const Verdict& verdict : verdicts_) {
    if (!verdict.excluded.empty()) excluded.insert(verdict.excluded);
  }
  return excluded;
}

}  // namespace farpipe
