#pragma once

#include <optional>

#include "protocol/membership/membership.h"
#include "protocol/storage/disk.h"
#include "protocol/storage/ledger.h"
#include "store/retention_files.h"

namespace farpipe {

// Carries out a change of the [checkpoint] settings. A worker that was down holds steps that the
// run has deleted since, so the pins wait until the run's last commit is known. Until then the
// steps are kept, and a restart plans the change again.
class PolicyAdopter {
 public:
  PolicyAdopter(Context& context, const Membership& membership, Disk& disk, const Ledger& ledger)
      : context_(context), membership_(membership), disk_(disk), ledger_(ledger) {}

  // Runs on the disk thread, in the job that opens `store`. Its log ends at `log_end`.
  Completion PlanChange(Store& store, Step log_end);
  void ApplyChange();

 private:
  bool IsLastCommitKnown() const;
  void ConfirmPins(PolicyChange& change);

  Context& context_;
  const Membership& membership_;
  Disk& disk_;
  const Ledger& ledger_;
  std::optional<PolicyChange> change_;  // Empty while it is being written, and afterwards.
  Step initial_log_end_;
};

}  // namespace farpipe
