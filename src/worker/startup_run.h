#pragma once

#include <string>
#include <vector>

#include "worker/run_selector.h"
#include "worker/worker_options.h"

namespace farpipe {

// The run that a worker has before it meets a peer, and how its arguments relate to it.
struct StartupRun {
  // Complete: that of the stored run whatever the arguments give, or else of a new run.
  Config config;
  RunSelectorOptions selector;  // Without `has_stored_run`.
  bool is_paused = false;
  std::string pause_reason;  // Empty unless the worker has paused by itself.
  std::vector<std::string> warnings;
};

// `options.config` is as the command gives it. Writes nothing. Throws Error.
StartupRun ReadStartupRun(const WorkerOptions& options);

// Returns how the arguments of `config`, which is complete, differ from every run of `history`, or
// an empty string. `data_digest` is that of their data, if it is known.
std::string FindHistoryError(const Config& config, const RunHistory& history,
                             std::optional<Digest> data_digest);

// Returns the error for the arguments of `check`, which is not accepted.
std::string DescribeRefusedArguments(const WorkerOptions& options, const CommandCheck& check,
                                     const RunHistory& history);

}  // namespace farpipe
