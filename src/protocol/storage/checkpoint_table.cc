#include "protocol/storage/checkpoint_table.h"

#include <algorithm>

namespace farpipe {
namespace {

template <typename Index>
void RemoveFromIndex(Index& index, typename Index::key_type key, Digest digest) {
  const auto entry = index.find(key);
  if (entry == index.end()) return;
  entry->second.erase(digest);
  if (entry->second.empty()) index.erase(entry);
}

}  // namespace

bool StoredCheckpoint::HasReads() const {
  return std::ranges::any_of(reads, [](const auto& read) { return !read.expired(); });
}

void CheckpointTable::Insert(StoredCheckpoint entry) {
  const StateInfo& info = entry.GetInfo();
  const Digest digest = info.digest;
  if (entries_.contains(digest)) Extract(digest);
  digests_by_stage_[info.stage].insert(digest);
  digests_by_step_[info.step].insert(digest);
  if (!entry.is_verified) unverified_digests_[info.step].insert(digest);
  entries_.emplace(digest, std::move(entry));
}

StoredCheckpoint CheckpointTable::Extract(Digest digest) {
  StoredCheckpoint entry = std::move(entries_.at(digest));
  entries_.erase(digest);
  RemoveFromIndex(digests_by_stage_, entry.GetInfo().stage, digest);
  RemoveFromIndex(digests_by_step_, entry.GetInfo().step, digest);
  RemoveFromIndex(unverified_digests_, entry.GetInfo().step, digest);
  return entry;
}

void CheckpointTable::SetVerified(Digest digest, bool is_verified) {
  StoredCheckpoint* entry = Find(digest);
  if (entry == nullptr) return;
  entry->is_verified = is_verified;
  if (is_verified) {
    RemoveFromIndex(unverified_digests_, entry->GetInfo().step, digest);
  } else {
    unverified_digests_[entry->GetInfo().step].insert(digest);
  }
}

std::vector<const StoredCheckpoint*> CheckpointTable::ListStep(Step step) const {
  std::vector<const StoredCheckpoint*> entries;
  if (const std::set<Digest>* digests = FindOrNull(digests_by_step_, step)) {
    for (const Digest digest : *digests) entries.push_back(Find(digest));
  }
  return entries;
}

std::set<Stage> CheckpointTable::ListStages(Predicate predicate) const {
  std::set<Stage> stages;
  for (const auto& [stage, digests] : digests_by_stage_) {
    const auto matches = [&](Digest digest) { return predicate(entries_.at(digest)); };
    if (std::ranges::any_of(digests, matches)) stages.insert(stage);
  }
  return stages;
}

const StoredCheckpoint* CheckpointTable::FindNewestUnverified(Predicate predicate) const {
  for (const auto& [step, digests] : unverified_digests_) {
    for (const Digest digest : digests) {
      if (const StoredCheckpoint& entry = entries_.at(digest); predicate(entry)) return &entry;
    }
  }
  return nullptr;
}

}  // namespace farpipe
