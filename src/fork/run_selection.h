#pragma once

// Decides which run a command continues, given its configuration, --fork-at and its directory.
// Nothing here writes. A `config` argument is a result of ReadConfig.

#include <filesystem>
#include <optional>
#include <string>

#include "config/config.h"

namespace farpipe {

// Whether `run` has every setting of the definition that `config` gives.
bool MatchesRun(const Config& config, const RunRecord& run);

// Completes `config` for the current run of a forked `history`, whatever settings it gives.
Config FollowHistory(Config config, const RunHistory& history);

// Returns the complete configuration of `train` or `launch`: that of a new run, of the directory's
// current run, or of a new fork at `fork_step`. Config::history is the argument for SwitchToFork.
// Throws Error if the directory holds another run, or cannot be forked.
Config SelectRun(Config config, const std::filesystem::path& output_directory,
                 std::optional<Step> fork_step);

// A worker cannot start the run that its command describes, and must learn it from a peer.
struct RunWait {
  std::string reason;
  bool has_deadline = true;  // The reason is an error unless a peer has that run already.
};

struct WorkerRun {
  Config config;
  std::optional<RunWait> wait;
};

// The same for a worker. It follows every fork that is newer than its command. Only a worker of
// stage 0 creates a fork, because the fork's ID covers the data.
WorkerRun SelectWorkerRun(Config config, const std::filesystem::path& state_directory, Stage stage,
                          std::optional<Step> fork_step);

}  // namespace farpipe
