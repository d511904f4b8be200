#include "fork/run_selection.h"

#include <algorithm>

#include "base/log_output.h"
#include "config/gradient_noise.h"
#include "data/mixture_record.h"
#include "fork/directory_check.h"
#include "fork/fork_arguments.h"
#include "fork/fork_definition.h"
#include "fork/history_repair.h"
#include "fork/int8_upgrade.h"
#include "fork/legacy_definition.h"
#include "fork/retained_commits.h"
#include "fork/stored_mixtures.h"
#include "stage/initial_weights.h"
#include "stage/load_config.h"
#include "store/run_files.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// Workers that were killed together may differ by a few commits, which `launch` copies to them.
constexpr int kMaxImportedStepCount = 8;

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

}  // namespace

Config CompleteForNewRun(Config config) {
  config = CompleteConfig(std::move(config), nullptr);
  if (config.definition.HasRetiredInt8()) {
    throw Error("training.int8_version must be {} for a new run, got {}", kInt8Version,
                config.definition.training.int8_version);
  }
  CheckGradientNoise(config.definition, /*parent=*/nullptr);
  const auto& initial_weights = config.definition.initial_weights;
  if (initial_weights && initial_weights->has_untied_head()) {
    LogToStderr(
        "farpipe: note: data.initial_weights ties lm_head to the embedding. This run unties "
        "them, because the first and the last stage may be in different sites");
  }
  return config;
}

namespace {

// The cluster may have a run of an earlier release, with inputs that a new run refuses. A waiting
// worker only needs some valid definition that has the given settings.
WorkerRun CompleteForNewWorker(Config config, const std::optional<RunWait>& wait) {
  std::string refusal;
  try {
    return {CompleteForNewRun(config), wait};
  } catch (const Error& error) {
    refusal = error.what();
  }
  if (!config.given_settings.contains("training.end_of_document_token")) {
    config.definition.training.end_of_document_token = 0;
  }
  try {
    ResolveDefinition(config, nullptr);
  } catch (const Error&) {
    throw Error("{}", refusal);
  }
  return {std::move(config), wait.value_or(RunWait{refusal})};
}

}  // namespace

Config CompleteForStoredRun(Config config, const RunHistory& history) {
  if (history.size() > 1) return FollowHistory(std::move(config), history);
  if (history.empty()) return CompleteForNewRun(std::move(config));
  const RunDefinition stored = ParseDefinition(history.front().definition);
  return CompleteConfig(std::move(config), &stored);
}

namespace {

bool NamesData(const Config& config) {
  return std::ranges::any_of(config.overridden_settings, IsDataSetting);
}

// What a command asks for. Members that are empty match every run.
struct RunRequest {
  const Config& config;
  std::filesystem::path directory;
  std::optional<Step> fork_step;
  std::optional<Digest> data_digest;
  std::string data_error;    // Set if ReadData has failed.
  bool selects_data = true;  // False for a worker whose home stage is after stage 0.

  // Returns whether the command's data can be opened. An existing fork may have other paths, and
  // creating one reports the error.
  bool ReadData(const RunHistory& history) try {
    data_digest = IdentifyData(config, history, directory).digest;
    // A fork would keep the current data too, so dropping the --set requests none.
    const auto drops_data = [&](const RunRecord& run) {
      return fork_step && DropsDataArguments(run, config, *fork_step);
    };
    if (std::ranges::none_of(history, drops_data)) return true;
    Config file_config = config;
    file_config.data = config.file_data;
    const Digest file_digest = IdentifyData(file_config, history, directory).digest;
    const auto has_data = [&](const RunRecord& run) { return HasData(run, file_digest); };
    if (std::ranges::any_of(history, has_data)) data_digest = history.back().data_digest;
    return true;
  } catch (const Error& error) {
    data_error = error.what();
    return false;
  }

