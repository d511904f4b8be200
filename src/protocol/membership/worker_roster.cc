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
  return {worker.name, worker.stage, worker.site, worker.address, worker.hosted_stages};
}

}  // namespace

void WorkerRoster::RestoreEntries(const std::vector<RosterEntry>& entries) {
  has_stored_entries_ = !entries.empty();
  MergeEntries(entries);
  UpdateAbsences();
}

bool WorkerRoster::MergeEntries(const std::vector<RosterEntry>& entries) {
  const size_t previous_count = restored_entries_.size();
  for (const RosterEntry& entry : entries) {
    if (membership_.FindRecord(entry.name) == nullptr &&
        loss_times_.emplace(entry.name, context_.now - milliseconds(entry.absence_ms)).second) {
      restored_entries_.push_back(entry);
    }
  }
  return restored_entries_.size() > previous_count;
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
}

std::vector<RosterEntry> WorkerRoster::ListAbsentWorkers() const {
  std::vector<RosterEntry> entries;
  for (const RosterEntry& entry : restored_entries_) {
    if (membership_.FindRecord(entry.name) == nullptr) entries.push_back(entry);
  }
  for (const WorkerInfo* worker : membership_.ListUnreachable())
    entries.push_back(CreateEntry(*worker));
  for (RosterEntry& entry : entries) {
    if (const Time* loss_time = FindOrNull(loss_times_, entry.name)) {
      entry.absence_ms = (context_.now - *loss_time) / milliseconds(1);
    }
  }
  std::erase_if(entries, [&](const RosterEntry& entry) {
    // Different sites may use the same private addresses.
    const bool is_replaced =
        std::ranges::any_of(membership_.ListReachable(), [&](const WorkerInfo* worker) {
          return worker->address == entry.address && worker->site == entry.site;
        });
    return (is_replaced || milliseconds(entry.absence_ms) > kMaxListedAbsence) &&
           membership_.FindLeader(entry.stage) != nullptr;
  });
  return entries;
}

std::vector<RosterEntry> WorkerRoster::ListEntriesToStore() const {
  std::vector<RosterEntry> entries = ListAbsentWorkers();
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
