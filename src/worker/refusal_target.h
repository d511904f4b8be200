#pragma once

#include <optional>

#include "worker/worker_options.h"

namespace farpipe {

// GetForkTarget for a worker that refuses to start. It names the peers too, because this worker
// answers only if it is started again with --paused. Their addresses may belong to another run by
// now, so it also names `run_id`, if given.
ForkTarget GetForkTargetWithPeers(const WorkerOptions& options, std::optional<Digest> run_id);

}  // namespace farpipe
