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

// One replica's nodes in the reduction trees of one segment of one step's sum. An encoded sum is
// named by its shard and its set of microbatches, so a change of plan cannot count one twice.
// Reduction has the contracts of the methods that it forwards.
class SegmentReduction {
 public:
  using FailureCallback = std::function<void(bool was_refused)>;

  SegmentReduction(ReplicaContext& context, Step step, SumShard segment);

  // If `assignment` replaces the trees by one source of the total, only the missing shards are
  // fetched.
  void SetAssignment(const ReductionAssignment& assignment);
  // Whether a subscriber is waiting for a partial sum that this replica has not computed.
  bool LacksDemandedSubtree(const std::set<ObjectKey>& demand) const;
  void AddRequests(bool can_start, ObjectSources& requests) const;
  // Requires a verified checksum.
  void OnSum(const ReceivedObject& object);
  SharedBytes FindSum(const ObjectKey& key) const;
  // A subscriber has refused the sum `key`, so it is verified before it is served again. A wrong
  // sum thus leads back to the replica that computed it, whose job throws ArithmeticError.
  void OnRefusal(const ObjectKey& key);
  void DiscardSums();
  void DropPartialSums();

  // Once the step `is_complete`, it computes no further partial sum. A job that reads received sums
  // gets `on_failure`.
  std::optional<ComputeJob> CreateJob(const std::optional<OwnSum>& own_sum,
                                      const std::set<ObjectKey>& demand, bool is_complete,
                                      const FailureCallback& on_failure);

  const ReductionAssignment& assignment() const { return assignment_; }
  // Empty, or sums that partition the step in each shard, and the version of their plan.
  const EncodedSums& total() const { return total_; }
  uint64_t total_version() const { return total_version_; }

 private:
  struct Merge {
    SumKey result;
    EncodedSums terms;
    bool compact = false;
  };

  SumShard GetShard(size_t index) const {
    return {static_cast<uint8_t>(index), static_cast<uint8_t>(assignment_.shards.size()),
            whole_key_.shard.segment_index, whole_key_.shard.segment_count};
  }
  ObjectKey GetObjectKey(const SumKey& key) const {
    return {step_, ObjectKind::kSum, context_.stage, {}, key.microbatches, {}, key.shard};
  }
  // A sum of several segments is large, so its transfer takes longer than its entropy coding.
  bool IsLarge() const { return whole_key_.shard.segment_count > 1; }
  void ApplyAssignment(const ReductionAssignment& assignment);
  // Whether the node of shard `index` has yet to compute the sum that it serves.
  bool LacksSubtree(size_t index) const;
  // Returns `shard` of the sums of `first` and of `sources`, if they are all here.
  std::optional<EncodedSums> Collect(SumShard shard, const MicrobatchSet& first,
                                     const std::vector<SumSource>& sources) const;
  // Returns sums that partition the step in shard `index`, if they are here.
  std::optional<EncodedSums> CollectShardTotal(size_t index) const;
  void UpdateTotal();
  ComputeJob CreateVerificationJob(const SumKey& key, const FailureCallback& on_failure);
  std::optional<ComputeJob> CreateEncodeJob(const OwnSum& own_sum);
  // Adds the merges that yield the totals, or shards of them, that subscribers are waiting for.
  void AddDemandedMerges(const std::set<ObjectKey>& demand, std::vector<Merge>& merges) const;
  ComputeJob CreateMergeJob(std::vector<Merge> merges, const FailureCallback& on_failure);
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
};

}  // namespace farpipe
