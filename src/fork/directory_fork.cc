#include "fork/directory_fork.h"

#include "archive/directory_owner.h"
#include "fork/archive_check.h"
#include "fork/history_repair.h"
#include "fork/legacy_definition.h"
#include "fork/released_branch.h"
#include "fork/retained_commits.h"
#include "fork/run_selection.h"
#include "fork/stored_mixtures.h"
#include "stage/run_inputs.h"
#include "store/legacy_layout.h"
#include "store/report_views.h"
#include "store/run_directory.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

RunHistory ReadForkableHistory(const ForkRequest& request) {
  const fs::path& directory = request.record_directory;
  RunHistory history = ReadOutputHistory(directory);
  // Unlike a start, a fork is not checked against the stored run ID.
  if (!RepairLegacyDefinition(directory, request.file_config.data, history)) {
    throw Error("{} is damaged: neither its settings nor those of {} yield the run's ID",
                (directory / kRunName).string(), kResolvedConfigName);
  }
  if (history.empty()) throw Error("{} records no run", directory.string());
  AddRecordedMixtures(directory, history);
  return history;
}

}  // namespace

// The directory itself may belong to root, as a container's volume does.
fs::path FindWorkerOwnedPath(const fs::path& directory) {
  for (const fs::path& state_directory : ListStateDirectories(GetPosixFileSystem(), directory)) {
    fs::path path = StoreReader(GetPosixFileSystem(), state_directory).GetMetadataPath();
    if (exists(path)) return path;
  }
  return directory;
}

DirectoryCommit SelectDirectoryCommit(const ForkRequest& request) {
  const RunHistory history = ReadForkableHistory(request);
  std::vector<CheckpointInventory> inventories = ReadInventories(request.record_directory);
  if (history.size() > 1) inventories.push_back({.history = history});  // All may lack a fork.
  const Step last_step =
      std::max(RetainedCommits(inventories, /*requires_all_stages=*/true).last_step(),
               history.back().fork_step);
  return {history, SelectForkCommit(request, StepCatalog(inventories), last_step), last_step};
}

PinInventory ReadOutputInventory(const fs::path& output_directory) {
  PinInventory inventory;
  for (const fs::path& directory : ListStateDirectories(GetPosixFileSystem(), output_directory)) {
    inventory.Merge(ReadPinInventory(GetPosixFileSystem(), directory));
  }
  return inventory;
}

void CheckForkData(const RunHistory& history, const fs::path& directory) {
  const RunRecord& fork = history.back();
  Config config;
  config.data = ReadOverrides(fork.data_overrides).data;
  if (config.data.train.empty()) {
    config.data = FindRunData(history, fork.parent_index, directory, {}).table;
  }
  if (ReadCommandData(config, {history.at(fork.parent_index)}, directory) != fork.data_digest)
    return;
  OpenRunInputs(FollowHistory(config, history), directory);
}

ForkResult ForkDirectory(const ForkRequest& request) {
  FileSystem& file_system = GetPosixFileSystem();
  const fs::path& output_directory = request.record_directory;
  file_system.LockDirectory(output_directory);  // The checks below assume a stopped run.
  CheckDirectoryIsCompatible(output_directory);
  if (!request.is_dry_run) RepairOutputHistories(output_directory);
  if (!request.is_dry_run) MigrateReleasedBranch(output_directory);
  std::vector<std::unique_ptr<DirectoryLock>> locks;
  locks.push_back(file_system.LockDirectory(output_directory));
  std::vector<fs::path> directories = ListStateDirectories(file_system, output_directory);
  std::erase(directories, output_directory);
  for (const fs::path& directory : directories)
    locks.push_back(file_system.LockDirectory(directory));

  const auto [history, commit, last_step] = SelectDirectoryCommit(request);
  if (!request.step) {
    CheckArchiveIsNotAhead(ListArchivedSteps(output_directory, history), history, last_step);
  }
  ForkResult result;
  const ForkPlan plan(request, history, commit);
  plan.AppendFork(commit, last_step, result);
  if (!result.is_repeated) CheckForkData(result.history, output_directory);
  if (!result.is_repeated) {
    const PinInventory inventory = ReadOutputInventory(output_directory);
    if (request.step) {
      RecordExpiringSteps(inventory, /*includes_uncommitted=*/true, result);
    } else {
      CheckLogHasLastStep(inventory, last_step);
    }
  }
  if (request.is_dry_run) return result;
  // A worker that was added since the copy has used the archive, and would upload this fork.
  PropagateCopyMark(directories);
  plan.WriteFileLists(output_directory);
  plan.WriteChatTemplate(output_directory, result.history);
  directories.push_back(output_directory);
  // A migration pins the steps of all but the last run, so it must not see the new fork.
  const RunHistory stored_history(result.history.begin(),
                                  result.history.begin() + std::ssize(history));
  for (const fs::path& directory : directories) {
    if (HasLegacyFiles(file_system, directory)) {
      RecordRunHistory(file_system, directory, stored_history);
    }
  }
  for (const fs::path& directory : directories) {
    try {
      // A worker reads only its own state directory.
      if (directory.filename() != kTrainerStateDirectoryName) plan.WriteFileLists(directory);
      ActivateRun(file_system, directory, result.history);
    } catch (const Error& error) {
      if (!HasSameRuns(ReadOutputHistory(output_directory), result.history)) throw;
      result.warnings.push_back(
          fmt::format("the fork is committed, and the next start records it in {} too: {}",
                      directory.string(), error.what()));
    }
  }
  return result;
}

}  // namespace farpipe
