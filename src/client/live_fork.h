#pragma once

#include "client/run_locator.h"
#include "fork/fork_plan.h"

namespace farpipe {

// No worker of the target answers.
class NoWorkerError : public Error {
 public:
  using Error::Error;
};

// `farpipe fork`: makes running or paused workers continue from a commit with other settings.
// Throws Error, with the run unchanged, unless the workers that answer hold every stage of that
// commit, each of them can run the fork, and ForkQuorum accepts the absence of the others.
ForkResult ForkCluster(RunLocator& locator, const ForkRequest& request);

}  // namespace farpipe
