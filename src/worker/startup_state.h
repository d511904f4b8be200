#pragma once

#include <functional>
#include <string>
#include <vector>

#include "protocol/node.h"
#include "transport/transport.h"
#include "worker/run_selector.h"
#include "worker/worker_options.h"

namespace farpipe {

// What a worker knows before it opens a socket or its data.
struct StartupState {
  TransportOptions transport;
  NodeOptions node;  // Without the address, the dataset and the run ID.
  RunSelectorOptions selector;
  std::vector<std::string> warnings;
  // That of the run whose steps the worker computes; see ReplayState.
  Config computed_config;
  // Why the worker cannot run the fork that it is in. It then waits for a later one.
  std::string fork_error;
  std::string pause_reason;  // See StartupRun.
};

// Completes `options.config` for the run in the state directory, and checks the options, the
// secret, the memory and that directory. Writes nothing, except to switch it to a fork. Throws
// Error.
StartupState LoadStartupState(WorkerOptions& options, bool is_dry_run = false);

// Parts of the above, for a complete `options.config`.
NodeOptions CreateNodeOptions(const WorkerOptions& options);
// Throws Error if the memory does not suffice.
void SetResourceLimits(const WorkerOptions& options, NodeOptions& node);

// Returns a function that computes NodeOptions::max_stage_count from the free disk space at each
// call. Its results never decrease. `options` must outlive it.
std::function<int()> CreateStageCounter(const WorkerOptions& options, NodeOptions node);

}  // namespace farpipe
