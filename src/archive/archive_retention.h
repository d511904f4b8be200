#pragma once

// Which steps an archive keeps. A step expires only because of later steps that are complete, so
// any number of workers may delete at once, each by its own listing.

#include "store/pins.h"
#include "store/retention_policy.h"

namespace farpipe {

class ArchiveRetention {
 public:
  // `intact_steps` are those of the archive. `history` and `policy` must outlive this.
  ArchiveRetention(const RunHistory& history, const RetentionPolicy& policy, int keep_count,
                   const PinSet& pins, const std::set<StepId>& intact_steps);

  bool HasExpired(StepId id) const;
  // The pins and the origins of the current lineage, which are always uploaded.
  const std::set<StepId>& permanent_steps() const { return permanent_steps_; }

 private:
  const RunHistory& history_;
  PinSet pins_;
  std::set<StepId> permanent_steps_;
  std::set<StepId> kept_steps_;  // Also the origins of abandoned forks, and a migration's pins.
  Step oldest_kept_step_;
  StepId safe_snapshot_;  // See FindSafeSnapshot.
};

// See ArchiveRetention::permanent_steps.
std::set<StepId> ListPermanentSteps(const RunHistory& history, const PinSet& pins);

}  // namespace farpipe
