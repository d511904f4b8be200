#pragma once

#include "worker/worker_options.h"

namespace farpipe {

// GetForkTarget for a worker that refuses to start. It names the peers too, because this worker
// answers only if it is started again with --paused.
ForkTarget GetForkTargetWithPeers(const WorkerOptions& options);

}  // namespace farpipe
