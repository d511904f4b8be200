#pragma once

// A worker changes its run by restarting its process. The new run travels in memory, so that a
// worker whose disk has failed follows too.

#include <string>
#include <vector>

#include "config/run_history.h"
#include "worker/worker_options.h"

namespace farpipe {

struct AdoptedRun {
  RunHistory history;
  ReplayState replay;
  FARPIPE_FIELDS(history, replay)
};

// Replaces this process with one that has the same command, `extra_arguments`, and `run`.
[[noreturn]] void RestartWorker(const WorkerOptions& options,
                                const std::vector<std::string>& extra_arguments,
                                const AdoptedRun& run);

// Returns what RestartWorker has passed to this process, if anything. Call it once.
AdoptedRun TakeAdoptedRun();

}  // namespace farpipe
