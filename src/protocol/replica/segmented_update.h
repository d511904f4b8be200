#pragma once

#include <memory>
#include <optional>

#include "protocol/replica/state_chain.h"

namespace farpipe {

// A replica's update of a stage whose sum has several segments. It applies each segment's total as
// that arrives, so the update and the exchange of sums overlap. Its result is that of
// StageEngine::ApplyUpdate. See journal/segmented-update.md.
class SegmentedUpdate {
 public:
  SegmentedUpdate(ReplicaContext& context, StateChain& states)
      : context_(context), states_(states) {}

  // Drops an update in progress whose parent is no longer the newest state, or whose inputs are no
  // longer those of `reduction`. That belongs to the step after the newest state, and may be null.
  void DropIfStale(const Reduction* reduction);
  // Returns whether an update was in progress.
  bool Drop();
  bool IsInProgress() const { return work_ != nullptr; }
  // Whether the update after the newest state may be computed by CreateJob.
  bool IsApplicable() const;

  // Returns the job that applies the next complete segments, if there are any. With
  // `applies_one_segment`, the job is short. Requires IsApplicable, and DropIfStale with
  // `reduction`.
  std::optional<ComputeJob> CreateJob(Reduction& reduction, bool applies_one_segment);

 private:
  struct Work;

  size_t GetSegmentCount() const;

  ReplicaContext& context_;
  StateChain& states_;
  std::shared_ptr<const Work> work_;
  // The whole update follows a failure, so that it counts as that of any other update.
  std::optional<Step> failed_step_;
};

}  // namespace farpipe
