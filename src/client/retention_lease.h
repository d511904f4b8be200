#pragma once

#include <condition_variable>
#include <map>
#include <mutex>
#include <set>
#include <thread>

#include "client/worker_client.h"

namespace farpipe {

// While this exists, the workers delete no checkpoint of the leased steps, but go on saving and
// committing. One thread per worker renews the lease, so a client that dies or is paused holds it
// for a few more seconds only. Thread-safe.
class RetentionLease {
 public:
  // An empty `steps` means all, at the cost of disk space for each commit.
  explicit RetentionLease(WorkerClient client, std::set<Step> steps = {});
  // Releases the lease, except where RenewForFork was called.
  ~RetentionLease();

  // With `waits_for_disk`, it returns once the worker's earlier disk jobs, such as a deletion, have
  // ended. Does nothing if the lease was acquired on `route` before. Throws Error.
  void Acquire(const WorkerRoute& route, bool waits_for_disk = true);
  // WorkerClient::QueryCheckpoints under the lease, which covers all steps from a query for an
  // inventory, and only a state's step from a query for that state.
  SharedBytes QueryCheckpoints(const WorkerRoute& route, const CheckpointQuery& query);
  // Renews the lease on `route` for the last time, and only for `steps`. What the worker
  // holds of those steps afterwards, it keeps for as long as any worker accepts a fork with `id`.
  // Throws Error if the lease has lapsed, or if another client has called this there.
  void RenewForFork(const WorkerRoute& route, const std::set<Step>& steps);

  // Undoes RenewForFork, for a fork that no worker was asked to start. Throws Error.
  void CancelFork(const WorkerRoute& route) const;

  uint64_t id() const { return id_; }

 private:
  // Changes the leased steps, in the background.
  void SetSteps(std::set<Step> steps);
  void RenewUntilStopped(const std::stop_token& stop_token, const WorkerRoute& route,
                         std::set<Step> leased_steps);

  const WorkerClient client_;
  const uint64_t id_;
  std::mutex mutex_;
  std::condition_variable_any steps_changed_;
  std::set<Step> steps_;
  // The workers with a renewing thread. One that RenewForFork has removed is not released.
  std::map<WorkerName, std::jthread> renewers_;
};

}  // namespace farpipe
