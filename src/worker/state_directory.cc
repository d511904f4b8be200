#include "worker/state_directory.h"

#include <unistd.h>

#include <cstring>

#include "base/text_file.h"
#include "client/run_locator.h"
#include "fork/history_repair.h"
#include "store/free_space.h"
#include "store/retention_files.h"
#include "store/run_directory.h"
#include "store/run_files.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// An Inventory takes about 350 to 550 bytes per checkpoint, and must fit kMaxFrameHeaderBytes. The
// remainder is for pins and uncommitted steps.
constexpr int64_t kMaxRetainedCount = 1500;

void CheckIsWritable(const fs::path& directory) {
  fs::path ancestor = fs::absolute(directory);
  while (!fs::exists(ancestor)) ancestor = ancestor.parent_path();
  if (access((ancestor / "").c_str(), W_OK | X_OK) != 0) {
    throw Error("cannot write to {}: {}", ancestor.string(), std::strerror(errno));
  }
}

}  // namespace

// A worker replaces the reports in its state directory, which would be those of the other command.
void CheckIsNotOutputDirectory(const fs::path& directory) {
  const std::vector<fs::path> paths = ListStateDirectories(GetPosixFileSystem(), directory);
  if (fs::exists(directory / kRunName) && !paths.empty() && paths.front() != directory) {
    throw Error("--state-dir ({}) is the output directory of `train` or `launch`; choose another",
                directory.string());
  }
}

bool InspectStateDirectory(const fs::path& directory, RunIdentity& run) {
  FileSystem& file_system = GetPosixFileSystem();
  // The worker keeps the lock; see process_locks.h.
  if (fs::exists(directory)) file_system.LockDirectory(directory);
  if (!run.history.empty()) return true;
  if (const std::optional<RunRecord> stored = ReadIdentity(directory)) {
    MergeRunIdentity(
        run, {stored->definition, run.numerics_fingerprint, stored->data_digest, run.history},
        "the state directory " + directory.string());
  }
  return fs::exists(directory / kIdentityName);
}

void CheckStateDirectoryCapacity(const fs::path& directory, uint64_t required_bytes,
                                 const Config& config) {
  CheckIsWritable(directory);
  CheckFreeSpace(GetPosixFileSystem(), directory, required_bytes, config.history,
                 CreateRetentionPolicy(config.runtime, config.definition, config.history));
}

std::optional<std::string> DescribeExcessRetention(const fs::path& directory,
                                                   const Config& config) {
  const auto policy = CreateRetentionPolicy(config.runtime, config.definition, config.history);
  if (policy.GetMaxRetainedCount() <= kMaxRetainedCount) return std::nullopt;
  if (const auto previous = RetentionFiles(GetPosixFileSystem(), directory).ReadPolicy()) {
    if (policy.keep_snapshots <= previous->keep_snapshots &&
        policy.keep_last <= previous->keep_last &&
        policy.snapshot_every >= previous->snapshot_every) {
      return std::nullopt;
    }
  } else if (fs::exists(directory / kIdentityName)) {
    return std::nullopt;
  }
  return fmt::format(
      "a worker can retain at most {} checkpoints per stage, but checkpoint.keep_snapshots ({}), "
      "checkpoint.snapshot_every ({}) and checkpoint.keep_last ({}) retain up to {} in {} steps",
      kMaxRetainedCount, policy.keep_snapshots, policy.snapshot_every, policy.keep_last,
      policy.GetMaxRetainedCount(), policy.final_step);
}

void CheckParentsDirectory(const fs::path& directory) {
  const fs::path parents = GetParentDirectory(directory, 0).parent_path();
  if (!fs::exists(fs::symlink_status(parents))) return;
  // rename(2) compares the mounts before it refuses the name ".".
  if (!fs::is_directory(parents) ||
      (std::rename((directory / ".").c_str(), (parents / ".").c_str()) != 0 && errno == EXDEV)) {
    throw Error("{} must be a directory on the same mount as {}; rename or remove it",
                parents.string(), directory.string());
  }
  CheckIsWritable(parents);
}

void WriteContactFiles(const fs::path& directory, const std::string& local_address) {
  GetPosixFileSystem().LockDirectory(directory);
  WriteTextFile(directory / "pid", fmt::format("{}\n", getpid()));
  WriteTextFile(directory / kAddressFileName, local_address + "\n");
}

void PrepareStateDirectory(const fs::path& directory, const RunIdentity& run,
                           const std::string& local_address) {
  CreatePrivateStateDirectory(directory);
  WriteContactFiles(directory, local_address);
  // The history of a fork includes its identity.
  if (run.history.empty() && !ReadIdentity(directory))
    WriteIdentity(directory, {{}, run.definition, run.data_digest});
}

void RecordAdoptedRun(const fs::path& directory, const RunIdentity& run) {
  CreatePrivateStateDirectory(directory);
  GetPosixFileSystem().LockDirectory(directory);
  if (run.history.empty()) return WriteIdentity(directory, {{}, run.definition, run.data_digest});
  RepairWorkerHistory(directory, run.history);
  RecordRunHistory(GetPosixFileSystem(), directory, run.history);
}

void RecordRequestedFork(const fs::path& directory, const RunIdentity& run) {
  const fs::path pending_path = directory / kPendingForksName;
  const bool was_switching = GetPosixFileSystem().Exists(pending_path);
  try {
    RecordAdoptedRun(directory, run);
  } catch (const Error&) {
    // The file has its name before the directory is synced. If it remains, the fork is accepted.
    if (std::error_code ignored; !was_switching) fs::remove(pending_path, ignored);
    if (!HasSameRuns(ReadRunHistory(directory), run.history)) throw;
  }
}

}  // namespace farpipe
