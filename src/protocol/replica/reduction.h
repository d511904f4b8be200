#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "protocol/replica/job_runner.h"
#include "protocol/replica/replica_context.h"

namespace farpipe {

// One replica's node in the reduction tree of one step; it gathers the inputs of the step's update.
// An encoded sum is named by its set of microbatches, so a change of plan cannot count one twice.
class Reduction {
 public:
  using Sums = std::map<MicrobatchSet, SharedBytes>;  // Each with its provenance appended.

  Reduction(ReplicaContext& context, Step step);

  void SetOrders(const ReductionOrders& orders);
  void AddRequests(ObjectSources& requests) const;
  void OnObject(const ReceivedObject& object);
  SharedBytes FindObject(const ObjectKey& key) const;
  // Forgets every input after a refusal, so that each is fetched or encoded again.
  void DiscardInputs();
  // Keeps only the merged total. If there is none yet, the next job merges it for a later call.
  void DropPartialSums();

  // `own_sum` is empty until it holds exactly the ordered microbatches.
  std::optional<ComputeJob> CreateJob(const std::optional<OwnSum>& own_sum,
                                      const std::set<ObjectKey>& demand);
  const MicrobatchSet& GetOwnMicrobatches() const { return orders_.own; }

  bool IsComplete() const;
  // Once complete: the plan's version, sums that partition the step, and the next stage's feedback.
  uint64_t GetPlanVersion() const { return total_version_; }
  const Sums& GetTotal() const { return total_; }
  const SharedBytes& GetFeedback() const { return feedback_; }

 private:
  ObjectKey GetSumKey(const MicrobatchSet& microbatches) const {
    return {step_, ObjectKind::kSum, context_.stage, {}, microbatches};
  }
  ObjectKey GetFeedbackKey() const {
    return {step_, ObjectKind::kFeedback, context_.GetOutputBoundary()};
  }
  // Returns the sums of `first` and of `sources`, if they are all here.
  std::optional<Sums> Collect(const MicrobatchSet& first,
                              const std::vector<SumSource>& sources) const;
  void UpdateTotal();
  ComputeJob CreateMergeJob(const Sums& sums, const MicrobatchSet& merged, bool compact);

  ReplicaContext& context_;
  Step step_;
  MicrobatchSet all_microbatches_;
  ReductionOrders orders_;
  MicrobatchSet subtree_;  // Its own microbatches and its children's.
  Sums sums_;
  Sums total_;
  uint64_t total_version_ = 0;
  bool needs_merged_total_ = false;
  SharedBytes feedback_;
};

std::vector<SharedBytes> ListSumBytes(const Reduction::Sums& sums);
SumProvenance MergeProvenances(const Reduction::Sums& sums);

}  // namespace farpipe
