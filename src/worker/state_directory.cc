#include "worker/state_directory.h"

#include <unistd.h>

#include "base/text_file.h"
#include "client/run_locator.h"
#include "store/retention_files.h"
#include "store/run_directory.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// Each inventory and each round of a leader visits every checkpoint, so more of them delay the
// commits. See ComputeCheckpointScanInterval.
constexpr int64_t kMaxRetainedCount = 1500;

}  // namespace

// A worker replaces the reports in its state directory, which would be those of the other command.
void CheckIsNotOutputDirectory(const fs::path& directory) {
  const DirectoryKind kind = ClassifyDirectory(directory);
  if (kind == DirectoryKind::kTrainOutput || kind == DirectoryKind::kLaunchOutput) {
    throw Error("--state-dir ({}) is the output directory of `train` or `launch`; choose another",
                directory.string());
  }
}

bool InspectStateDirectory(const fs::path& directory, RunIdentity& run) {
  FileSystem& file_system = GetPosixFileSystem();
  // The worker keeps the lock; see process_locks.h.
  if (fs::exists(directory)) file_system.LockDirectory(directory);
  if (!run.history.empty()) return true;
  if (const std::optional<RunRecord> stored = ReadOriginalRun(directory);
      stored && stored->data_digest) {
    MergeRunIdentity(
        run, {stored->definition, run.numerics_fingerprint, stored->data_digest, run.history},
        "the state directory " + directory.string());
  }
  return HasStoredRun(directory);
}

bool RetainsAtMost(const RetentionPolicy& policy, const RetentionPolicy& other) {
  return policy.keep_snapshots <= other.keep_snapshots && policy.keep_last <= other.keep_last &&
         policy.snapshot_every >= other.snapshot_every;
}

std::optional<std::string> DescribeExcessRetention(const fs::path& directory,
                                                   const Config& config) {
  const auto policy = CreateRetentionPolicy(config.runtime, config.definition, config.history);
  if (policy.GetMaxRetainedCount() <= kMaxRetainedCount) return std::nullopt;
  if (const auto previous = RetentionFiles(GetPosixFileSystem(), directory).ReadPolicy()) {
    if (RetainsAtMost(policy, *previous)) return std::nullopt;
  } else if (HasStoredRun(directory)) {
    return std::nullopt;
  }
  return fmt::format(
      "a worker can retain at most {} checkpoints per stage, but checkpoint.keep_snapshots ({}), "
      "checkpoint.snapshot_every ({}) and checkpoint.keep_last ({}) retain up to {} in {} steps",
      kMaxRetainedCount, policy.keep_snapshots, policy.snapshot_every, policy.keep_last,
      policy.GetMaxRetainedCount(), policy.final_step);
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
  // The store records a forked history, and repeats that if the disk fails.
  if (run.history.empty()) RecordRunHistory(GetPosixFileSystem(), directory, run.ListRuns());
}

void RecordAdoptedRun(const fs::path& directory, const RunIdentity& run) {
  CreatePrivateStateDirectory(directory);
  GetPosixFileSystem().LockDirectory(directory);
  RecordRunHistory(GetPosixFileSystem(), directory, run.ListRuns());
}

void RecordRequestedFork(const fs::path& directory, const RunIdentity& run) {
  try {
    RecordAdoptedRun(directory, run);
  } catch (const Error&) {
    // If the record remains, the fork is accepted.
    if (!HasSameRuns(ReadRunHistory(directory), run.history)) throw;
  }
}

}  // namespace farpipe