  // The configuration file and the data may have been changed for a fork after that of --fork-at.
  bool MatchesAny(std::span<const RunRecord> runs) const {
    std::vector<std::string> settings =
        fork_step ? ListFileSettings(config) : ListGivenSettings(config);
    if (data_digest) settings.push_back(FormatDataLine(*data_digest));
    const auto first = std::ranges::find_if(runs, [&](const RunRecord& run) {
      return !fork_step || MatchesForkArguments(run, config, *fork_step);
    });
    return std::any_of(first, runs.end(), [&](const RunRecord& run) {
      return AcceptsSettings(run, settings) &&
             (fork_step || HasSettings(run.definition, ListOverriddenSettings(config)));
    });
  }
};

// The command of the last start stays valid through the forks that `farpipe fork` made since.
std::span<const RunRecord> ListRunsSinceLastStart(const RunHistory& history) {
  auto first = history.end() - 1;
  while (first != history.begin() && first->is_live) --first;
  return {first, history.end()};
}

// Whether the directory or a fork has a record of exactly the command's arguments.
bool HasRecordedArguments(const RunRequest& request, const RunHistory& history) {
  const std::string arguments = FormatForkArguments(request.config, request.fork_step.value());
  return std::ranges::count(ReadForkArguments(request.directory), arguments) > 0 ||
         std::ranges::any_of(history, [&](const RunRecord& run) {
           return std::ranges::count(run.superseded_settings, arguments) > 0;
         });
}

// The same, except for the data's paths.
bool HasRecordedSettings(const RunRequest& request, const RunHistory& history) {
  if (!request.fork_step) return false;
  const std::string arguments =
      RemoveDataArguments(FormatForkArguments(request.config, *request.fork_step));
  const auto has_arguments = [&](const std::vector<std::string>& lines) {
    return std::ranges::count(lines, arguments, RemoveDataArguments) > 0;
  };
  return has_arguments(ReadForkArguments(request.directory)) ||
         std::ranges::any_of(history, has_arguments, &RunRecord::superseded_settings);
}

// Whether the command differs from a recorded one only by other paths to the same data.
bool HasMovedData(const RunRequest& request, const RunHistory& history) {
  if (!request.selects_data || !HasRecordedSettings(request, history)) return false;
  Digest data_digest;
  try {
    // ReadData would give a command that has dropped a data option the current run's data.
    data_digest = IdentifyData(request.config, history, request.directory).digest;
  } catch (const Error&) {
    return false;  // Creating the fork reports it.
  }
  // The file may still name data that an earlier fork has replaced.
  const bool has_earlier_data =
      !request.config.overridden_settings.contains("data.train") &&
      std::ranges::any_of(history, [&](const RunRecord& run) { return HasData(run, data_digest); });
  return std::ranges::any_of(history, [&](const RunRecord& run) {
    const bool inherits_data =
        run.data_digest && HasData(history.at(run.parent_index), *run.data_digest);
    return MatchesForkArguments(run, request.config, request.fork_step.value()) &&
           (HasData(run, data_digest) || (has_earlier_data && inherits_data));
  });
}

// Returns an error if new arguments describe only forks of `farpipe fork` that a later one has
// abandoned or changed. Resuming would ignore them, and they may be leftovers that must not roll
// back.
std::optional<std::string> DescribeReplacedLiveFork(const RunRequest& request,
                                                    const RunHistory& history) {
  if (!request.fork_step || HasRecordedArguments(request, history)) return std::nullopt;
  const bool has_current_values =
      HasSettings(history.back().definition, ListOverriddenSettings(request.config)) &&
      (!NamesData(request.config) || !request.data_digest ||
       AcceptsSettings(history.back(), {FormatDataLine(*request.data_digest)}));
  for (size_t index = history.size() - ListRunsSinceLastStart(history).size();
       index < history.size(); ++index) {
    const RunRecord& run = history[index];
    if (!MatchesForkArguments(run, request.config, *request.fork_step)) continue;
    if (!run.is_live ||
        (has_current_values && (index + 1 == history.size() ||
                                IsInLine(history, static_cast<int>(index), run.fork_step + 1)))) {
      return std::nullopt;
    }
  }
  return fmt::format(
      "`{}` describes a fork of `farpipe fork` that a later one has replaced. Remove these options "
      "to resume the current run. To fork at step {} again, add --revert TABLE.KEY for a setting "
      "that the later fork changed (--revert data for the data)",
      FormatForkArguments(request.config, *request.fork_step), *request.fork_step);
}

// Whether --set names data that none of `runs` has. Paths are local to a machine, so the content
// decides. But a fork frees the earlier paths for any other use, so those of `runs` and of the
// directory's last start never count. Nor does data that cannot be opened.
bool RequestsOtherData(RunRequest request, const RunHistory& history,
                       std::span<const RunRecord> runs) {
  if (!request.selects_data || !NamesData(request.config)) {
    return false;
  }
  const std::vector<std::string> lines = ListDataSettings(request.config);
  const std::optional<DataConfig> recorded = ReadRecordedData(request.directory);
  if ((recorded && ListDataSettings({.data = *recorded}) == lines) ||
      std::ranges::count(runs, lines, &RunRecord::data_overrides) > 0) {
    return false;
  }
  if (!request.data_digest) request.ReadData(history);
  if (!request.data_digest) return false;
  const std::string data_line = FormatDataLine(*request.data_digest);
  return std::ranges::none_of(
      runs, [&](const RunRecord& run) { return AcceptsSettings(run, {data_line}); });
}

// MatchesForkArguments for the run at `run_index`, including the data, which may be a later run's.
bool MatchesStoredFork(const RunRequest& request, const RunHistory& history, size_t run_index) {
  return request.fork_step &&
         MatchesForkArguments(history[run_index], request.config, *request.fork_step) &&
         !RequestsOtherData(request, history, std::span(history).subspan(run_index));
}

// Whether the command's --fork-at has made or resumed a fork before. Without a record, it is
// enough that it could have. `is_worker`: another machine's command may have made the fork.
bool HasUsedForkArguments(const RunRequest& request, const RunHistory& history, bool is_worker) {
  if (!request.fork_step) return false;
  if (HasRecordedArguments(request, history) || HasMovedData(request, history)) return true;
  if (!ReadForkArguments(request.directory).empty()) return false;
  for (size_t index = 0; index < history.size(); ++index) {
    if (!history[index].is_live && (is_worker || !HasForkArguments(history[index])) &&
        MatchesStoredFork(request, history, index)) {
      return true;
    }
  }
  return false;
}

// Whether a fork that a worker has just adopted is the one that its --fork-at requests. Its data
// may be a faulty copy of that fork's, so other data disproves this only if no start has made such
// a fork, and the directory has itself used the data that the command now replaces.
bool HasAdoptedRequestedFork(const RunRequest& request, const RunHistory& history) {
  const auto matches_arguments = [&](const RunRecord& run) {
    return request.fork_step && MatchesForkArguments(run, request.config, *request.fork_step);
  };
  if (std::ranges::none_of(history, matches_arguments)) return false;
  return std::ranges::any_of(
             history,
             [&](const RunRecord& run) { return !run.is_live && matches_arguments(run); }) ||
         std::ranges::none_of(ReadMixtureRecords(request.directory),
                              [&](const auto& record) {
                                const auto& [digest, mixture] = record;
                                return HasData(history.back(), digest);
                              }) ||
         MatchesStoredFork(request, history, history.size() - 1);
}

// Whether new arguments, which match a stored fork by their settings, may name other data.
bool MayRequestOtherData(RunRequest request, const RunHistory& history) {
  if (!request.fork_step || request.data_digest || HasRecordedArguments(request, history)) {
    return false;
  }
  if (!NamesData(request.config) && ReadForkArguments(request.directory).empty()) return false;
  return !request.ReadData(history) || !request.MatchesAny(ListRunsSinceLastStart(history));
}

// Whether a worker's command has returned to earlier arguments, whose --set is no longer in effect.
bool RepeatsReplacedArguments(const RunRequest& request, const RunHistory& history) {
  const std::string arguments = FormatForkArguments(request.config, request.fork_step.value());
  const std::vector<std::string> recorded = ReadForkArguments(request.directory);
  if (recorded.empty() || recorded.back() == arguments) return false;
  const std::span<const RunRecord> runs = ListRunsSinceLastStart(history);
  const auto has_settings = [&](const RunRecord& run) {
    return HasSettings(run.definition, ListOverriddenSettings(request.config));
  };
  const bool has_last_settings =
      RemoveDataArguments(recorded.back()) == RemoveDataArguments(arguments);
  return (!has_last_settings && std::ranges::none_of(runs, has_settings)) ||
         RequestsOtherData(request, history, runs);
}

std::string DescribeUsedArguments(const RunRequest& request, const RunRecord& current) {
  Config config = request.config;
  const RunDefinition stored = ParseDefinition(current.definition);
  ResolveDefinition(config, &stored);
  return fmt::format(
      "{} belongs to another run: {}. It has used `{}` before, and the same options never fork "
      "twice. To fork again, pass each change with --set, or add --revert TABLE.KEY to return to "
      "an earlier value (--revert data for earlier data)",
      request.directory.string(),
      DescribeRunMismatch(current.definition, ListDefinition(config.definition)),
      FormatForkArguments(request.config, request.fork_step.value()));
}

Config ResumeRun(const Config& config, const RunHistory& history,
                 const fs::path& output_directory) {
  Config stored = CompleteForStoredRun(config, history);
  // A command that describes another run fails when it opens the directory.
  const bool is_stored_run = history.size() > 1 || RunRequest{config}.MatchesAny(history);
  if (!stored.definition.HasRetiredInt8() || !is_stored_run) return stored;
  const std::optional<RunHistory> upgraded = UpgradeInt8Run(config, history, output_directory);
  return upgraded ? FollowHistory(config, *upgraded) : stored;
}

// `first_run_index` is that of ForkCommand.
Config AppendFork(const RunRequest& request, RunHistory history, const RunCommit& commit,
                  int first_run_index) {
  const int parent_index = FindComputingRun(history, commit.run_index, commit.record.step);
  AddRecordedMixtures(request.directory, history);
  ForkChanges changes = SelectForkChanges(
      {request.config, parent_index, first_run_index, request.directory}, history);
  SetCurrentInt8Version(changes.config);
  if (!HasData(history[parent_index], changes.data.digest)) {
    AddMixtureFromData(request.directory, request.config.file_data, parent_index, history);
  }
  changes.superseded_settings.push_back(FormatForkArguments(request.config, commit.record.step));
  history.push_back(CreateFork(history, commit, changes));
  return FollowHistory(request.config, history);
}

std::string DescribeMismatch(Config config, const fs::path& directory, const RunRecord& run) {
  const RunDefinition stored = ParseDefinition(run.definition);
  ResolveDefinition(config, &stored);
  return fmt::format("{} belongs to another run: {}. {}", directory.string(),
                     DescribeRunMismatch(run.definition, ListDefinition(config.definition)),
                     kRunMismatchAdvice);
}

// OpenRunInputs replaces a command's data with RunRecord::data_overrides, because the command may
// date from before that fork. Throws Error if the command's data is that of no such command.
void CheckCommandData(RunRequest request, const RunHistory& history) {
  const RunRecord& current = history.back();
  if (current.data_overrides.empty()) return;
  if (!request.fork_step) request.ReadData(history);
  if (const std::optional<Digest>& digest = request.data_digest) {
    if (std::ranges::any_of(history, [&](const RunRecord& run) {
          return HasData(run, *digest) ||
                 std::ranges::count(run.superseded_settings, FormatDataLine(*digest)) > 0;
        })) {
      return;
    }
    throw Error("{} belongs to another run: {}. {}", request.directory.string(),
                DescribeRunMismatch({}, {}), kRunMismatchAdvice);
  }
  if (!request.fork_step || current.is_live) return;
  // The command repeats the one that made the fork, unless --set names other data.
  for (const std::string& line : ListDataSettings(request.config)) {
    if (request.config.overridden_settings.contains(line.substr(0, line.find(' '))) &&
        std::ranges::count(current.data_overrides, line) == 0) {
      IdentifyData(request.config, history, request.directory);  // Throws the error of ReadData.
    }
  }
}

// The same for a worker, which returns the error's text. Only a command whose paths have changed
// since its last start asks for other data: a fork frees the earlier paths for any other use.
std::optional<std::string> DescribeWorkerDataMismatch(const RunRequest& request,
                                                      const RunHistory& history) try {
  const std::optional<DataConfig> recorded = ReadRecordedData(request.directory);
  if (recorded && ListDataSettings({.data = *recorded}) != ListDataSettings(request.config)) {
    CheckCommandData(request, history);
  }
  return std::nullopt;
} catch (const Error& error) {
  return error.what();
}

std::set<Digest> ListClusterStates(const ClusterConfig& cluster,
                                   const fs::path& workers_directory) {
  std::set<Digest> digests;
  for (const WorkerConfig& worker : cluster.workers) {
    const StoreReader reader(GetPosixFileSystem(), workers_directory / worker.name);
    for (const StateInfo& state : ReadInventory(reader).states) digests.insert(state.digest);
  }
  return digests;
}

// `launch` starts only the workers of [cluster], and each reads only its own directory.
void CheckClusterHoldsCommit(const ClusterConfig& cluster, const fs::path& output_directory,
                             const CommitRecord& record) {
  const fs::path workers_directory = output_directory / kWorkersDirectoryName;
  if (!fs::exists(workers_directory)) return;
  const std::set<Digest> digests = ListClusterStates(cluster, workers_directory);
  for (size_t stage = 0; stage < record.state_digests.size(); ++stage) {
    if (cluster.workers.empty() || digests.contains(record.state_digests[stage])) continue;
    throw Error(
        "no worker of cluster.workers holds stage {} of step {}; keep the workers' names, or "
        "rename their directories in {} too",
        stage, record.step, workers_directory.string());
  }
}

// Returns the minimum over the stages of the newest committed step that the workers of `cluster`
// hold. A step that a rollback has abandoned does not count.
Step FindClusterStep(const ClusterConfig& cluster, const fs::path& output_directory,
                     size_t stage_count) {
  std::vector<CheckpointInventory> inventories = ReadInventories(output_directory);
  AlignInventories(inventories);
  const std::set<Digest> digests =
      ListClusterStates(cluster, output_directory / kWorkersDirectoryName);
  std::vector<Step> stage_steps(stage_count);
  for (const CheckpointInventory& inventory : inventories) {
    for (const CommitRecord& record : inventory.commits) {
      for (size_t stage = 0; stage < std::min(stage_count, record.state_digests.size()); ++stage) {
        if (digests.contains(record.state_digests[stage]))
          stage_steps[stage] = std::max(stage_steps[stage], record.step);
      }
    }
  }
  return std::ranges::min(stage_steps);
}

void CheckClusterIsCurrent(const ClusterConfig& cluster, const fs::path& output_directory,
                           const CommitRecord& record) {
  const Step cluster_step = FindClusterStep(cluster, output_directory, record.state_digests.size());
  if (cluster_step >= record.step) return;
  const std::string description = fmt::format(
      "the run has committed step {}, but the workers of cluster.workers hold no step after {} of "
      "some stage",
      record.step, cluster_step);
  if (record.step - cluster_step > kMaxImportedStepCount) {
    throw Error("{}; add the other workers of {} until these have caught up", description,
                (output_directory / kWorkersDirectoryName).string());
  }
  LogToStderr("farpipe: note: {}; they get step {} from the other directories", description,
              record.step);
}

// Renamed or stale workers would silently compute committed steps again.
void CheckClusterCanResume(const ClusterConfig& cluster, const fs::path& output_directory) {
  const fs::path workers_directory = output_directory / kWorkersDirectoryName;
  const auto has_directory = [&](const WorkerConfig& worker) {
    return fs::exists(workers_directory / worker.name);
  };
  if (!fs::exists(workers_directory) || cluster.workers.empty()) return;
  const bool has_new_worker = !std::ranges::all_of(cluster.workers, has_directory);
  const size_t directory_count = GetPosixFileSystem().ListDirectory(workers_directory).size();
  if (!has_new_worker && directory_count == cluster.workers.size()) return;
  CommitRecord record;
  try {
    record = RetainedCommits(ReadInventories(output_directory), /*requires_all_stages=*/true)
                 .SelectCommit(std::nullopt)
                 .record;
  } catch (const Error&) {
    return;  // The earlier workers could not resume either.
  }
  if (!has_new_worker) return CheckClusterIsCurrent(cluster, output_directory, record);
  CheckClusterHoldsCommit(cluster, output_directory, record);
}

RunWait CreateForkWait(Step fork_step) {
  return {fmt::format("no worker of stage 0 has started a fork at step {} with these settings yet",
                      fork_step),
          /*has_deadline=*/false};
}

}  // namespace

