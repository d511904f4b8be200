#include "protocol/membership/shared_address_tracker.h"

#include <string_view>
#include <unordered_map>
#include <utility>

namespace farpipe {

void SharedAddressTracker::Update(const Membership& membership, Time now) {
  const size_t previous_count = overlaps_.size();
  // A worker that is lost without a sign of life may have been dead when the other took its
  // address.
  for (const auto& [name, overlap] : overlaps_) {
    if (overlap.is_confirmed || membership.FindReachable(name) != nullptr) continue;
    const auto other = overlaps_.find(overlap.other);
    if (other != overlaps_.end() && other->second.other == name &&
        membership.FindReachable(overlap.other) != nullptr) {
      other->second.is_confirmed = false;
    }
  }
  std::erase_if(overlaps_, [&](const auto& entry) {
    const auto& [name, overlap] = entry;
    const WorkerInfo* worker = membership.FindRecord(name);
    if (worker == nullptr || worker->incarnation != overlap.incarnation) return true;
    const WorkerInfo* other = membership.FindReachable(overlap.other);
    return !overlap.is_confirmed && (membership.FindReachable(name) == nullptr ||
                                     other == nullptr || other->address != worker->address);
  });
  if (member_version_ != membership.member_version() || overlaps_.size() < previous_count) {
    member_version_ = membership.member_version();
    AddOverlaps(membership, now);
  }
  // A session between the two, or a new record, shows at once that a worker is alive.
  for (auto& [name, overlap] : overlaps_) {
    overlap.is_confirmed = overlap.is_confirmed || now > overlap.start_time + stale_duration_ ||
                           membership.FindRecord(name)->sequence > overlap.first_sequence ||
                           membership.HasNeighbor(name, overlap.other);
  }
}

void SharedAddressTracker::AddOverlaps(const Membership& membership, Time now) {
  const auto add_overlap = [&](const WorkerInfo& worker, const WorkerInfo& other) {
    overlaps_.try_emplace(worker.name,
                          Overlap{other.name, worker.incarnation, worker.sequence, now});
  };
  std::unordered_map<std::string_view, const WorkerInfo*> previous_workers;  // By address.
  for (const WorkerInfo* worker : membership.ListReachable()) {
    const WorkerInfo* previous = std::exchange(previous_workers[worker->address], worker);
    if (previous == nullptr || previous->site != worker->site) continue;
    add_overlap(*worker, *previous);
    add_overlap(*previous, *worker);
  }
}

bool SharedAddressTracker::HasSharedAddress(const WorkerName& name) const {
  const auto overlap = overlaps_.find(name);
  return overlap != overlaps_.end() && overlap->second.is_confirmed;
}

}  // namespace farpipe
