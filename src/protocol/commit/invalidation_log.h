#pragma once

#include <set>
#include <string>

#include "protocol/context.h"
#include "protocol/messages.h"

namespace farpipe {

// The set of invalidations, which only grows and is the same on all workers that reach each other.
// Its digest is the epoch.
class InvalidationLog {
 public:
  explicit InvalidationLog(Context& context) : context_(context) {}

  void Merge(const std::set<Invalidation>& invalidations);
  // Has the uncommitted work repeated, and if `may_fail`, fails the run at every second dispute of
  // `step`.
  void RepeatWork(Step step, const std::string& reason, bool may_fail);

  const std::set<Invalidation>& List() const { return invalidations_; }
  std::set<WorkerName> ListExcluded() const;

 private:
  Context& context_;
  std::set<Invalidation> invalidations_;
};

}  // namespace farpipe