Config FollowHistory(Config config, const RunHistory& history) {
  config.definition = ParseDefinition(history.back().definition);
  config.history = history;
  return config;
}

Config CreateReplayConfig(Config config, int run_index) {
  config.history.resize(run_index + 1);
  const RunDefinition stored = ParseDefinition(config.history.back().definition);
  config.given_settings.clear();
  config = CompleteConfig(std::move(config), &stored);
  const auto initial_weights = config.definition.initial_weights;
  const bool has_same_weights =
      config.definition.origin.initial_weights_digest == stored.origin.initial_weights_digest;
  config.definition = stored;
  if (has_same_weights) config.definition.initial_weights = initial_weights;
  return config;
}

Config SelectRun(const Config& config, const fs::path& output_directory,
                 std::optional<Step> fork_step, bool is_dry_run) {
  if (!output_directory.empty()) {
    CheckDirectoryIsCompatible(output_directory);
    if (!is_dry_run) RepairOutputHistories(output_directory);
    if (!fork_step) CheckClusterCanResume(config.cluster, output_directory);
  }
  RunHistory history =
      output_directory.empty() ? RunHistory() : ReadNewestHistory(output_directory);
  // Unlike a fork, a resumed run is checked against the stored run ID.
  if (!RepairLegacyDefinition(output_directory, config.file_data, history) && fork_step) {
    throw Error("{} is damaged: neither its settings nor those of {} yield the run's ID",
                (output_directory / kRunName).string(), kResolvedConfigName);
  }
  if (!fork_step && history.size() < 2) return ResumeRun(config, history, output_directory);
  if (history.empty()) {
    throw Error("--fork-at needs the directory of a run, but {} has none",
                output_directory.string());
  }
  RunRequest request{config, output_directory, fork_step};
  if (fork_step) request.ReadData(history);
  const std::span<const RunRecord> recent_runs = ListRunsSinceLastStart(history);
  if (request.MatchesAny(recent_runs)) {
    CheckCommandData(request, history);
    if (const auto error = DescribeReplacedLiveFork(request, history);
        error && !HasMovedData(request, history)) {
      throw Error("{}", *error);
    }
    if (fork_step) CheckClusterCanResume(config.cluster, output_directory);
    if (fork_step && !is_dry_run) {
      const std::string arguments = FormatForkArguments(config, *fork_step);
      if (std::ranges::count(recent_runs.front().superseded_settings, arguments) == 0) {
        RecordForkArguments(output_directory, arguments);
      }
    }
    return ResumeRun(config, history, output_directory);
  }
  if (!fork_step) throw Error("{}", DescribeMismatch(config, output_directory, history.back()));
  if (HasUsedForkArguments(request, history, /*is_worker=*/false)) {
    throw Error("{}", DescribeUsedArguments(request, history.back()));
  }
  const RetainedCommits commits(ReadInventories(output_directory), /*requires_all_stages=*/true);
  const RunCommit& commit = commits.SelectCommit(fork_step);
  CheckClusterHoldsCommit(config.cluster, output_directory, commit.record);
  return AppendFork(request, history, commit,
                    static_cast<int>(history.size() - recent_runs.size()));
}

