#include "protocol/replica/segment_reduction.h"

#include "codec/errors.h"
#include "protocol/commit/provenance.h"

namespace farpipe {

SegmentReduction::SegmentReduction(ReplicaContext& context, Step step, SumShard segment)
    : context_(context),
      step_(step),
      whole_key_{segment, MicrobatchSet::CreateFull(context.node.GetTraining().microbatches)} {}

void SegmentReduction::SetAssignment(const ReductionAssignment& assignment) {
  const bool has_one_source = assignment.shards.size() == 1 && assignment.own.empty() &&
                              !assignment.shards.front().parent.empty();
  if (!has_one_source || assignment_.shards.size() <= 1) return ApplyAssignment(assignment);
  ReductionAssignment sharded = assignment;
  sharded.shards.assign(assignment_.shards.size(), assignment.shards.front());
  ApplyAssignment(sharded);
}

void SegmentReduction::ApplyAssignment(const ReductionAssignment& assignment) {
  if (assignment == assignment_) return;
  assignment_ = assignment;
  subtrees_.clear();
  std::set<SumKey> expected{whole_key_};
  for (const ShardAssignment& node : assignment.shards) {
    const SumShard shard = GetShard(subtrees_.size());
    SumKey& subtree = subtrees_.emplace_back(SumKey{shard, assignment.own});
    for (const SumSource& child : node.children) {
      subtree.microbatches.InsertAll(child.microbatches);
      expected.insert({shard, child.microbatches});
    }
    for (const SumSource& peer : node.peers) expected.insert({shard, peer.microbatches});
    expected.insert({{shard, assignment.own}, subtree, {shard, whole_key_.microbatches}});
  }
  std::erase_if(sums_, [&](const auto& entry) { return !expected.contains(entry.first); });
  UpdateTotal();
}

bool SegmentReduction::LacksDemandedSubtree(const std::set<ObjectKey>& demand) const {
  const auto is_awaited = [&](const SumKey& subtree) {
    return subtree.microbatches != whole_key_.microbatches && !sums_.contains(subtree) &&
           demand.contains(GetObjectKey(subtree));
  };
  return std::ranges::any_of(subtrees_, is_awaited);
}

bool SegmentReduction::LacksSubtree(size_t index) const {
  return !subtrees_[index].microbatches.empty() && !sums_.contains(subtrees_[index]);
}

void SegmentReduction::AddRequests(bool can_start, ObjectSources& requests) const {
  // CatchUpPlanner's assignments belong to no plan. Later totals must not overtake theirs on a
  // link.
  const bool is_catching_up = assignment_.plan_version == 0 && assignment_.own.empty();
  if (assignment_.shards.size() > 1 && !can_start && !is_catching_up) return;
  for (size_t index = 0; index < assignment_.shards.size(); ++index) {
    const ShardAssignment& node = assignment_.shards[index];
    const auto request_missing = [&](const WorkerName& worker, const MicrobatchSet& microbatches) {
      const SumKey key{GetShard(index), microbatches};
      if (!sums_.contains(key)) AddRequest(requests, GetObjectKey(key), worker);
    };
    if (LacksSubtree(index)) {
      for (const SumSource& child : node.children)
        request_missing(child.worker, child.microbatches);
    }
    if (!total_.empty()) continue;
    for (const SumSource& peer : node.peers) request_missing(peer.worker, peer.microbatches);
    if (!node.parent.empty()) request_missing(node.parent, whole_key_.microbatches);
  }
}

void SegmentReduction::OnSum(const ReceivedObject& object) {
  const SumKey key{object.key.shard, object.key.microbatches};
  sums_[key] = object.bytes;
  computed_keys_.erase(key);
  UpdateTotal();
}

SharedBytes SegmentReduction::FindSum(const ObjectKey& key) const {
  const SumKey sum_key{key.shard, key.microbatches};
  const SharedBytes* bytes = FindOrNull(sums_, sum_key);
  return bytes != nullptr && !refused_keys_.contains(sum_key) ? *bytes : SharedBytes();
}

void SegmentReduction::OnRefusal(const ObjectKey& key) {
  if (!FindSum(key).empty()) refused_keys_.insert({key.shard, key.microbatches});
}

void SegmentReduction::DiscardSums() {
  sums_.merge(total_);
  for (const auto& [key, bytes] : sums_) context_.receiver.MarkRefused(GetObjectKey(key));
  sums_.clear();
  total_.clear();
  refused_keys_.clear();
}

void SegmentReduction::DropPartialSums() {
  needs_merged_total_ = true;
  if (sums_.size() <= 1 && total_.size() <= 1) return;
  if (const SharedBytes* total = FindOrNull(sums_, whole_key_)) {
    sums_ = total_ = {{whole_key_, *total}};
    total_version_ = 0;  // No tree can complete with this node any more.
  }
}

std::optional<EncodedSums> SegmentReduction::Collect(SumShard shard, const MicrobatchSet& first,
                                                     const std::vector<SumSource>& sources) const {
  EncodedSums collected;
  const auto add_sum = [&](const MicrobatchSet& microbatches) {
    const auto entry = sums_.find({shard, microbatches});
    if (entry != sums_.end()) collected.insert(*entry);
    return entry != sums_.end();
  };
  if (!first.empty() && !add_sum(first)) return std::nullopt;
  for (const SumSource& source : sources) {
    if (!add_sum(source.microbatches)) return std::nullopt;
  }
  return collected;
}

std::optional<EncodedSums> SegmentReduction::CollectShardTotal(size_t index) const {
  const auto& [shard, subtree] = subtrees_[index];
  if (std::optional<EncodedSums> total = Collect(shard, whole_key_.microbatches, {})) return total;
  std::optional<EncodedSums> sums = Collect(shard, subtree, assignment_.shards[index].peers);
  if (!sums) return std::nullopt;
  MicrobatchSet covered;
  for (const auto& [key, bytes] : *sums) {
    FARPIPE_CHECK(!covered.Intersects(key.microbatches));
    covered.InsertAll(key.microbatches);
  }
  return covered == whole_key_.microbatches ? sums : std::nullopt;
}

void SegmentReduction::UpdateTotal() {
  if (!total_.empty()) return;
  EncodedSums total;
  if (const SharedBytes* whole = FindOrNull(sums_, whole_key_)) {
    total = {{whole_key_, *whole}};
  } else {
    for (size_t index = 0; index < assignment_.shards.size(); ++index) {
      std::optional<EncodedSums> sums = CollectShardTotal(index);
      if (!sums) return;
      total.merge(*sums);
    }
  }
  total_ = std::move(total);
  total_version_ = assignment_.plan_version;
}

std::optional<ComputeJob> SegmentReduction::CreateJob(const std::optional<OwnSum>& own_sum,
                                                      const std::set<ObjectKey>& demand,
                                                      bool is_complete,
                                                      const FailureCallback& on_failure) {
  for (const SumKey& key : refused_keys_) {
    if (sums_.contains(key)) return CreateVerificationJob(key, on_failure);
  }
  std::vector<Merge> merges;
  if (!is_complete) {
    if (std::optional<ComputeJob> job = own_sum ? CreateEncodeJob(*own_sum) : std::nullopt)
      return job;
    for (size_t index = 0; index < assignment_.shards.size(); ++index) {
      if (!LacksSubtree(index)) continue;
      const ShardAssignment& node = assignment_.shards[index];
      if (std::optional<EncodedSums> terms =
              Collect(GetShard(index), assignment_.own, node.children)) {
        merges.push_back({subtrees_[index], *std::move(terms), node.compact || IsLarge()});
      }
    }
  }
  AddDemandedMerges(demand, merges);
  if (merges.empty() && needs_merged_total_ && !total_.empty() && !sums_.contains(whole_key_)) {
    merges.push_back({whole_key_, total_, IsLarge()});
  }
  if (merges.empty()) return std::nullopt;
  return CreateMergeJob(std::move(merges), on_failure);
}

ComputeJob SegmentReduction::CreateVerificationJob(const SumKey& key,
                                                   const FailureCallback& on_failure) {
  const auto run = [this, engine = context_.engine, step = step_, key, bytes = sums_.at(key),
                    is_computed = computed_keys_.contains(key)](ThreadPool& pool) -> Completion {
    try {
      engine->VerifySum(step, SplitProvenance(bytes).sum, pool);
    } catch (const ChecksumError&) {
      throw;
    } catch (const RefusalError& error) {
      if (is_computed)
        throw ArithmeticError("this worker has computed a wrong sum: {}", error.what());
      throw;
    }
    return [this, key] { refused_keys_.erase(key); };
  };
  return {.label = {"sum", step_}, .run = run, .on_failure = on_failure};
}

std::optional<ComputeJob> SegmentReduction::CreateEncodeJob(const OwnSum& own_sum) {
  std::vector<std::pair<SumKey, bool>> outputs;  // With ShardAssignment::compact.
  for (size_t index = 0; index < assignment_.shards.size() && !assignment_.own.empty(); ++index) {
    const ShardAssignment& node = assignment_.shards[index];
    SumKey key{GetShard(index), assignment_.own};
    if (LacksSubtree(index) && !sums_.contains(key)) {
      outputs.emplace_back(std::move(key), (node.compact || IsLarge()) && node.children.empty());
    }
  }
  if (outputs.empty()) return std::nullopt;
  const auto run = [this, engine = context_.engine, own_sum, outputs](ThreadPool& pool) {
    EncodedSums results;
    std::set<SumKey> computed_keys;
    for (const auto& [key, compact] : outputs) {
      computed_keys.insert(key);
      results[key] =
          AppendShardProvenance(engine->EncodeSum(*own_sum.sum, compact, pool, key.shard),
                                key.shard, own_sum.provenance, pool);
    }
    return CreateCompletion(std::move(results), std::move(computed_keys));
  };
  return ComputeJob{.label = {"sum", step_}, .run = run};
}

void SegmentReduction::AddDemandedMerges(const std::set<ObjectKey>& demand,
                                         std::vector<Merge>& merges) const {
  const auto is_own_sum = [&](const ObjectKey& key) {
    return key.step == step_ && key.kind == ObjectKind::kSum && key.stage == context_.stage;
  };
  for (auto key = demand.lower_bound({step_, ObjectKind::kSum, context_.stage});
       key != demand.end() && is_own_sum(*key); ++key) {
    if (key->microbatches != whole_key_.microbatches ||
        key->shard.GetSegment() != whole_key_.shard) {
      continue;
    }
    const SumKey result{key->shard, key->microbatches};
    if (sums_.contains(result)) continue;
    std::optional<EncodedSums> terms;
    if (key->shard.count == assignment_.shards.size()) terms = CollectShardTotal(key->shard.index);
    if (!terms && !total_.empty()) terms = total_;
    if (terms) merges.push_back({result, *std::move(terms), IsLarge()});
  }
}

ComputeJob SegmentReduction::CreateMergeJob(std::vector<Merge> merges,
                                            const FailureCallback& on_failure) {
  const auto run = [this, engine = context_.engine, step = step_,
                    merges = std::move(merges)](ThreadPool& pool) {
    EncodedSums results;
    std::set<SumKey> computed_keys;
    for (const auto& [result, terms, compact] : merges) {
      const auto is_partial = [&result = result](const auto& term) {
        return term.first.microbatches != result.microbatches;
      };
      if (std::ranges::any_of(terms, is_partial)) computed_keys.insert(result);
      const SharedBytes sum =
          engine->MergeSums(step, ListSumBytes(terms), compact, pool, result.shard);
      results[result] = AppendShardProvenance(sum, result.shard, MergeProvenances(terms), pool);
    }
    return CreateCompletion(std::move(results), std::move(computed_keys));
  };
  return {.label = {"sum", step_}, .run = run, .on_failure = on_failure};
}

Completion SegmentReduction::CreateCompletion(EncodedSums results, std::set<SumKey> computed_keys) {
  return [this, results = std::move(results), computed_keys = std::move(computed_keys)] {
    for (const auto& [key, bytes] : results) {
      if (!sums_.try_emplace(key, bytes).second) continue;
      computed_keys_.erase(key);
      if (computed_keys.contains(key)) computed_keys_.insert(key);
    }
    // The children keep their sums, in case the assignments change.
    for (size_t index = 0; index < subtrees_.size(); ++index) {
      const auto& [shard, subtree] = subtrees_[index];
      for (const SumSource& child : assignment_.shards[index].children) {
        if (!LacksSubtree(index) && child.microbatches != subtree)
          sums_.erase({shard, child.microbatches});
      }
    }
    UpdateTotal();
  };
}

}  // namespace farpipe
