#pragma once

#include <set>
#include <string>

#include "protocol/context.h"
#include "protocol/messages.h"

namespace farpipe {

// The set of verdicts, which only grows and is the same on all workers that reach each other. Its
// digest is the epoch.
class Verdicts {
 public:
  explicit Verdicts(Context& context) : context_(context) {}

  void Merge(const std::set<Verdict>& verdicts);
  // Has the uncommitted work repeated, or fails the run if `step` has been repeated before.
  void RepeatWork(Step step, const std::string& reason);

  const std::set<Verdict>& List() const { return verdicts_; }
  std::set<WorkerName> ListExcluded() const;

 private:
  Context& context_;
  std::set<Verdict> verdicts_;
};

}  // namespace farpipe
