#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "store/checkpoint_file.h"
#include "store/commit_log.h"
#include "store/file_system.h"

namespace farpipe {

struct StoreMetadata {
  Digest run_id;
  Bytes content;  // The last Store::SaveMetadata.
  FARPIPE_FIELDS(run_id, content)
};

// Reads a state directory without changing or locking it, so its worker may be running. A missing
// directory reads as empty. What it returns may not be durable yet.
class StoreReader {
 public:
  StoreReader(FileSystem& file_system, const std::filesystem::path& directory);

  // Empty if no worker has opened the directory. Throws DamageError or IncompatibilityError.
  std::optional<StoreMetadata> ReadMetadata() const { return ReadMetadata(GetMetadataPath()); }
  std::optional<StoreMetadata> ReadMetadata(const std::string& path) const;

  // Throws UnreadableError if the metadata or a file of the commit log has an I/O error.
  void CheckReadable() const;

  // The checkpoints with a readable, intact header, in order of step. States are not verified.
  std::vector<CheckpointEntry> ListCheckpoints() const;
  // Finds the file by the stage, step and digest of `info`, and verifies the digest. Throws Error
  // if the file is damaged or missing; a running worker may delete it at any time.
  SharedBytes LoadCheckpoint(const StateInfo& info) const;

  // Returns up to `count` consecutive records from `first_step` (1 or more), without reading the
  // whole log.
  std::vector<CommitRecord> ReadCommits(Step first_step, size_t count = SIZE_MAX) const;
  // The log may have gaps before this record, at which ReadCommits ends.
  std::optional<CommitRecord> ReadLastCommit() const;

  FileSystem& file_system() const { return file_system_; }

  // The layout of the directory. All paths are absolute.
  const std::filesystem::path& GetDirectory() const { return directory_; }
  std::filesystem::path GetMetadataPath() const { return directory_ / "metadata"; }
  std::filesystem::path GetCommitDirectory() const { return directory_ / "commits"; }
  std::filesystem::path GetCheckpointDirectory() const { return directory_ / "checkpoints"; }
  std::filesystem::path GetCheckpointPath(const StateInfo& info) const;
  std::vector<std::filesystem::path> ListCheckpointPaths() const;

 private:
  FileSystem& file_system_;
  std::filesystem::path directory_;
};

}  // namespace farpipe