WorkerRun SelectWorkerRun(Config config, const RunHistory& history, const fs::path& state_directory,
                          int home_stage, std::optional<Step> fork_step, WorkerStart start) {
  const bool is_switching = start != WorkerStart::kCommand;
  RunRequest request{config, state_directory, fork_step};
  request.selects_data = home_stage <= 0;
  if (history.empty()) {
    std::optional<RunWait> wait;
    const std::string& weights_path = config.data.initial_weights;
    if (std::error_code error; !weights_path.empty() && !fs::exists(weights_path, error)) {
      wait = {fmt::format("data.initial_weights: {}{}", weights_path,
                          error ? ": " + error.message() : " does not exist")};
      config.data.initial_weights.clear();
    }
    if (fork_step) {
      wait = CreateForkWait(*fork_step);
      wait->adopts_parent_run = home_stage <= 0;
    }
    return CompleteForNewWorker(std::move(config), wait);
  }
  const bool is_used = HasUsedForkArguments(request, history, /*is_worker=*/true) ||
                       (start == WorkerStart::kSwitch && HasAdoptedRequestedFork(request, history));
  const bool has_data = fork_step && !is_used && home_stage <= 0 && request.ReadData(history);
  const bool is_replaced = is_used && !is_switching && RepeatsReplacedArguments(request, history);
  if (!is_replaced && request.MatchesAny(fork_step && !is_used ? ListRunsSinceLastStart(history)
                                                               : std::span(history))) {
    WorkerRun run{.config = CompleteForStoredRun(config, history), .has_used_arguments = is_used};
    std::optional<std::string> reason;
    if (home_stage <= 0 && !is_switching) reason = DescribeWorkerDataMismatch(request, history);
    if (!reason && !is_used && !is_switching) reason = DescribeReplacedLiveFork(request, history);
    if (!reason && run.config.definition.HasRetiredInt8()) {
      reason = DescribeWorkerInt8Upgrade(history, state_directory);
    }
    if (reason) {
      run.wait = {*reason};
    } else if (home_stage != 0 && !is_switching && MayRequestOtherData(request, history)) {
      run.wait = CreateForkWait(fork_step.value());
      run.wait->accepts_stored_run = true;
    }
    return run;
  }

  WorkerRun waiting{.config = config, .has_used_arguments = is_used};
  waiting.config.definition = ParseDefinition(history.back().definition);
  if (history.size() > 1) waiting.config.history = history;
  if (!fork_step) {
    waiting.wait = {DescribeMismatch(config, state_directory, history.back())};
  } else if (is_used) {
    waiting.wait = {DescribeUsedArguments(request, history.back())};
  } else if (home_stage != 0 && !has_data) {
    waiting.wait = CreateForkWait(*fork_step);
    waiting.wait->accepts_stored_run = HasRecordedSettings(request, history);
    if (!request.data_error.empty())
      waiting.wait->reason += ", and this one cannot: " + request.data_error;
  } else {
    waiting.wait = {fmt::format("a fork at step {} needs the commits of every stage", *fork_step),
                    /*has_deadline=*/false};
    waiting.creates_fork = true;
  }
  return waiting;
}

bool MatchesForkCommand(const RunHistory& history, const Config& config, Step fork_step) {
  return RunRequest{config, {}, fork_step}.MatchesAny(history);
}

RunCommit SelectSurveyedCommit(const ForkSurvey& survey, const RunHistory& history,
                               bool requires_all_stages) {
  CheckpointInventory inventory = survey.inventory;
  inventory.run_index = GetCurrentRunIndex(history);
  if (history.size() > 1) inventory.history = history;
  return RetainedCommits({inventory}, requires_all_stages).SelectCommit(survey.fork_step);
}

Config CreateWorkerFork(const Config& config, const RunHistory& history,
                        const fs::path& state_directory, const RunCommit& commit) {
  return AppendFork({config, state_directory}, history, commit, /*first_run_index=*/0);
}

}  // namespace farpipe
