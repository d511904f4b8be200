#pragma once

#include "protocol/context.h"
#include "protocol/membership/membership.h"

namespace farpipe {

// Whether `count` lacks so little of `total` that a start need not wait for the rest, which may be
// slow or have a failing network. Below 16, it must lack nothing.
inline bool IsNearlyAll(size_t count, size_t total) { return 16 * count >= 15 * total; }

// Whether the run is in its first steps, and those are long enough for ComputeStartDelay.
bool IsStartingLongSteps(const Context& context);

// Keeps the coordinator from dividing the first step while workers are still joining. Otherwise the
// first few would take all of it.
class StartGate {
 public:
  StartGate(const Context& context, const Membership& membership);

  // Call it whenever the membership may have changed.
  void ObserveMembers();
  // `replica_count` replicas have a current state, and have reported it.
  bool Update(size_t replica_count);

 private:
  // The last time at which a count grew by more than a few late workers.
  struct Growth {
    size_t count = 0;
    Time time{};

    void RecordCount(size_t new_count, Time now);
  };

  const Context& context_;
  const Membership& membership_;
  const Duration start_delay_;
  Growth members_;
  Growth replicas_;
};

}  // namespace farpipe
