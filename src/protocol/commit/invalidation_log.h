#pragma once

#include <set>
#include <string>

#include "protocol/context.h"
#include "protocol/messages.h"

namespace farpipe {

// The run fails at this dispute of one step, if none was between two running replicas.
inline constexpr int kMaxDisputeCount = 6;

// What audits have found, which is the same on all workers that reach each other: the set of
// invalidations, which only grows and whose digest is the epoch, and the suspicions.
class InvalidationLog {
 public:
  explicit InvalidationLog(Context& context) : context_(context) {}

  void Merge(const std::set<Invalidation>& invalidations);
  void MergeSuspicions(const Suspicions& suspicions);

  // How long a dispute of `step` must last before RepeatWork. It doubles with each repetition, so
  // that another stage's audit, which may find the cause, can complete.
  Duration GetDisputeTimeout(Step step) const;
  // Has the uncommitted work repeated. Fails the run at every kMaxDisputeCount-th dispute of
  // `step`, and at every second if both sides are still replicas.
  void RepeatWork(Step step, const std::string& reason, bool is_between_replicas);
  void AddSuspect(const WorkerName& worker, Step step);
  void ClearSuspect(const WorkerName& worker);

  const std::set<Invalidation>& List() const { return invalidations_; }
  const Suspicions& suspicions() const { return suspicions_; }
  std::set<WorkerName> ListExcluded() const;

 private:
  Invalidation CreateNextRepetition(Step step) const;

  Context& context_;
  std::set<Invalidation> invalidations_;
  Suspicions suspicions_;
};

}  // namespace farpipe
