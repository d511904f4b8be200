#pragma once

#include <deque>
#include <optional>
#include <set>

#include "protocol/replica/segment_reduction.h"

namespace farpipe {

// Gathers the inputs of one step's update: the total of each segment, and the next stage's
// feedback. All segments follow the same trees, in the order of their indices, so the totals of the
// first return while the sums of the last are still on their way.
class Reduction {
 public:
  Reduction(ReplicaContext& context, Step step);

  void SetAssignment(const ReductionAssignment& assignment);
  // Maintains is_blocking_tree. `demand` holds the objects that subscribers are waiting for.
  void ObserveDemand(const std::set<ObjectKey>& demand);
  // Shards are many, so they are requested only once the replica `can_start` the step.
  void AddRequests(bool can_start, ObjectSources& requests) const;
  void OnObject(const ReceivedObject& object);
  SharedBytes FindObject(const ObjectKey& key) const;
  // See SegmentReduction::OnRefusal.
  void OnRefusal(const ObjectKey& key);
  // Forgets every input after a refusal, so that each is verified by its source and fetched again,
  // or encoded again.
  void DiscardInputs();
  // Keeps only the merged total. If there is none yet, the next job merges it for a later call.
  void DropPartialSums();

  // `own_sum` is empty until it holds exactly the ordered microbatches.
  std::optional<ComputeJob> CreateJob(const std::optional<OwnSum>& own_sum,
                                      const std::set<ObjectKey>& demand);
  const MicrobatchSet& GetOwnMicrobatches() const { return segments_.front().assignment().own; }

  // How many of the first segments have their total. Zero without the feedback.
  size_t CountCompleteSegments() const;
  bool IsComplete() const { return CountCompleteSegments() == segments_.size(); }
  // Once complete: the version of the plan that gave every segment's total, or else 0.
  uint64_t GetPlanVersion() const;
  // It has the total of an earlier plan, so it no longer produces a sum that the present one needs.
  bool is_blocking_tree() const { return is_blocking_tree_; }
  // Sums that partition the step in each shard of a complete segment.
  const EncodedSums& GetSegmentTotal(size_t index) const { return segments_[index].total(); }
  // Those of all complete segments.
  EncodedSums GetTotal() const;
  const SharedBytes& GetFeedback() const { return feedback_; }

 private:
  ObjectKey GetFeedbackKey() const {
    return {step_, ObjectKind::kFeedback, context_.GetOutputBoundary()};
  }
  bool HasSegment(const ObjectKey& key) const {
    return key.shard.IsValid() && key.shard.segment_count == segments_.size();
  }

  ReplicaContext& context_;
  Step step_;
  std::deque<SegmentReduction> segments_;  // Jobs point to the elements.
  bool is_blocking_tree_ = false;
  SharedBytes feedback_;
};

}  // namespace farpipe
