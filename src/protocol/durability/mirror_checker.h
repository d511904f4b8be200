#pragma once

#include <optional>

#include "protocol/context.h"
#include "protocol/membership/membership.h"
#include "protocol/messages/summaries.h"

namespace farpipe {

// Whether `check` is present evidence for this worker: it has counted every reachable process and
// every pin, and no worker that it has counted has since restarted or lost a file. Workers exit at
// the end of a run, so a departure alone changes nothing.
bool IsCheckCurrent(const MirrorCheck& check, const Context& context, const Membership& membership);

// A leader's check of the copies at the end of a run.
class MirrorChecker {
 public:
  MirrorChecker(const Context& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // `common` merges the summaries of all stages. Returns nothing while the run must not finish.
  std::optional<MirrorCheck> CheckMirror(const StageSummary& common);

 private:
  const Context& context_;
  const Membership& membership_;
  std::optional<Time> holder_wait_time_;  // Since when the end has waited for an absent holder.
};

}  // namespace farpipe
