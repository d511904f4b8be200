#pragma once

// Decides which run a command continues, given its configuration, --fork-at and its directory.
// A `config` argument is a result of ReadConfig.

#include <filesystem>
#include <optional>
#include <string>

#include "config/config.h"
#include "fork/fork_survey.h"

namespace farpipe {

Config CompleteForNewRun(Config config);
Config CompleteForStoredRun(Config config, const RunHistory& history);

// Completes `config` for the current run of a forked `history`, whatever settings it gives.
Config FollowHistory(Config config, const RunHistory& history);

// Returns the configuration that computes the steps of an earlier run of the forked `config`.
Config CreateReplayConfig(Config config, int run_index);

// Returns the complete configuration of `train` or `launch`: that of a new run, of the directory's
// current run, or of a new fork at `fork_step`. Config::history is the argument for SwitchToFork.
// Throws Error if the directory holds another run, or cannot be forked. Unless `is_dry_run`, it
// records the arguments of a --fork-at that resumes the run.
Config SelectRun(const Config& config, const std::filesystem::path& output_directory,
                 std::optional<Step> fork_step, bool is_dry_run);

// A worker cannot start the run that its command describes, and must learn it from a peer.
struct RunWait {
  std::string reason;
  bool has_deadline = true;  // The reason is an error unless a peer has that run already.
  // Only a worker with the data can tell whether the command forks. If a peer continues the
  // directory's run, this worker does too.
  bool accepts_stored_run = false;
  // The directory is empty. The worker takes the run of a peer that is running or waits for the
  // same fork, and then makes that fork.
  bool adopts_parent_run = false;
};

struct WorkerRun {
  Config config;
  std::optional<RunWait> wait;
  bool creates_fork = false;        // It waits for the ForkSurvey that CreateWorkerFork needs.
  bool has_used_arguments = false;  // Its --fork-at options belong to a fork of the history.
};

enum class WorkerStart : uint8_t {
  kCommand,
  kSwitch,            // The worker has restarted itself, to follow a fork or a replay.
  kSwitchBeforeFork,  // The same, with AdoptedRun::is_fork_pending.
};

// The same for a worker of `home_stage`, whose directory has `history`. It follows every fork that
// is newer than its command. Only a worker that can host stage 0 creates a fork, because the fork's
// ID covers the data.
WorkerRun SelectWorkerRun(Config config, const RunHistory& history,
                          const std::filesystem::path& state_directory, int home_stage,
                          std::optional<Step> fork_step, WorkerStart start);

// Whether `history` has the fork of a command's --fork-at, and a run from then on has the settings
// of its configuration file.
bool MatchesForkCommand(const RunHistory& history, const Config& config, Step fork_step);

// Returns the commit that a fork of `history` at the survey's step starts from. Throws Error; see
// RetainedCommits.
RunCommit SelectSurveyedCommit(const ForkSurvey& survey, const RunHistory& history,
                               bool requires_all_stages);

// Returns the complete configuration of the fork that a worker's command makes at `commit`.
Config CreateWorkerFork(const Config& config, const RunHistory& history,
                        const std::filesystem::path& state_directory, const RunCommit& commit);

}  // namespace farpipe
