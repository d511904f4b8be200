#pragma once

#include <chrono>
#include <map>
#include <set>

#include "client/worker_client.h"

namespace farpipe {

// The leases on retention that clients hold at one worker. They end with its process.
class LeaseTable {
 public:
  using TimePoint = std::chrono::steady_clock::time_point;

  // Throws Error for the renewal of a lease that has expired, and for a second lease for a fork.
  void UpdateLease(const LeaseQuery& query, TimePoint now);
  // Whether a lease forbids deleting the checkpoints of `step`, in any run.
  bool IsLeased(Step step, TimePoint now) const;
  // Throws Error unless the lease leaves the other workers, whose leases the client has renewed at
  // the same time, enough time to learn of a fork.
  void CheckForkLease(uint64_t id, TimePoint now) const;

 private:
  struct Lease {
    TimePoint expiry_time;
    std::set<Step> steps;
    bool is_for_fork = false;
  };

  std::map<uint64_t, Lease> leases_;
};

}  // namespace farpipe
