#pragma once

#include <set>
#include <string>

#include "protocol/context.h"
#include "protocol/messages.h"

namespace farpipe {

// The run fails at this dispute of one step.
inline constexpr int kMaxDisputeCount = 6;

// What audits have found, which is the same on all workers that reach each other: the set of
// invalidations, which only grows and whose digest is the epoch, and the suspicions.
class InvalidationLog {
 public:
  explicit InvalidationLog(Context& context) : context_(context) {}

  void Merge(const std::set<Invalidation>& invalidations);
  void MergeSuspicions(const Suspicions& suspicions);

  // How long a dispute of `step` must last before RepeatWork. It doubles up to three times, so
  // that another stage's audit, which may find the cause, can complete.
  Duration GetDisputeTimeout(Step step) const;
  // Has the uncommitted work repeated. Fails the run at every kMaxDisputeCount-th dispute of
  // `step`.
  void RepeatWork(Step step, const std::string& reason);
  // `workers` disagree with each other, or with a worker that is not known.
  void AddSuspects(const std::set<WorkerName>& workers, Stage stage, Step step);
  // `worker` has passed an audit in `stage`. A fault may affect only some computations, so it
  // remains a suspect in the other stages of its disputes.
  void ClearSuspect(const WorkerName& worker, Stage stage);

  const std::set<Invalidation>& List() const { return invalidations_; }
  const Suspicions& suspicions() const { return suspicions_; }
  std::set<WorkerName> ListExcluded() const;
  // With Suspicion::step. A worker whose opponents have all been excluded is no suspect.
  std::map<WorkerName, Step> ListSuspects(Stage stage) const;

 private:
  Invalidation CreateNextRepetition(Step step) const;

  Context& context_;
  std::set<Invalidation> invalidations_;
  Suspicions suspicions_;
};

}  // namespace farpipe
