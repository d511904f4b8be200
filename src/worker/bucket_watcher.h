#pragma once

#include <optional>

#include "worker/node_runner.h"
#include "worker/worker_services.h"

namespace farpipe {

// A worker reads data.initial_weights and the corpus's end token only at its start. It does not
// wait for their bucket there, because its peers usually have the run and its states. If they do
// not, this restarts the process once the bucket answers.
class BucketWatcher {
 public:
  explicit BucketWatcher(WorkerServices services) : services_(services) {}

  // For a worker with RunSelectorOptions::awaits_bucket.
  Task<> WatchNewRun();
  // Retries data.initial_weights while the node must compute state 0 and cannot.
  Task<> WatchNode(const NodeRunner& runner);

 private:
  const WorkerServices services_;
  std::optional<JobThread> thread_;  // A job may last for the whole outage.
};

}  // namespace farpipe
