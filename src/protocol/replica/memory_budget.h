#pragma once

#include <map>
#include <optional>
#include <set>

#include "protocol/replica/replica.h"

namespace farpipe {

// Keeps a worker's replicas within NodeOptions::memory_bytes (journal/memory-budget.md). It starts
// from the memory that the host measures, and adds what running jobs and requested objects will
// allocate. The rest stores activations. A job that does not fit waits for the running ones, and
// then takes the memory of what can be recomputed or fetched again.
//
// The work of a replica's oldest unfinished step never waits for memory, so the budget cannot
// deadlock, whatever the host measures. ComputeMinMemoryBytes has room for that work.
class MemoryBudget {
 public:
  MemoryBudget(const Context& context, const JobRunner& runner, std::map<Stage, Replica>& replicas)
      : context_(context), runner_(runner), replicas_(replicas) {}

  // Reserves memory for the objects of `requests`, until the next call.
  void SetRequests(const ObjectSources& requests);
  // For Replica::UpdateReplica.
  MemoryStatus MeasureStatus() const;
  // Returns the most urgent job that may start now.
  std::optional<ComputeJob> SelectJob(const std::set<ObjectKey>& demand);
  // Whether the last SelectJob has freed all that the replicas can spare, and still lacked memory.
  bool is_exhausted() const { return is_exhausted_; }
  void EvictMessages();

 private:
  // The limit less what is allocated.
  int64_t MeasureUnusedBytes() const;
  // The same less what is reserved.
  int64_t MeasureFreeBytes() const;
  bool WouldDelayOwnUpdate(const ComputeJob& job) const;
  std::optional<ComputeJob> FindMostUrgentJob(const std::set<ObjectKey>& demand,
                                              int64_t free_bytes);
  // Requires that no job is running.
  void ReclaimMemory(size_t needed_bytes);
  size_t GetReplicaMessageBytes() const;

  const Context& context_;
  const JobRunner& runner_;
  std::map<Stage, Replica>& replicas_;
  size_t requested_bytes_ = 0;
  bool is_exhausted_ = false;
};

}  // namespace farpipe
