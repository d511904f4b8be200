#include "fork/run_selection.h"

#include <algorithm>

#include "fork/fork_definition.h"
#include "fork/retained_commits.h"
#include "stage/initial_weights.h"
#include "stage/load_config.h"
#include "store/run_files.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// `farpipe fork` reaches the workers first, so their histories may be ahead of the launcher's.
RunHistory ReadNewestHistory(const fs::path& output_directory) {
  RunHistory history = ReadRunHistory(output_directory);
  const fs::path workers = output_directory / kWorkersDirectoryName;
  for (const std::string& name : GetPosixFileSystem().ListDirectory(workers)) {
    RunHistory worker_history = ReadRunHistory(workers / name);
    if (worker_history.size() > 1 && ExtendsHistory(worker_history, history)) {
      history = std::move(worker_history);
    }
  }
  return history;
}

Config CompleteForNewRun(Config config) {
  config = CompleteConfig(std::move(config), nullptr);
  const auto& initial_weights = config.definition.initial_weights;
  if (initial_weights && initial_weights->has_untied_head()) {
    fmt::print(stderr,
               "farpipe: note: data.initial_weights ties lm_head to the embedding. This run unties "
               "them, because the first and the last stage may be in different sites\n");
  }
  return config;
}

Config CompleteForStoredRun(Config config, const RunHistory& history) {
  if (history.size() > 1) return FollowHistory(std::move(config), history);
  if (history.empty()) return CompleteForNewRun(std::move(config));
  const RunDefinition stored = ParseDefinition(history.front().definition);
  return CompleteConfig(std::move(config), &stored);
}

// What a command asks for. Members that are empty match every run.
struct RunRequest {
  const Config& config;
  std::optional<Step> fork_step;
  std::optional<Digest> data_digest;

  bool MatchesAny(std::span<const RunRecord> runs) const {
    return std::ranges::any_of(runs, [this](const RunRecord& run) {
      return (!fork_step || run.fork_step == *fork_step) &&
             (!data_digest || run.data_digest == data_digest) && MatchesRun(config, run);
    });
  }
};

Config AppendFork(const RunRequest& request, RunHistory history, const RunCommit& commit) {
  history.push_back(CreateFork(history, commit, request.config, *request.data_digest));
  return FollowHistory(request.config, history);
}

std::string DescribeMismatch(Config config, const fs::path& directory, const RunRecord& run) {
  const RunDefinition stored = ParseDefinition(run.definition);
  ResolveDefinition(config, &stored);
  return fmt::format("{} belongs to another run: {}. {}", directory.string(),
                     DescribeRunMismatch(run.definition, ListDefinition(config.definition)),
                     kRunMismatchAdvice);
}

RunWait CreateForkWait(Step fork_step) {
  return {fmt::format("no worker of stage 0 has started a fork at step {} with these settings yet",
                      fork_step),
          /*has_deadline=*/false};
}

}  // namespace

bool MatchesRun(const Config& config, const RunRecord& run) {
  return HasSettings(run.definition, ListGivenSettings(config));
}

Config FollowHistory(Config config, const RunHistory& history) {
  config.definition = ParseDefinition(history.back().definition);
  config.history = history;
  return config;
}

Config SelectRun(Config config, const fs::path& output_directory, std::optional<Step> fork_step) {
  const RunHistory history =
      output_directory.empty() ? RunHistory() : ReadNewestHistory(output_directory);
  if (!fork_step && history.size() < 2) return CompleteForStoredRun(std::move(config), history);
  if (history.empty()) {
    throw Error("--fork-at needs the directory of a run, but {} has none",
                output_directory.string());
  }
  RunRequest request{config, fork_step};
  if (fork_step) request.data_digest = ComputeDataDigest(config, history, output_directory);
  // The command of the last start stays valid through the forks that `farpipe fork` made since.
  auto last_started = history.end() - 1;
  while (last_started != history.begin() && last_started->is_live) --last_started;
  if (request.MatchesAny({last_started, history.end()})) return FollowHistory(config, history);
  if (!fork_step) throw Error("{}", DescribeMismatch(config, output_directory, history.back()));
  const RetainedCommits commits(ReadInventories(output_directory), /*requires_all_stages=*/true);
  return AppendFork(request, history, commits.SelectCommit(fork_step));
}

WorkerRun SelectWorkerRun(Config config, const fs::path& state_directory, Stage stage,
                          std::optional<Step> fork_step) {
  const RunHistory history = ReadRunHistory(state_directory);
  RunRequest request{config, fork_step};
  if (history.empty()) {
    std::optional<RunWait> wait;
    const std::string& weights_path = config.data.initial_weights;
    if (!weights_path.empty() && !fs::exists(weights_path)) {
      wait = {fmt::format("data.initial_weights: {} does not exist", weights_path)};
      config.data.initial_weights.clear();
    }
    if (fork_step) wait = CreateForkWait(*fork_step);
    return {CompleteForNewRun(std::move(config)), wait};
  }
  try {
    if (fork_step && stage == Stage(0)) {
      request.data_digest = ComputeDataDigest(config, history, state_directory);
    }
  } catch (const Error&) {
    // In a fork that exists already, the worker waits for its data as at any restart.
    if (!request.MatchesAny(history)) throw;
  }
  if (request.MatchesAny(history)) return {CompleteForStoredRun(std::move(config), history)};

  WorkerRun waiting{config};
  waiting.config.definition = ParseDefinition(history.back().definition);
  if (history.size() > 1) waiting.config.history = history;
  if (!fork_step) {
    waiting.wait = {DescribeMismatch(config, state_directory, history.back())};
  } else if (stage != Stage(0)) {
    waiting.wait = CreateForkWait(*fork_step);
  } else {
    const RetainedCommits commits(ReadInventories(state_directory), /*requires_all_stages=*/false);
    const RunCommit* commit = nullptr;
    try {
      commit = &commits.SelectCommit(fork_step);
    } catch (const Error& error) {
      waiting.wait = {error.what()};
    }
    if (commit != nullptr) return {AppendFork(request, history, *commit)};
  }
  return waiting;
}

}  // namespace farpipe
