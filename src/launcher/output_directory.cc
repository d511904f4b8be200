#include "launcher/output_directory.h"

#include <fcntl.h>

#include <thread>

#include "base/file_descriptor.h"
#include "base/log_output.h"
#include "fork/fork_copy.h"
#include "fork/run_selection.h"
#include "launcher/commit_import.h"
#include "launcher/launch_archive.h"
#include "launcher/random_secret.h"
#include "store/files.h"
#include "store/read_retry.h"
#include "store/retention_files.h"
#include "store/run_directory.h"
#include "store/store_reader.h"
#include "store/stored_record.h"
#include "trainer/output_check.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// The processes of a launch that has just been killed hold their locks for a moment longer.
std::unique_ptr<DirectoryLock> WaitForLock(const fs::path& directory) {
  if (!fs::exists(directory)) CreateDurableDirectory(GetPosixFileSystem(), directory);
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(2);
  for (;; std::this_thread::sleep_for(std::chrono::milliseconds(20))) {
    try {
      return GetPosixFileSystem().LockDirectory(directory);
    } catch (const Error&) {
      if (std::chrono::steady_clock::now() > deadline) throw;
    }
  }
}

void CheckRunId(const fs::path& worker_directory, Digest run_id) {
  try {
    const auto metadata = StoreReader(GetPosixFileSystem(), worker_directory).ReadMetadata();
    if (metadata && metadata->run_id != run_id) {
      throw Error("{} belongs to another run: its run ID is {}, not {}", worker_directory.string(),
                  metadata->run_id.ToHex(), run_id.ToHex());
    }
  } catch (const DamageError&) {
    // The worker repairs its own directory.
  }
}

void CreateSecret(const fs::path& path) {
  if (fs::exists(path) && fs::file_size(path) > 0) return;
  const std::string text = GenerateSecret() + "\n";
  const std::string operation = "write " + path.string();
  const FileDescriptor file(
      CheckSystemCall(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0600), operation));
  CheckSystemCall(write(file.get(), text.data(), text.size()), operation);
  CheckSystemCall(fsync(file.get()), operation);
}

}  // namespace

OutputDirectory::OutputDirectory(const fs::path& path, const Config& config,
                                 const RunInputs& inputs)
    : path_(fs::absolute(path)),
      run_id_(inputs.run_id),
      train_token_count_(inputs.dataset->train_token_count()),
      config_(config),
      runs_(ListRuns(config, inputs)),
      lock_(WaitForLock(path_)),
      report_(path_, config_, run_id_, train_token_count_) {
  CheckRunIsCurrent(config_, path_);
  if (IsUnstartedCopy(path_)) AssignCopyToWorker(path_, config_.cluster);
  // A migration cannot be undone, so every check precedes the first one.
  for (const fs::path& directory : ListWorkerDirectories()) {
    const auto lock = WaitForLock(directory);
    CheckRunId(directory, run_id_);
    if (!config_.history.empty()) WaitUntilReadable(directory);
  }
  // The workers go first: an earlier release refuses them once they are migrated.
  RecordRunsInWorkers();
  RecordRunHistory(GetPosixFileSystem(), path_, runs_);
  RestoreWorkers(config_, runs_, path_);
  report_.Open();
  try {
    ImportLastCommit(config_.cluster, path_, runs_);
  } catch (const Error& error) {
    LogToStderr(
        "farpipe: warning: cannot copy the last commit to the workers of cluster.workers, so they "
        "compute it again: {}",
        error.what());
  }
  report_.Start();
  report_.StartClock();
  CreateSecret(GetSecretPath());
  RecoverCommits();
}

void OutputDirectory::RecordRunsInWorkers() const {
  for (const fs::path& directory : ListWorkerDirectories()) {
    std::unique_ptr<DirectoryLock> lock;
    try {
      lock = WaitForLock(directory);
    } catch (const DirectoryInUseError&) {
      // A worker that was started by hand may outlive the run, and writes its own record.
      continue;
    }
    // A record would make a new worker's start count as a restart.
    if (config_.history.empty() && ListStateDirectories(GetPosixFileSystem(), directory).empty()) {
      continue;
    }
    RecordRunHistory(GetPosixFileSystem(), directory, runs_);
  }
}

std::vector<fs::path> OutputDirectory::ListWorkerDirectories() const {
  std::vector<fs::path> directories;
  for (const std::string& name : GetPosixFileSystem().ListDirectory(GetWorkerDirectory(""))) {
    if (fs::is_directory(GetWorkerDirectory(name))) directories.push_back(GetWorkerDirectory(name));
  }
  return directories;
}

bool OutputDirectory::IsRunFinished() const {
  if (report_.GetLastStep() < Step(config_.definition.training.steps)) return false;
  return HasRunFinished(ListWorkerDirectories(), run_id_, config_.GetRunIndex());
}

bool OutputDirectory::FollowFork(const fs::path& worker_directory) {
  const RunHistory history = ReadRunHistory(worker_directory);
  if (GetCurrentRunIndex(history) <= config_.GetRunIndex()) return false;
  RecoverCommits();
  config_ = FollowHistory(config_, history);
  const std::vector<std::string>& data_overrides = config_.history.back().data_overrides;
  if (!data_overrides.empty()) {
    // The record may come from a peer, which must not set checkpoint.archive_command.
    Config with_fork_data = config_;
    ApplyOverrides(with_fork_data, data_overrides);
    config_.data = with_fork_data.data;
    train_token_count_ = 0;  // Reading the new data would delay the workers' reports.
  }
  runs_ = history;
  report_ = RunReport(path_, config_, run_id_, train_token_count_);
  report_.Open();
  report_.Start();
  report_.StartClock();
  RecoverCommits();
  return true;
}

void OutputDirectory::PrepareWorkerDirectory(const fs::path& directory) const {
  // Without the initial weights, the configuration alone does not determine the run.
  if (!config_.history.empty() || !config_.definition.CanStartFrom(Step(0))) {
    RecordRunHistory(GetPosixFileSystem(), directory, runs_);
  }
}

void OutputDirectory::AddCommit(const CommitRecord& record, bool is_backlog) {
  if (record.step > report_.GetLastStep() + 1) RecoverCommits();
  if (record.step <= report_.GetLastStep() + 1) report_.AddCommit(record, is_backlog);
}

void OutputDirectory::RecoverCommits() {
  for (const fs::path& directory : ListWorkerDirectories()) {
    const StoreReader reader(GetPosixFileSystem(), directory, runs_);
    // The first record checks the last line.
    std::vector<CommitRecord> records =
        reader.ReadCommits(std::max(report_.GetLastStep(), Step(1)));
    if (records.empty()) records = reader.ReadCommits(report_.GetLastStep() + 1);
    for (const CommitRecord& record : records) report_.AddRecoveredCommit(record);
  }
}

}  // namespace farpipe
