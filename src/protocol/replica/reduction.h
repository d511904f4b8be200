#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "protocol/replica/encoded_sums.h"
#include "protocol/replica/job_runner.h"
#include "protocol/replica/replica_context.h"

namespace farpipe {

// One replica's nodes in the reduction trees of one step; it gathers the inputs of the step's
// update. An encoded sum is named by its shard and its set of microbatches, so a change of plan
// cannot count one twice.
class Reduction {
 public:
  Reduction(ReplicaContext& context, Step step);

  // If `assignment` replaces the trees by one source of the total, only the missing shards are
  // fetched.
  void SetAssignment(const ReductionAssignment& assignment);
  // Maintains is_blocking_tree. `demand` holds the objects that subscribers are waiting for.
  void ObserveDemand(const std::set<ObjectKey>& demand);
  // Shards are many, so they are requested only once the replica `can_start` the step.
  void AddRequests(bool can_start, ObjectSources& requests) const;
  void OnObject(const ReceivedObject& object);
  SharedBytes FindObject(const ObjectKey& key) const;
  // A subscriber has refused the sum `key`, so it is verified before it is served again. A wrong
  // sum thus leads back to the replica that computed it, whose job throws ArithmeticError.
  void OnRefusal(const ObjectKey& key);
  // Forgets every input after a refusal, so that each is verified by its source and fetched again,
  // or encoded again.
  void DiscardInputs();
  // Keeps only the merged total. If there is none yet, the next job merges it for a later call.
  void DropPartialSums();

  // `own_sum` is empty until it holds exactly the ordered microbatches.
  std::optional<ComputeJob> CreateJob(const std::optional<OwnSum>& own_sum,
                                      const std::set<ObjectKey>& demand);
  const MicrobatchSet& GetOwnMicrobatches() const { return assignment_.own; }

  bool IsComplete() const;
  // Once complete: the plan's version, sums that partition the step in each shard, and the next
  // stage's feedback.
  uint64_t GetPlanVersion() const { return total_version_; }
  // It has the total of an earlier plan, so it no longer produces a sum that the present one needs.
  bool is_blocking_tree() const { return is_blocking_tree_; }
  const EncodedSums& GetTotal() const { return total_; }
  const SharedBytes& GetFeedback() const { return feedback_; }

 private:
  struct Merge {
    SumKey result;
    EncodedSums terms;
    bool compact = false;
  };

  SumShard GetShard(size_t index) const {
    return {static_cast<uint8_t>(index), static_cast<uint8_t>(assignment_.shards.size())};
  }
  ObjectKey GetObjectKey(const SumKey& key) const {
    return {step_, ObjectKind::kSum, context_.stage, {}, key.microbatches, {}, key.shard};
  }
  ObjectKey GetFeedbackKey() const {
    return {step_, ObjectKind::kFeedback, context_.GetOutputBoundary()};
  }
  void ApplyAssignment(const ReductionAssignment& assignment);
  // Whether the node of shard `index` has yet to compute the sum that it serves.
  bool LacksSubtree(size_t index) const;
  // Returns `shard` of the sums of `first` and of `sources`, if they are all here.
  std::optional<EncodedSums> Collect(SumShard shard, const MicrobatchSet& first,
                                     const std::vector<SumSource>& sources) const;
  // Returns sums that partition the step in shard `index`, if they are here.
  std::optional<EncodedSums> CollectShardTotal(size_t index) const;
  void UpdateTotal();
  ComputeJob CreateVerificationJob(const SumKey& key);
  std::optional<ComputeJob> CreateEncodeJob(const OwnSum& own_sum);
  // Adds the merges that yield the totals, or shards of them, that subscribers are waiting for.
  void AddDemandedMerges(const std::set<ObjectKey>& demand, std::vector<Merge>& merges) const;
  ComputeJob CreateMergeJob(std::vector<Merge> merges);
  // `computed_keys` are those of `results` that are no mere concatenation of shards.
  Completion CreateCompletion(EncodedSums results, std::set<SumKey> computed_keys);

  ReplicaContext& context_;
  Step step_;
  SumKey whole_key_;  // Of all microbatches, unsharded.
  ReductionAssignment assignment_;
  std::vector<SumKey> subtrees_;  // By shard: its own microbatches and its children's.
  EncodedSums sums_;
  std::set<SumKey> computed_keys_;  // Of the sums that this replica has added from verified terms.
  std::set<SumKey> refused_keys_;
  EncodedSums total_;
  uint64_t total_version_ = 0;
  bool needs_merged_total_ = false;
  bool is_blocking_tree_ = false;
  SharedBytes feedback_;
};

}  // namespace farpipe
