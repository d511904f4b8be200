#pragma once

#include "worker/node_runner.h"
#include "worker/replay_guard.h"
#include "worker/worker_services.h"

namespace farpipe {

// Restarts a worker in an earlier run of its history if a fork's origin is lost, and in the later
// runs as the replay reaches them; see ReplayState.
class ReplaySupervisor {
 public:
  explicit ReplaySupervisor(WorkerServices services);

  // Runs for as long as the node does.
  Task<> WatchNode(NodeRunner& runner);
  // While the node runs. Overrules the peer's replay if the current run is advancing here.
  void OnHello(const Hello& hello);
  // This worker has no home stage, and cannot open the data.
  void OnDataMissing() { guard_.OnDataMissing(); }

 private:
  void UpdateGuard(NodeRunner& runner);
  Task<> RestartInRequiredRun(int run_index);

  const WorkerServices services_;
  ReplayGuard guard_;
};

}  // namespace farpipe
