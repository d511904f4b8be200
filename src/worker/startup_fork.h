#pragma once

// The fork that a worker makes for its --fork-at. `options` has passed LoadStartupState, except in
// ParseCommandConfig. The functions block, and write nothing.

#include <optional>
#include <string>

#include "fork/fork_survey.h"
#include "worker/worker_options.h"

namespace farpipe {

// Returns the configuration as the command gives it, whatever run the worker is in.
Config ParseCommandConfig(const WorkerOptions& options);

// Returns this worker's answer.
ForkSurvey ReadForkSurvey(const WorkerOptions& options, Step fork_step);

// Returns the fork as this worker's directory alone suggests it, if that has the step. Throws Error
// if the worker cannot make or run it.
std::optional<Config> PreviewStartupFork(const WorkerOptions& options);

struct StartupFork {
  RunHistory history;
  std::string waiting_for;  // If not empty, the survey does not suffice yet.
};

// Returns the answers of all workers that the running ones among the --join addresses reach. Their
// handshakes carry only their own.
ForkSurvey QueryRunningWorkers(const WorkerOptions& options);

// Throws Error if the fork is impossible.
StartupFork CreateStartupFork(const WorkerOptions& options, const ForkSurvey& survey);

}  // namespace farpipe
