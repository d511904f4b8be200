#pragma once

// A worker changes its run by restarting its process. The new run travels in memory, so that a
// worker whose disk has failed follows too. So do the configuration and the secret with which the
// worker has checked that run, because their files may have changed.

#include <optional>
#include <string>
#include <vector>

#include "worker/worker_options.h"

namespace farpipe {

struct RestartState {
  AdoptedRun run;
  ConfigSource config_source;
  std::string secret;
  std::string listen_address;
  int listen_descriptor = -1;
  std::vector<int> lock_descriptors;  // ListProcessLocks.
  FARPIPE_FIELDS(run, config_source, secret, listen_address, listen_descriptor, lock_descriptors)
};

// Replaces this process with one that has the same command and the lock of the state directory,
// listens on `listen_descriptor` or else on `listen_address`, and starts in `run`.
[[noreturn]] void RestartWorker(const WorkerOptions& options, const std::string& listen_address,
                                int listen_descriptor, const AdoptedRun& run);

// Returns what RestartWorker has passed to this process, if anything. Call it once.
std::optional<RestartState> TakeRestartState();

}  // namespace farpipe
