#include "protocol/membership/worker_roster.h"

#include <algorithm>
#include <set>
#include <utility>

namespace farpipe {
namespace {

// Each change of a stored absence is a write.
constexpr int64_t kStoredAbsenceUnitMs = 600'000;
constexpr size_t kMaxSentEntryCount = 1024;  // So that an update fits a frame.

RosterEntry CreateEntry(const WorkerInfo& worker) {
  return {.name = worker.name,
          .stage = worker.stage,
          .site = worker.site,
          .address = worker.address,
          .hosted_stages = worker.hosted_stages,
          .has_left = worker.is_draining,
          .has_left_concurrently = worker.is_draining};
}

// For a departure that does not depend on this worker's own.
void MarkAsRetired(RosterEntry& entry) {
  entry.has_left = true;
  entry.has_left_concurrently = false;
}

}  // namespace

void WorkerRoster::RestoreEntries(const std::vector<RosterEntry>& entries) {
  has_stored_entries_ = !entries.empty();
  RecordSavedEntries(entries);
  MergeEntries(entries);
  UpdateAbsences();
}

void WorkerRoster::RecordSavedEntries(const std::vector<RosterEntry>& entries) {
  saved_name_hashes_.resize(entries.size());
  std::ranges::transform(entries, saved_name_hashes_.begin(), std::hash<WorkerName>(),
                         &RosterEntry::name);
  std::ranges::sort(saved_name_hashes_);
}

bool WorkerRoster::IsSaved(const WorkerName& name) const {
  return std::ranges::binary_search(saved_name_hashes_, std::hash<WorkerName>()(name));
}

bool WorkerRoster::IsKnown(const WorkerName& name) const {
  return IsSaved(name) || std::ranges::count(restored_entries_, name, &RosterEntry::name) > 0;
}

std::vector<RosterLoss> WorkerRoster::ListLossesToStore() const {
  std::vector<RosterLoss> losses = losses_.ListLosses();
  for (RosterLoss& loss : losses) loss.age_ms -= loss.age_ms % kStoredAbsenceUnitMs;
  return losses;
}

bool WorkerRoster::MergeUpdate(RosterUpdate update) {
  if (update.history) losses_.MergeLosses(update.history->losses);
  for (RosterEntry& entry : update.entries) {
    entry.is_second_hand = true;
    entry.has_left_concurrently = entry.has_left;
    const auto known = std::ranges::find(restored_entries_, entry.name, &RosterEntry::name);
    const RetentionRule* rule = FindOrNull(update.rules, entry.name);
    // For a known worker, the lack of a stored rule means that it has this worker's.
    if (rule == nullptr && known == restored_entries_.end() && update.sender_rule) {
      rule = &*update.sender_rule;
    }
    if (rule == nullptr || !rule->IsValid() || *rule == context_.own_retention.GetRule() ||
        membership_.FindRecord(entry.name) != nullptr) {
      continue;
    }
    // ForgetWorker may have erased the rule of a worker that has left.
    if (known != restored_entries_.end() && known->has_left) continue;
    context_.differing_rules.try_emplace(entry.name, *rule);
  }
  const bool has_changed = MergeEntries(update.entries);
  if (has_changed) ++merge_version_;
  return has_changed;
}

bool WorkerRoster::MergeEntries(const std::vector<RosterEntry>& entries) {
  bool has_changed = false;
  for (const RosterEntry& entry : entries) {
    if (membership_.FindRecord(entry.name) != nullptr) continue;
    if (loss_times_.emplace(entry.name, context_.now - milliseconds(entry.absence_ms)).second) {
      restored_entries_.push_back(entry);
      has_changed = true;
      continue;
    }
    if (!entry.has_left && entry.hosted_stages.empty() && entry.is_second_hand) continue;
    const auto known = std::ranges::find(restored_entries_, entry.name, &RosterEntry::name);
    if (known == restored_entries_.end()) continue;
    known->is_second_hand &= entry.is_second_hand;
    if (entry.has_left && !std::exchange(known->has_left, true)) {
      known->has_left_concurrently = entry.has_left_concurrently;
      has_changed = true;
    }
    if (known->hosted_stages.empty()) known->hosted_stages = entry.hosted_stages;
  }
  return has_changed;
}

void WorkerRoster::ForgetWorker(const WorkerName& name) {
  if (membership_.FindReachable(name) != nullptr) return;
  context_.differing_rules.erase(name);
  if (const WorkerInfo* worker = membership_.FindRecord(name)) {
    forgotten_incarnations_[name] = worker->incarnation;
    context_.forgotten_workers.insert(name);
  }
  const auto known = std::ranges::find(restored_entries_, name, &RosterEntry::name);
  if (known != restored_entries_.end()) MarkAsRetired(*known);
}

RosterUpdate WorkerRoster::AnswerRequest(const RosterRequest& request) const {
  std::vector<RosterEntry> entries = ListAbsentWorkers(/*includes_replaced=*/true);
  std::vector<RosterLoss> losses = losses_.ListLosses();
  losses.resize(std::min(losses.size(), kMaxSentEntryCount));
  // The repair of a loss must reach every worker together with the entries that make up for it.
  const bool includes_restored = request.includes_restored || !losses.empty();
  std::erase_if(entries, [&](const RosterEntry& entry) {
    return !includes_restored && membership_.FindRecord(entry.name) == nullptr &&
           !context_.differing_rules.contains(entry.name);
  });
  std::ranges::stable_sort(entries, {}, &RosterEntry::absence_ms);
  entries.resize(std::min(entries.size(), kMaxSentEntryCount));
  RosterUpdate update{std::move(entries)};
  if (!losses.empty()) update.history = {.losses = std::move(losses)};
  for (const RosterEntry& entry : update.entries) {
    if (const RetentionRule* rule = FindOrNull(context_.differing_rules, entry.name)) {
      update.rules[entry.name] = *rule;
    } else if (MayBeForgotten(entry.name)) {
      update.rules[entry.name] = {};
    } else {
      update.sender_rule = context_.own_retention.GetRule();
    }
  }
  return update;
}

// A neighbour sends the records of lost workers until its sessions with them have timed out.
void WorkerRoster::TrackStaleRecords() {
  std::erase_if(unmet_names_,
                [&](const WorkerName& name) { return membership_.FindReachable(name) != nullptr; });
  if (!join_time_ && membership_.ListReachable().size() > 1) join_time_ = context_.now;
  const Duration max_record_age = 4 * milliseconds(context_.options.settings.peer_timeout_ms);
  if (has_stored_entries_ || !join_time_ || context_.now > *join_time_ + max_record_age) return;
  for (const WorkerInfo* worker : membership_.ListUnreachable()) {
    if (!worker->is_draining && !membership_.HasNeighbor(worker->name, context_.GetName())) {
      unmet_names_.insert(worker->name);
    }
  }
}

void WorkerRoster::TrackDrains() {
  if (!context_.is_draining) return;
  if (!earlier_drained_names_) {
    earlier_drained_names_.emplace();
    for (const WorkerInfo* worker : membership_.ListUnreachable()) {
      if (worker->is_draining) earlier_drained_names_->insert(worker->name);
    }
  }
  std::erase_if(*earlier_drained_names_,
                [&](const WorkerName& name) { return membership_.FindReachable(name) != nullptr; });
}

RosterEntry WorkerRoster::CreateAbsentEntry(const WorkerInfo& worker) const {
  RosterEntry entry = CreateEntry(worker);
  entry.has_left_concurrently &=
      earlier_drained_names_ && !earlier_drained_names_->contains(worker.name);
  if (IsForgotten(worker)) MarkAsRetired(entry);
  return entry;
}

void WorkerRoster::UpdateLostEntries() {
  for (const WorkerInfo* worker : membership_.ListUnreachable()) {
    lost_entries_[worker->name] = {CreateAbsentEntry(*worker), loss_times_.at(worker->name)};
  }
  std::erase_if(lost_entries_, [&](const auto& entry) {
    return membership_.FindReachable(entry.first) != nullptr ||
           context_.now > entry.second.second + kMaxListedAbsence;
  });
}

void WorkerRoster::UpdateAbsences() {
  std::erase_if(restored_entries_, [&](const RosterEntry& entry) {
    return membership_.FindRecord(entry.name) != nullptr;
  });
  std::map<WorkerName, Time> previous = std::exchange(loss_times_, {});
  const auto keep_loss_time = [&](const WorkerName& name) {
    loss_times_.insert(*previous.try_emplace(name, context_.now).first);
  };
  for (const WorkerInfo* worker : membership_.ListUnreachable()) keep_loss_time(worker->name);
  for (const RosterEntry& entry : restored_entries_) keep_loss_time(entry.name);
  std::erase_if(forgotten_incarnations_,
                [&](const auto& entry) { return !loss_times_.contains(entry.first); });
  context_.forgotten_workers.clear();
  for (const WorkerInfo* worker : membership_.ListUnreachable()) {
    if (IsForgotten(*worker)) context_.forgotten_workers.insert(worker->name);
  }
  UpdateLostEntries();
  context_.unseen_worker_count =
      std::ranges::count(restored_entries_, false, &RosterEntry::has_left);
}

bool WorkerRoster::HasLostHost(Stage stage) const {
  return std::ranges::any_of(restored_entries_, [&](const RosterEntry& entry) {
    return ContainsValue(entry.hosted_stages, stage);
  });
}

// A stored entry does not say why its worker has left.
bool WorkerRoster::MayBeForgotten(const WorkerName& name) const {
  if (const WorkerInfo* worker = membership_.FindRecord(name)) return IsForgotten(*worker);
  const auto known = std::ranges::find(restored_entries_, name, &RosterEntry::name);
  return known != restored_entries_.end() && known->has_left;
}

bool WorkerRoster::IsForgotten(const WorkerInfo& worker) const {
  const uint64_t* incarnation = FindOrNull(forgotten_incarnations_, worker.name);
  return incarnation != nullptr && *incarnation == worker.incarnation;
}

std::vector<RosterEntry> WorkerRoster::ListAbsentWorkers(bool includes_replaced) const {
  std::vector<RosterEntry> entries;
  for (const RosterEntry& entry : restored_entries_) {
    if (membership_.FindRecord(entry.name) == nullptr) entries.push_back(entry);
  }
  for (const WorkerInfo* worker : membership_.ListUnreachable()) {
    entries.push_back(CreateAbsentEntry(*worker));
    // Without an address, it does not count as replaced, also after a restart and at the peers.
    if (shared_addresses_.HasSharedAddress(worker->name)) entries.back().address.clear();
  }
  for (RosterEntry& entry : entries) {
    if (const Time* loss_time = FindOrNull(loss_times_, entry.name)) {
      entry.absence_ms = (context_.now - *loss_time) / milliseconds(1);
    }
  }
  if (entries.empty()) return entries;
  // Different sites may use the same private addresses.
  std::set<std::pair<std::string_view, std::string_view>> used_addresses;
  for (const WorkerInfo* worker : membership_.ListReachable()) {
    used_addresses.emplace(worker->address, worker->site);
  }
  std::vector<RosterEntry> listed_entries;
  for (RosterEntry& entry : entries) {
    if (membership_.FindLeader(entry.stage) != nullptr) {
      if (milliseconds(entry.absence_ms) > kMaxListedAbsence) continue;
      if (used_addresses.contains({entry.address, entry.site})) {
        if (!includes_replaced) continue;
        MarkAsRetired(entry);  // So that no takeover waits for it after a restart.
      }
    }
    listed_entries.push_back(std::move(entry));
  }
  return listed_entries;
}

std::vector<RosterEntry> WorkerRoster::ListReportedWorkers() const {
  std::vector<RosterEntry> entries = ListAbsentWorkers();
  if (context_.differing_rules.empty()) return entries;
  for (RosterEntry& entry : ListAbsentWorkers(/*includes_replaced=*/true)) {
    if (context_.differing_rules.contains(entry.name) &&
        std::ranges::count(entries, entry.name, &RosterEntry::name) == 0) {
      entries.push_back(std::move(entry));
    }
  }
  return entries;
}

RosterReport WorkerRoster::CreateReport() const {
  RosterReport report{.has_stored_roster = has_stored_entries_,
                      .is_lost = context_.has_lost_roster};
  for (const RosterLoss& loss : losses_.ListLosses()) {
    (loss.is_repaired ? report.covered_names : report.lost_names).insert(loss.name);
  }
  for (const RosterEntry& entry : ListEntriesToStore()) {
    const bool had_record =
        membership_.FindRecord(entry.name) != nullptr || lost_entries_.contains(entry.name);
    report.workers.push_back({.name = entry.name,
                              .address = entry.address,
                              .was_met = had_record && !entry.is_second_hand,
                              .has_left = entry.has_left,
                              .is_second_hand = entry.is_second_hand,
                              .has_left_concurrently = entry.has_left_concurrently});
  }
  return report;
}

std::vector<RosterEntry> WorkerRoster::ListEntriesToStore() const {
  std::vector<RosterEntry> entries = ListAbsentWorkers(/*includes_replaced=*/true);
  for (const WorkerInfo* worker : membership_.ListReachable()) {
    if (worker->name != context_.GetName()) entries.push_back(CreateEntry(*worker));
  }
  for (const auto& [name, lost] : lost_entries_) {
    // A neighbour may have sent the entry again.
    if (membership_.FindRecord(name) != nullptr ||
        std::ranges::count(restored_entries_, name, &RosterEntry::name) > 0) {
      continue;
    }
    entries.push_back(lost.first);
    entries.back().absence_ms = (context_.now - lost.second) / milliseconds(1);
  }
  for (RosterEntry& entry : entries) {
    if (lost_entries_.contains(entry.name)) entry.is_second_hand = false;
    entry.is_second_hand |= unmet_names_.contains(entry.name);
    entry.hosted_stages.clear();
    if (shared_addresses_.HasSharedAddress(entry.name)) entry.address.clear();
    entry.absence_ms -= entry.absence_ms % kStoredAbsenceUnitMs;
  }
  std::ranges::sort(entries, {}, &RosterEntry::name);
  return entries;
}

}  // namespace farpipe
