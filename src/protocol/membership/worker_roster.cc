#include "protocol/membership/worker_roster.h"

#include <algorithm>
#include <set>
#include <utility>

namespace farpipe {
namespace {

// Otherwise weeks of preemptions would fill the status with machines that no longer exist.
constexpr Duration kMaxListedAbsence = std::chrono::hours(24);
// Each change of a stored absence is a write.
constexpr int64_t kStoredAbsenceUnitMs = 600'000;
constexpr size_t kMaxSentEntryCount = 1024;  // So that an update fits a frame.

RosterEntry CreateEntry(const WorkerInfo& worker) {
  return {worker.name,      worker.stage,      worker.site, worker.address, worker.hosted_stages,
          /*absence_ms=*/0, worker.is_draining};
}

}  // namespace

void WorkerRoster::RestoreEntries(const std::vector<RosterEntry>& entries) {
  has_stored_entries_ = !entries.empty();
  MergeEntries(entries);
  UpdateAbsences();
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
    if (!entry.has_left && entry.hosted_stages.empty()) continue;
    const auto known = std::ranges::find(restored_entries_, entry.name, &RosterEntry::name);
    if (known == restored_entries_.end()) continue;
    has_changed |= entry.has_left && !std::exchange(known->has_left, true);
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
  if (known != restored_entries_.end()) known->has_left = true;
}

RosterUpdate WorkerRoster::AnswerRequest(const RosterRequest& request) const {
  std::vector<RosterEntry> entries = ListAbsentWorkers();
  std::erase_if(entries, [&](const RosterEntry& entry) {
    return !request.includes_restored && membership_.FindRecord(entry.name) == nullptr;
  });
  std::ranges::stable_sort(entries, {}, &RosterEntry::absence_ms);
  entries.resize(std::min(entries.size(), kMaxSentEntryCount));
  return {std::move(entries)};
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
  context_.unseen_worker_count =
      std::ranges::count(restored_entries_, false, &RosterEntry::has_left);
}

bool WorkerRoster::HasLostHost(Stage stage) const {
  return std::ranges::any_of(restored_entries_, [&](const RosterEntry& entry) {
    return ContainsValue(entry.hosted_stages, stage);
  });
}

bool WorkerRoster::IsForgotten(const WorkerInfo& worker) const {
  const uint64_t* incarnation = FindOrNull(forgotten_incarnations_, worker.name);
  return incarnation != nullptr && *incarnation == worker.incarnation;
}

std::vector<RosterEntry> WorkerRoster::ListAbsentWorkers() const {
  return ListAbsentWorkers(/*includes_replaced=*/false);
}

std::vector<RosterEntry> WorkerRoster::ListAbsentWorkers(bool includes_replaced) const {
  std::vector<RosterEntry> entries;
  for (const RosterEntry& entry : restored_entries_) {
    if (membership_.FindRecord(entry.name) == nullptr) entries.push_back(entry);
  }
  for (const WorkerInfo* worker : membership_.ListUnreachable()) {
    entries.push_back(CreateEntry(*worker));
    entries.back().has_left |= IsForgotten(*worker);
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
        entry.has_left = true;  // So that no takeover waits for it after a restart.
      }
    }
    listed_entries.push_back(std::move(entry));
  }
  return listed_entries;
}

RosterReport WorkerRoster::CreateReport() const {
  RosterReport report{.has_stored_roster = has_stored_entries_};
  for (const RosterEntry& entry : ListEntriesToStore()) {
    report.workers.push_back({.name = entry.name,
                              .address = entry.address,
                              .was_met = membership_.FindRecord(entry.name) != nullptr,
                              .has_left = entry.has_left});
  }
  return report;
}

std::vector<RosterEntry> WorkerRoster::ListEntriesToStore() const {
  std::vector<RosterEntry> entries = ListAbsentWorkers(/*includes_replaced=*/true);
  for (const WorkerInfo* worker : membership_.ListReachable()) {
    if (worker->name != context_.GetName()) entries.push_back(CreateEntry(*worker));
  }
  for (RosterEntry& entry : entries) {
    entry.hosted_stages.clear();
    entry.absence_ms -= entry.absence_ms % kStoredAbsenceUnitMs;
  }
  std::ranges::sort(entries, {}, &RosterEntry::name);
  return entries;
}

}  // namespace farpipe
