#pragma once

#include <set>
#include <string>

#include "protocol/status.h"
#include "worker/worker_options.h"

namespace farpipe {

// Returns `failure`, the message of a divergence, with the commands that continue the run from
// before it. `status` is the node's last one, and `peer_step` the highest commit of any hello.
// `cluster_steps` is Node::ListRetainedSteps.
std::string AddWorkerRecoveryAdvice(const std::string& failure, const WorkerOptions& options,
                                    const RunStatus& status, Step peer_step,
                                    const std::set<Step>& cluster_steps);

}  // namespace farpipe
