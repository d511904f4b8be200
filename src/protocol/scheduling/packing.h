#pragma once

// Fits the microbatches of some stages into their hosts' time. Hosting and shares both use it.

#include <functional>
#include <vector>

#include "protocol/scheduling/solver.h"

namespace farpipe {

struct PackedReplica {
  size_t worker = 0;
  int stage = 0;
  int microbatch_count = 0;
};

// Returns the replicas of the workers from `begin` to `end`, the fastest first.
std::vector<PackedReplica> ListReplicas(const ClusterModel& cluster, const Hosting& hosting,
                                        size_t begin, size_t end);

class Packing {
 public:
  // Assigns as many of each stage's `quotas` as `replicas` can compute within `deadline_seconds`,
  // updates and audits included. Earlier replicas are filled first. The result is optimal unless
  // the workers with several stages form a cycle.
  Packing(const ClusterModel& cluster, std::vector<PackedReplica> replicas, std::vector<int> quotas,
          double deadline_seconds);

  bool IsComplete() const;
  const std::vector<PackedReplica>& replicas() const { return replicas_; }
  // By stage: the microbatches that did not fit.
  const std::vector<int>& remaining_counts() const { return remaining_counts_; }

  // The microbatches that `worker` could take if it began to host `stage`.
  int CountCapacityAsNewHost(size_t worker, int stage) const;
  void AddReplica(size_t worker, int stage);

 private:
  int CountCapacity(size_t worker, int stage, double update_work) const;
  void Fill(PackedReplica& replica);
  // Returns the replica to fill next, if each worker of `open` has several unfinished stages.
  PackedReplica* SelectContendedReplica(const std::vector<PackedReplica*>& open) const;

  const ClusterModel& cluster_;
  std::vector<PackedReplica> replicas_;
  std::vector<int> remaining_counts_;
  double deadline_seconds_;
  std::vector<double> work_;  // By worker.
};

// Returns about the least deadline for which `is_feasible` holds. It must hold for a long one.
double FindLeastDeadline(double initial_seconds, const std::function<bool(double)>& is_feasible);

// Returns the least deadline of a complete Packing, or 0 without a microbatch. Each stage with a
// quota must have a replica.
double FindLeastDeadline(const ClusterModel& cluster, const std::vector<PackedReplica>& replicas,
                         const std::vector<int>& quotas);

}  // namespace farpipe
