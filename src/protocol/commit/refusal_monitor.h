#pragma once

#include <map>
#include <string>

#include "protocol/commit/invalidation_log.h"

namespace farpipe {

// A refused message is computed again. If the same refusal then keeps recurring, its sender
// computes from another state or codec version than its receiver, such as one that a faulty worker
// left behind. No audit sees that, because the tasks never complete, so it is a dispute of its own.
class RefusalMonitor {
 public:
  RefusalMonitor(Context& context, InvalidationLog& invalidations)
      : context_(context), invalidations_(invalidations) {}

  // Consumes Context::refusals, and has the work repeated if one outlasts the dispute's timeout.
  // Excludes this worker if the check of an input has shown that its own arithmetic is wrong.
  void CheckRefusals(Step agreed_step);

 private:
  struct Recurrence {
    Time start_time{};
    int count = 0;
  };

  Context& context_;
  InvalidationLog& invalidations_;
  std::pair<Digest, Step> scope_;  // The epoch and the agreed step of `recurrences_`.
  std::map<std::pair<Step, std::string>, Recurrence> recurrences_;  // By step and error.
};

}  // namespace farpipe
