#include "launcher/active_faults.h"

#include <algorithm>

namespace farpipe {

void ActiveFaults::Add(const Fault& fault, int start_count) {
  std::erase_if(entries_, [&](const Entry& entry) {
    const Fault& earlier = *entry.fault;
    if (fault.action == FaultAction::kResume) return earlier.action == FaultAction::kPause;
    return fault.action == FaultAction::kSlowDisk && earlier.action == FaultAction::kHangDisk &&
           !fault.end && !earlier.end;
  });
  entries_.push_back({&fault, start_count});
}

void ActiveFaults::Remove(const Fault& fault) {
  std::erase_if(entries_, [&](const Entry& entry) { return entry.fault == &fault; });
}

bool ActiveFaults::IsDown(int start_count) const {
  return std::ranges::any_of(entries_, [&](const Entry& entry) {
    const FaultAction action = entry.fault->action;
    return (KillsTargets(action) || action == FaultAction::kDrain) && entry.fault->end &&
           entry.start_count == start_count;
  });
}

bool ActiveFaults::IsPaused(int start_count) const {
  const Entry* const entry = FindLatest(FaultAction::kPause);
  return entry != nullptr && entry->start_count == start_count;
}

bool ActiveFaults::IsDiskFull() const { return FindLatest(FaultAction::kFillDisk) != nullptr; }

std::optional<double> ActiveFaults::GetSpeed() const {
  const Entry* const entry = FindLatest(FaultAction::kSetSpeed);
  return entry != nullptr ? std::optional(entry->fault->speed) : std::nullopt;
}

double ActiveFaults::GetDiskDelaySeconds() const {
  for (const FaultAction action : {FaultAction::kHangDisk, FaultAction::kSlowDisk}) {
    if (const Entry* const entry = FindLatest(action)) return entry->fault->delay_seconds;
  }
  return 0;
}

const ActiveFaults::Entry* ActiveFaults::FindLatest(FaultAction action) const {
  const auto latest = std::find_if(entries_.rbegin(), entries_.rend(), [&](const Entry& entry) {
    return entry.fault->action == action;
  });
  return latest != entries_.rend() ? &*latest : nullptr;
}

}  // namespace farpipe
