#pragma once

#include <chrono>
#include <filesystem>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/digest.h"
#include "stage/state_info.h"
#include "store/checkpoint_writer.h"
#include "store/commit_archive.h"
#include "store/commit_log.h"
#include "store/file_system.h"
#include "store/retention_files.h"
#include "store/store_reader.h"
#include "store/stored_record.h"

namespace farpipe {

// How long a start repeats failed reads before it continues without the files.
inline constexpr std::chrono::seconds kOpenRetryTimeout{10};

struct StoreContents {
  std::vector<CheckpointHeader> checkpoints;  // Their states are not verified yet.
  std::vector<CommitRecord> recent_commits;   // The end of the commit log, in order.
  std::vector<Digest> earlier_state_digests;  // Of the commits before them, by step and stage.
  CommitArchive earlier_commits;              // Their other fields.
  std::vector<Step> missing_steps;  // The gaps in the log. Their state digests above are zero.
  std::vector<std::filesystem::path> unreadable_paths;  // Checkpoints with an I/O error.
  std::string write_error;                              // Set if the changes of Open failed.
  Bytes metadata;                                       // The last SaveMetadata, or empty.
  // The directory had commits when it lost both copies, and SaveMetadata has not been called since.
  bool is_metadata_lost = false;
  std::vector<std::string> damage_reports;  // One per file that failed verification.
};

// One state directory: immutable checkpoints, the commit logs and a small metadata file. A method
// that returns has made its change durable. On failure it throws Error and leaves earlier
// checkpoints and commits intact. Not thread-safe.
class Store {
 public:
  // The lineage that a method refers to. Empty is that of the current run.
  using RunIndex = std::optional<int>;

  // Touches no file. `history` may be empty if the run is not a fork. Open begins with
  // RecordRunHistory, and gives a fork's log the commits that it inherits.
  Store(FileSystem& file_system, const std::filesystem::path& directory, Digest run_id,
        RunHistory history = {});

  // Creates the directory if necessary, removes temporary files, verifies the checkpoints' headers
  // and the log's hash chain, and moves damaged files to lost/. It reads no state, so its duration
  // does not depend on the model. Everything returned is durable, even if the process that wrote it
  // died before its fsync. With the disk unchanged, it throws IncompatibilityError if the directory
  // belongs to another run or a newer format, and DirectoryInUseError if another process has opened
  // it. May be called again, for example after a disk failure.
  // The log continues after a gap only if the gap precedes `first_required_step`; see CommitLog.
  // If the changes fail, as on a full or read-only disk, each write repeats them first. That
  // includes a migration and the record of a fork: until then, the reads use the files as they are.
  StoreContents Open(size_t max_recent_commits, Step first_required_step = Step(1));
  // Returns the `checkpoints` at `paths` that are readable now, and the `unreadable_paths`.
  StoreContents RereadCheckpoints(const std::vector<std::filesystem::path>& paths) const;
  // Reads every state of `contents`, and drops the checkpoints that fail as Open does.
  void VerifyCheckpoints(StoreContents& contents);

  // Goes by the files' names, so it includes unreadable checkpoints.
  std::set<Step> ListCheckpointSteps() const;

  // Saving the same state again only replaces its epoch.
  void SaveCheckpoint(const CheckpointEntry& entry, const SharedBytes& state_bytes,
                      RunIndex run_index = {});
  // Throws Error if the file is missing or does not have `info.digest`.
  SharedBytes LoadCheckpoint(const StateInfo& info);
  // The same in blocks, between which other calls may come. See CheckpointWriter and
  // CheckpointReader.
  bool AppendCheckpointBlock(CheckpointWriter& writer, std::span<const SharedBytes> parts,
                             RunIndex run_index = {});
  void DiscardPartialCheckpoint(const CheckpointWriter& writer, RunIndex run_index = {});
  void ReadCheckpointBlock(CheckpointReader& reader, uint64_t offset, std::span<uint8_t> output,
                           RunIndex run_index = {});
  bool HasCheckpointFile(const StateInfo& info, RunIndex run_index = {}) const {
    return file_system_.Exists(GetCheckpointPath(info, run_index));
  }
  // Throws Error until the directory has recorded the run.
  void DeleteCheckpoint(const StateInfo& info, RunIndex run_index = {});
  // Moves a checkpoint that failed verification to lost/.
  void QuarantineCheckpoint(const StateInfo& info, RunIndex run_index = {});

  // `records` are consecutive. After a failure the same records may be retried. See CommitLog.
  void AppendCommits(const std::vector<CommitRecord>& records, bool is_atomic = false);
  void RestoreCommits(const std::vector<CommitRecord>& records);
  // Adds the ascending `records`, which may have gaps, to the log of an earlier run.
  void AddRunCommits(int run_index, const std::vector<CommitRecord>& records);
  // Returns up to `count` records from `first_step`, without reading the whole log.
  std::vector<CommitRecord> ReadCommits(Step first_step, size_t count);

  // Open falls back to the last `metadata` that was saved with `has_findings`.
  void SaveMetadata(ByteSpan metadata, bool has_findings = false);
  // `on_progress` is called after each checkpoint header that Open reads. It may be empty.
  void SetProgressHandler(std::function<void()> on_progress) {
    on_progress_ = std::move(on_progress);
  }
  // Includes the pins that the changes of Open have yet to write.
  PinSet ReadPins() const;
  const CommitLog& commit_log() const { return commit_log_; }
  // Valid until the next call that is not const.
  const StoreReader& reader() const { return unprepared_reader_ ? *unprepared_reader_ : reader_; }
  RetentionFiles GetRetentionFiles() const { return RetentionFiles(reader()); }

 private:
  std::filesystem::path GetCheckpointPath(const StateInfo& info, RunIndex run_index) const {
    return reader().SelectRun(run_index).GetCheckpointPath(info);
  }
  // Migrates the directory, records the history, and gives the run's directory what it inherits.
  void PrepareRunDirectory();
  void CheckRunIsLast() const;
  void CreateRunDirectories(int run_index);
  void InheritCommits();
  void ImportCommitBackup();
  void LinkRepeatedOrigins();
  // Fills `contents.checkpoints` and the damage reports. Returns the paths of damaged files.
  std::vector<std::filesystem::path> ReadCheckpointHeaders(
      const std::vector<std::filesystem::path>& paths, StoreContents& contents) const;
  // Fills `contents.metadata` and the damage reports. Returns whether the file is intact.
  bool VerifyMetadata(StoreContents& contents) const;
  void RemoveTemporaryFiles();
  void MoveToLostDirectory(const std::filesystem::path& path);
  void CheckIsOpen() const;
  void PrepareWrite();
  void RunPendingRepair();
  // Creates a subdirectory again that was removed while in use.
  void RestoreDirectory(const std::filesystem::path& path);
  void WriteMetadata(const std::filesystem::path& path, ByteSpan metadata);

  FileSystem& file_system_;
  Digest run_id_;
  RunHistory history_;
  StoreReader reader_;
  // Set while PrepareRunDirectory has failed. It also reads the layouts of earlier releases.
  std::optional<StoreReader> unprepared_reader_;
  CommitLog commit_log_;
  std::unique_ptr<DirectoryLock> lock_;
  bool is_open_ = false;
  std::function<void()> pending_repair_;  // The changes of Open.
  std::function<void()> on_progress_;
};

}  // namespace farpipe
