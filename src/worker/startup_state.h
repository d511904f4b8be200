#pragma once

#include <string>
#include <vector>

#include "fork/run_selection.h"
#include "protocol/node.h"
#include "transport/transport.h"
#include "worker/worker_options.h"

namespace farpipe {

// What a worker knows before it opens a socket or its data.
struct StartupState {
  TransportOptions transport;
  NodeOptions node;  // Without the address, the dataset and the run ID.
  // The state directory was in use before, so the options are known to work. What fails now can
  // recover without an operator, and is waited for; at the first start it is an error.
  bool is_restart = false;
  std::vector<std::string> warnings;
  std::optional<RunWait> wait;
};

// Completes `options.config` for the run in the state directory, and checks the options, the
// secret, the memory and that directory. Writes nothing, except to switch it to a fork. Throws
// Error.
StartupState LoadStartupState(WorkerOptions& options);

}  // namespace farpipe
