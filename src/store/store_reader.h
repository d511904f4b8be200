#pragma once

#include <filesystem>
#include <memory>
#include <optional>
#include <vector>

#include "config/run_history.h"
#include "store/checkpoint_file.h"
#include "store/commit_log.h"
#include "store/file_system.h"

namespace farpipe {

inline constexpr const char* kMetadataName = "metadata";
// A second copy of the metadata, from the last time at which it had audit findings.
inline constexpr const char* kFindingsName = "audit_findings";
inline constexpr const char* kPinDirectoryName = "pins";
// In the directory of each run.
inline constexpr const char* kCommitDirectoryName = "commits";
inline constexpr const char* kCheckpointDirectoryName = "checkpoints";

struct StoreMetadata {
  Digest run_id;
  Bytes content;  // The last Store::SaveMetadata.
  FARPIPE_FIELDS(run_id, content)
};

// Returns the content of the metadata's file.
Bytes EncodeStoreMetadata(const StoreMetadata& metadata);

// A directory with commits and checkpoints in the lineage of the run at `run_index`.
struct RunStore {
  int run_index = 0;
  std::filesystem::path directory;
  bool operator==(const RunStore&) const = default;
};

struct StoreLayout {
  RunHistory history;  // May be empty if the run is not a fork.
  // One per run. Before a migration, the stores of the earlier release precede them.
  std::vector<RunStore> stores;
  size_t legacy_store_count = 0;
};

struct CheckpointFile {
  int run_index = 0;  // Of the run that computed it.
  Step step;
  std::filesystem::path path;
};

// Reads the lineage of one run in a state directory of any release, without changing or locking it,
// so its worker may be running. A missing directory reads as empty. What it returns may not be
// durable yet. The methods that depend on the history throw like ReadRunHistory.
class StoreReader {
 public:
  // Follows the directory's current run: each call reads the history again.
  StoreReader(FileSystem& file_system, const std::filesystem::path& directory);
  // Reads the last run of `history` in a directory that is migrated, and never reads a record.
  StoreReader(FileSystem& file_system, const std::filesystem::path& directory, RunHistory history);

  // Returns a reader that keeps the present history, and reads the lineage of the run at
  // `run_index`: by default of the run that this one reads.
  StoreReader SelectRun(std::optional<int> run_index = std::nullopt) const;
  // Returns a reader that keeps the present history, and also reads the stores of an earlier
  // release that the directory has now. The directory need not have recorded that history.
  StoreReader IncludeLegacyStores() const;
  std::shared_ptr<const StoreLayout> GetLayout() const;
  int GetRunIndex() const;

  // Empty if no worker has opened the directory. Throws DamageError or IncompatibilityError.
  std::optional<StoreMetadata> ReadMetadata() const { return ReadMetadata(GetMetadataPath()); }
  std::optional<StoreMetadata> ReadMetadata(const std::string& path) const;

  // Throws UnreadableError if the metadata or a needed file of a commit log has an I/O error.
  void CheckReadable() const;

  // The checkpoints with a readable, intact header, in order of step. States are not verified.
  std::vector<CheckpointEntry> ListCheckpoints() const;
  // Returns nothing if the header is damaged or unreadable, or the file was deleted.
  std::optional<CheckpointEntry> ReadCheckpointEntry(const std::filesystem::path& path) const;
  // Finds the file by the stage, step and digest of `info`, and verifies the digest. Throws Error
  // if the file is damaged or missing; a running worker may delete it at any time.
  SharedBytes LoadCheckpoint(const StateInfo& info) const;

  // Returns up to `count` consecutive records from `first_step` (1 or more), without reading the
  // whole log. Other runs' logs supply the shared records that the run's own lacks.
  std::vector<CommitRecord> ReadCommits(Step first_step, size_t count = SIZE_MAX) const;
  // The log may have gaps before this record, at which ReadCommits ends.
  std::optional<CommitRecord> ReadLastCommit() const;
  // Returns the intact records from `first_step` to `last_step` in the logs, with gaps.
  std::vector<CommitRecord> ReadIntactCommits(Step first_step, Step last_step) const;
  // Returns the first step from `first_step` on whose record is intact, or else `end_step`.
  Step FindIntactStep(Step first_step, Step end_step) const;
  // CommitLog::Scan of the log that has most of the lineage. Visits no record of another one.
  CommitLogScan ScanCommits(Digest run_id, const std::function<void(CommitRecord)>& visit_record,
                            Step first_required_step = Step(1)) const;

  FileSystem& file_system() const { return file_system_; }

  // All paths are absolute, and may not exist.
  const std::filesystem::path& GetDirectory() const { return directory_; }
  std::filesystem::path GetMetadataPath() const { return directory_ / kMetadataName; }
  // Returns the path of an entry in the directory of the run.
  std::filesystem::path FindRunFile(const std::string& name) const;
  std::filesystem::path GetCommitDirectory() const { return FindRunFile(kCommitDirectoryName); }
  std::filesystem::path GetCheckpointPath(const StateInfo& info) const;
  // These go by the files' names, and are in order of step.
  std::vector<std::filesystem::path> ListCheckpointPaths() const;
  // Those of every run. One is abandoned unless IsInLine holds for its run and step.
  std::vector<CheckpointFile> ListAllCheckpointFiles() const;

 private:
  struct SharedLog;

  // The logs that have steps of the lineage; those of the run itself first.
  std::vector<SharedLog> ListLogs() const;
  // Returns the log that has the last commit, and that commit.
  std::optional<std::pair<SharedLog, CommitRecord>> FindLastCommit() const;

  FileSystem& file_system_;
  std::filesystem::path directory_;
  std::shared_ptr<const StoreLayout> layout_;  // Null if each call reads it.
  int run_index_ = 0;                          // In `layout_`.
};

}  // namespace farpipe
