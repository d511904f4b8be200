#pragma once

#include <map>

#include "protocol/membership/membership.h"

namespace farpipe {

// Tells the workers of a site that run side by side with one address, as after a copied
// --advertise, from those that have replaced each other at it.
class SharedAddressTracker {
 public:
  // A dead worker may still count as reachable for `stale_duration`.
  explicit SharedAddressTracker(Duration stale_duration) : stale_duration_(stale_duration) {}

  void Update(const Membership& membership, Time now);
  // Whether the last process of `name` was alive while another worker had its address.
  bool HasSharedAddress(const WorkerName& name) const;

 private:
  // A worker that has been reachable together with `other`, which has its address.
  struct Overlap {
    WorkerName other;
    uint64_t incarnation = 0;
    uint64_t first_sequence = 0;
    Time start_time;
    bool is_confirmed = false;
  };

  void AddOverlaps(const Membership& membership, Time now);

  const Duration stale_duration_;
  uint64_t member_version_ = 0;
  std::map<WorkerName, Overlap> overlaps_;
};

}  // namespace farpipe
