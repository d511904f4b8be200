#include "protocol/replica/reduction.h"

#include "protocol/commit/provenance.h"

namespace farpipe {

std::vector<SharedBytes> ListSumBytes(const Reduction::Sums& sums) {
  std::vector<SharedBytes> bytes;
  bytes.reserve(sums.size());
  for (const auto& entry : sums) bytes.push_back(SplitProvenance(entry.second).sum);
  return bytes;
}

SumProvenance MergeProvenances(const Reduction::Sums& sums) {
  SumProvenance merged;
  for (const auto& entry : sums) AddProvenance(SplitProvenance(entry.second).provenance, merged);
  return merged;
}

Reduction::Reduction(ReplicaContext& context, Step step)
    : context_(context),
      step_(step),
      all_microbatches_(MicrobatchSet::CreateFull(context.node.GetTraining().microbatches)) {}

void Reduction::SetOrders(const ReductionOrders& orders) {
  if (orders == orders_) return;
  orders_ = orders;
  subtree_ = orders.own;
  for (const SumSource& child : orders.children) subtree_.InsertAll(child.microbatches);
  std::set<MicrobatchSet> expected{orders.own, subtree_, all_microbatches_};
  for (const SumSource& child : orders.children) expected.insert(child.microbatches);
  for (const SumSource& peer : orders.peers) expected.insert(peer.microbatches);
  std::erase_if(sums_, [&](const auto& entry) { return !expected.contains(entry.first); });
  UpdateTotal();
}

bool Reduction::IsComplete() const {
  return !total_.empty() && (context_.IsLastStage() || !feedback_.empty());
}

void Reduction::AddRequests(ObjectSources& requests) const {
  if (IsComplete()) return;
  if (!context_.IsLastStage() && feedback_.empty()) {
    AddRequest(requests, GetFeedbackKey(), orders_.feedback_source);
  }
  const auto request_missing = [&](const std::vector<SumSource>& sources) {
    for (const auto& [worker, microbatches] : sources) {
      if (!sums_.contains(microbatches)) AddRequest(requests, GetSumKey(microbatches), worker);
    }
  };
  if (!sums_.contains(subtree_)) request_missing(orders_.children);
  if (total_.empty()) request_missing(orders_.peers);
}

void Reduction::OnObject(const ReceivedObject& object) {
  if (object.key.kind == ObjectKind::kFeedback) {
    feedback_ = object.bytes;
  } else {
    sums_[object.key.microbatches] = object.bytes;
    context_.max_sum_bytes = std::max<uint64_t>(context_.max_sum_bytes, object.bytes.size());
    UpdateTotal();
  }
}

SharedBytes Reduction::FindObject(const ObjectKey& key) const {
  if (key.kind == ObjectKind::kFeedback) return feedback_;
  const SharedBytes* bytes = FindOrNull(sums_, key.microbatches);
  return bytes != nullptr ? *bytes : SharedBytes();
}

void Reduction::DiscardInputs() {
  sums_.clear();
  total_.clear();
  feedback_ = {};
  context_.receiver.MarkRefused(GetFeedbackKey());
}

void Reduction::DropPartialSums() {
  needs_merged_total_ = true;
  if (sums_.size() <= 1 && total_.size() <= 1) return;
  if (const std::optional<Sums> total = Collect(all_microbatches_, {})) {
    sums_ = total_ = *total;
    total_version_ = 0;  // No tree can complete with this node any more.
  }
}

std::optional<Reduction::Sums> Reduction::Collect(const MicrobatchSet& first,
                                                  const std::vector<SumSource>& sources) const {
  Sums collected;
  if (!first.empty()) collected[first];
  for (const SumSource& source : sources) collected[source.microbatches];
  for (auto& [microbatches, bytes] : collected) {
    const SharedBytes* found = FindOrNull(sums_, microbatches);
    if (found == nullptr) return std::nullopt;
    bytes = *found;
  }
  return collected;
}

void Reduction::UpdateTotal() {
  if (!total_.empty()) return;
  std::optional<Sums> sums = Collect(all_microbatches_, {});
  if (!sums) sums = Collect(subtree_, orders_.peers);
  if (!sums) return;
  MicrobatchSet covered;
  for (const auto& entry : *sums) {
    FARPIPE_CHECK(!covered.Intersects(entry.first));
    covered.InsertAll(entry.first);
  }
  if (covered != all_microbatches_) return;
  total_ = std::move(*sums);
  total_version_ = orders_.plan_version;
}

std::optional<ComputeJob> Reduction::CreateJob(const std::optional<OwnSum>& own_sum,
                                               const std::set<ObjectKey>& demand) {
  if (!sums_.contains(subtree_) && !subtree_.empty() && !IsComplete()) {
    if (own_sum && !orders_.own.empty() && !sums_.contains(orders_.own)) {
      const auto run =
          [this, engine = context_.engine, own = *own_sum, key = GetSumKey(orders_.own),
           compact = orders_.compact && orders_.children.empty()](ThreadPool& pool) -> Completion {
        return
            [this, key,
             bytes = AppendProvenance(engine->EncodeSum(*own.sum, compact, pool), own.provenance)] {
              OnObject({key, "", bytes});
            };
      };
      return ComputeJob{.label = {"sum", step_}, .run = run};
    }
    if (const std::optional<Sums> sums = Collect(orders_.own, orders_.children)) {
      return CreateMergeJob(*sums, subtree_, orders_.compact);
    }
  }
  if (!total_.empty() && !sums_.contains(all_microbatches_) &&
      (needs_merged_total_ || demand.contains(GetSumKey(all_microbatches_)))) {
    return CreateMergeJob(total_, all_microbatches_, false);
  }
  return std::nullopt;
}

ComputeJob Reduction::CreateMergeJob(const Sums& sums, const MicrobatchSet& merged, bool compact) {
  const auto run = [this, engine = context_.engine, sums, key = GetSumKey(merged),
                    compact](ThreadPool& pool) -> Completion {
    const SharedBytes sum = engine->MergeSums(key.step, ListSumBytes(sums), compact, pool);
    return [this, key, bytes = AppendProvenance(sum, MergeProvenances(sums))] {
      OnObject({key, "", bytes});
    };
  };
  return {.label = {"sum", step_}, .run = run, .on_failure = [this](bool) { DiscardInputs(); }};
}

}  // namespace farpipe
