#include "fork/run_selection.h"

#include "base/log_output.h"
#include "config/gradient_noise.h"
#include "data/dataset.h"
#include "data/mixture_record.h"
#include "fork/cluster_check.h"
#include "fork/command_check.h"
#include "fork/fork_changes.h"
#include "fork/fork_copy.h"
#include "fork/history_repair.h"
#include "fork/legacy_definition.h"
#include "fork/released_branch.h"
#include "fork/retained_commits.h"
#include "stage/initial_weights.h"
#include "stage/load_config.h"
#include "store/run_directory.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

void CheckArithmeticIsCurrent(const Config& config, const RunHistory& history,
                              const fs::path& output_directory) {
  const RunDefinition& definition = config.definition;
  if (!definition.HasRetiredInt8()) return;
  const Step last_step =
      RetainedCommits(ReadInventories(output_directory), /*requires_all_stages=*/true).last_step();
  if (last_step >= Step(definition.training.steps)) return;
  if (last_step == Step(0)) {
    throw Error("{} has training.int8_version = {} and no commit: choose an empty directory",
                output_directory.string(), definition.training.int8_version);
  }
  // Release 0.2.0 recorded only the paths of an original run's data, and it may have moved.
  throw Error("{}", DescribeRetiredInt8({output_directory}, history.back().data_digest
                                                                ? std::vector<std::string>()
                                                                : ListDataSettings(config)));
}

std::optional<DataIdentity> IdentifyCommandData(const Config& config, const RunHistory& history,
                                                const fs::path& directory) try {
  if (history.empty()) return std::nullopt;
  return IdentifyData({.data = config.data}, history, directory);
} catch (const Error&) {
  return std::nullopt;
}

// Before release 0.3.0 only the run's ID, which OpenRunInputs does not know, identified its files.
void RecordLegacyFiles(const DataIdentity& data, const fs::path& output_directory) {
  if (!ReadMixtureRecords(output_directory).empty() || !HasCommits(output_directory)) return;
  WriteTokenFileList(output_directory, data.file_list);
  for (const fs::path& directory : ListStateDirectories(GetPosixFileSystem(), output_directory)) {
    if (directory.filename() != kTrainerStateDirectoryName) {
      WriteTokenFileList(directory, data.file_list);
    }
  }
}

CommandCheck CheckCommandIsAccepted(const Config& config, const fs::path& output_directory,
                                    const RunHistory& history,
                                    const std::optional<DataIdentity>& data) {
  const std::string file_mismatch = data ? data->file_mismatch : "";
  CommandCheck check =
      CheckCommand(config, data ? std::optional(data->digest) : std::nullopt, history);
  if (!check.IsAccepted()) {
    throw Error("{}{}{}", file_mismatch, file_mismatch.empty() ? "" : ". Unless it is restored, ",
                DescribeRefusal(check, history, output_directory, {output_directory}));
  }
  return check;
}

}  // namespace

Config FollowHistory(Config config, const RunHistory& history) {
  config.definition = ParseDefinition(history.back().definition);
  config.history = history;
  return config;
}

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

Config CompleteForStoredRun(Config config, const RunHistory& history) {
  if (history.size() > 1) return FollowHistory(std::move(config), history);
  if (history.empty()) return CompleteForNewRun(std::move(config));
  const RunDefinition stored = ParseDefinition(history.front().definition);
  return CompleteConfig(std::move(config), &stored);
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

std::optional<Digest> ReadCommandData(const Config& config, const RunHistory& history,
                                      const fs::path& directory) {
  const std::optional<DataIdentity> data = IdentifyCommandData(config, history, directory);
  return data ? std::optional(data->digest) : std::nullopt;
}

RunHistory ReadOutputHistory(const fs::path& output_directory) {
  RunHistory history = ReadRunHistory(output_directory);
  std::vector<fs::path> directories = {output_directory / kTrainerStateDirectoryName};
  const fs::path workers = output_directory / kWorkersDirectoryName;
  for (const std::string& name : GetPosixFileSystem().ListDirectory(workers)) {
    directories.push_back(workers / name);
  }
  for (const fs::path& directory : directories) {
    RunHistory other = ReadRunHistory(directory);
    if (other.size() > 1 && ExtendsHistory(other, history)) history = std::move(other);
  }
  return history;
}

Config SelectRun(const Config& config, const fs::path& output_directory, bool is_dry_run) {
  if (output_directory.empty()) return CompleteForNewRun(config);
  CheckCopyIsComplete(output_directory);
  CheckDirectoryIsCompatible(output_directory);
  const auto check_command = [&](const RunHistory& history) {
    CheckCommandIsAccepted(config, output_directory, history,
                           IdentifyCommandData(config, history, output_directory));
  };
  if (!is_dry_run) RepairOutputHistories(output_directory, check_command);
  if (!is_dry_run) MigrateReleasedBranch(output_directory);
  CheckClusterCanResume(config.cluster, output_directory);
  RunHistory history = ReadOutputHistory(output_directory);
  RepairLegacyDefinition(output_directory, config.data, history);
  const std::optional<DataIdentity> data = IdentifyCommandData(config, history, output_directory);
  const CommandCheck check = CheckCommandIsAccepted(config, output_directory, history, data);
  Config stored = CompleteForStoredRun(config, history);
  CheckArithmeticIsCurrent(stored, history, output_directory);
  if (data && data->has_ignored_files && !is_dry_run) RecordLegacyFiles(*data, output_directory);
  for (const std::string& note : check.notes) LogToStderr("farpipe: note: {}", note);
  return stored;
}

void CheckRunIsCurrent(const Config& config, const fs::path& output_directory) {
  if (GetCurrentRunIndex(ReadOutputHistory(output_directory)) <= config.GetRunIndex()) return;
  throw Error("{} was forked during this start; run the same command again to continue the fork",
              output_directory.string());
}

}  // namespace farpipe
