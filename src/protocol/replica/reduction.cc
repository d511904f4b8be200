#include "protocol/replica/reduction.h"

#include "codec/envelope.h"
#include "codec/errors.h"
#include "protocol/commit/provenance.h"
#include "stage/sum_encoding.h"

namespace farpipe {

Reduction::Reduction(ReplicaContext& context, Step step)
    : context_(context),
      step_(step),
      whole_key_{{}, MicrobatchSet::CreateFull(context.node.GetTraining().microbatches)} {}

void Reduction::SetAssignment(const ReductionAssignment& assignment) {
  const bool has_one_source = assignment.shards.size() == 1 && assignment.own.empty() &&
                              !assignment.shards.front().parent.empty();
  if (!has_one_source || assignment_.shards.size() <= 1) return ApplyAssignment(assignment);
  ReductionAssignment sharded = assignment;
  sharded.shards.assign(assignment_.shards.size(), assignment.shards.front());
  ApplyAssignment(sharded);
}

void Reduction::ApplyAssignment(const ReductionAssignment& assignment) {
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

void Reduction::ObserveDemand(const std::set<ObjectKey>& demand) {
  const auto is_awaited = [&](const SumKey& subtree) {
    return subtree.microbatches != whole_key_.microbatches && !sums_.contains(subtree) &&
           demand.contains(GetObjectKey(subtree));
  };
  is_blocking_tree_ = IsComplete() && std::ranges::any_of(subtrees_, is_awaited);
}

bool Reduction::IsComplete() const {
  return !total_.empty() && (context_.IsLastStage() || !feedback_.empty());
}

bool Reduction::LacksSubtree(size_t index) const {
  return !subtrees_[index].microbatches.empty() && !sums_.contains(subtrees_[index]);
}

void Reduction::AddRequests(bool can_start, ObjectSources& requests) const {
  if (IsComplete()) return;
  if (!context_.IsLastStage() && feedback_.empty()) {
    AddRequest(requests, GetFeedbackKey(), assignment_.feedback_source);
  }
  if (assignment_.shards.size() > 1 && !can_start) return;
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

void Reduction::OnObject(const ReceivedObject& object) {
  const bool is_feedback = object.key.kind == ObjectKind::kFeedback;
  // A replica serves objects that it may never decode, so a damaged one must not be stored. It
  // stays missing, and is requested again.
  try {
    is_feedback ? VerifyEnvelopeChecksum(object.bytes.span())
                : VerifySumChecksum(SplitProvenance(object.bytes).sum.span());
  } catch (const ChecksumError& error) {
    return context_.node.RecordEvent({.kind = EventKind::kRefuse,
                                      .stage = context_.stage,
                                      .step = step_,
                                      .detail = error.what()});
  }
  if (is_feedback) {
    feedback_ = object.bytes;
    return;
  }
  const SumKey key{object.key.shard, object.key.microbatches};
  sums_[key] = object.bytes;
  computed_keys_.erase(key);
  UpdateTotal();
}

SharedBytes Reduction::FindObject(const ObjectKey& key) const {
  if (key.kind == ObjectKind::kFeedback) return feedback_;
  const SumKey sum_key{key.shard, key.microbatches};
  const SharedBytes* bytes = FindOrNull(sums_, sum_key);
  return bytes != nullptr && !refused_keys_.contains(sum_key) ? *bytes : SharedBytes();
}

void Reduction::OnRefusal(const ObjectKey& key) {
  if (!FindObject(key).empty()) refused_keys_.insert({key.shard, key.microbatches});
}

void Reduction::DiscardInputs() {
  sums_.merge(total_);
  for (const auto& [key, bytes] : sums_) context_.receiver.MarkRefused(GetObjectKey(key));
  sums_.clear();
  total_.clear();
  refused_keys_.clear();
  feedback_ = {};
  context_.receiver.MarkRefused(GetFeedbackKey());
}

void Reduction::DropPartialSums() {
  needs_merged_total_ = true;
  if (sums_.size() <= 1 && total_.size() <= 1) return;
  if (const SharedBytes* total = FindOrNull(sums_, whole_key_)) {
    sums_ = total_ = {{whole_key_, *total}};
    total_version_ = 0;  // No tree can complete with this node any more.
  }
}

std::optional<EncodedSums> Reduction::Collect(SumShard shard, const MicrobatchSet& first,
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

std::optional<EncodedSums> Reduction::CollectShardTotal(size_t index) const {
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

void Reduction::UpdateTotal() {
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

std::optional<ComputeJob> Reduction::CreateJob(const std::optional<OwnSum>& own_sum,
                                               const std::set<ObjectKey>& demand) {
  for (const SumKey& key : refused_keys_) {
    if (sums_.contains(key)) return CreateVerificationJob(key);
  }
  std::vector<Merge> merges;
  if (!IsComplete()) {
    if (std::optional<ComputeJob> job = own_sum ? CreateEncodeJob(*own_sum) : std::nullopt)
      return job;
    for (size_t index = 0; index < assignment_.shards.size(); ++index) {
      if (!LacksSubtree(index)) continue;
      const ShardAssignment& node = assignment_.shards[index];
      if (std::optional<EncodedSums> terms =
              Collect(GetShard(index), assignment_.own, node.children)) {
        merges.push_back({subtrees_[index], *std::move(terms), node.compact});
      }
    }
  }
  AddDemandedMerges(demand, merges);
  if (merges.empty() && needs_merged_total_ && !total_.empty() && !sums_.contains(whole_key_)) {
    merges.push_back({whole_key_, total_});
  }
  if (merges.empty()) return std::nullopt;
  return CreateMergeJob(std::move(merges));
}

ComputeJob Reduction::CreateVerificationJob(const SumKey& key) {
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
  return {.label = {"sum", step_}, .run = run, .on_failure = [this](bool) { DiscardInputs(); }};
}

std::optional<ComputeJob> Reduction::CreateEncodeJob(const OwnSum& own_sum) {
  std::vector<std::pair<SumKey, bool>> outputs;  // With ShardAssignment::compact.
  for (size_t index = 0; index < assignment_.shards.size() && !assignment_.own.empty(); ++index) {
    const ShardAssignment& node = assignment_.shards[index];
    SumKey key{GetShard(index), assignment_.own};
    if (LacksSubtree(index) && !sums_.contains(key)) {
      outputs.emplace_back(std::move(key), node.compact && node.children.empty());
    }
  }
  if (outputs.empty()) return std::nullopt;
  const auto run = [this, engine = context_.engine, own_sum, outputs](ThreadPool& pool) {
    EncodedSums results;
    std::set<SumKey> computed_keys;
    for (const auto& [key, compact] : outputs) {
      computed_keys.insert(key);
      results[key] = AppendShardProvenance(
          engine->EncodeSum(*own_sum.sum, compact, pool, key.shard), key.shard, own_sum.provenance);
    }
    return CreateCompletion(std::move(results), std::move(computed_keys));
  };
  return ComputeJob{.label = {"sum", step_}, .run = run};
}

void Reduction::AddDemandedMerges(const std::set<ObjectKey>& demand,
                                  std::vector<Merge>& merges) const {
  const auto is_own_sum = [&](const ObjectKey& key) {
    return key.step == step_ && key.kind == ObjectKind::kSum && key.stage == context_.stage;
  };
  for (auto key = demand.lower_bound({step_, ObjectKind::kSum, context_.stage});
       key != demand.end() && is_own_sum(*key); ++key) {
    if (key->microbatches != whole_key_.microbatches) continue;
    const SumKey result{key->shard, key->microbatches};
    if (sums_.contains(result)) continue;
    std::optional<EncodedSums> terms;
    if (key->shard.count == assignment_.shards.size()) terms = CollectShardTotal(key->shard.index);
    if (!terms && !total_.empty()) terms = total_;
    if (terms) merges.push_back({result, *std::move(terms)});
  }
}

ComputeJob Reduction::CreateMergeJob(std::vector<Merge> merges) {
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
      results[result] = AppendShardProvenance(sum, result.shard, MergeProvenances(terms));
    }
    return CreateCompletion(std::move(results), std::move(computed_keys));
  };
  return {.label = {"sum", step_}, .run = run, .on_failure = [this](bool) { DiscardInputs(); }};
}

Completion Reduction::CreateCompletion(EncodedSums results, std::set<SumKey> computed_keys) {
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
