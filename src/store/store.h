#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/digest.h"
#include "stage/state_info.h"

namespace farpipe {

class FileSystem;

// A checkpoint on this disk. A store can hold any stage's states, and several digests of one step.
struct CheckpointEntry {
  StateInfo info;
  // Identifies the set of excluded workers when the state was computed. An uncommitted state of
  // another epoch may contain the work of a faulty worker.
  Digest epoch;
  FARPIPE_FIELDS(info, epoch)
  bool operator==(const CheckpointEntry&) const = default;
};

struct StoreContents {
  std::vector<CheckpointEntry> checkpoints;
  std::vector<CommitRecord> recent_commits;  // The end of the commit log, in order.
  Bytes metadata;                            // The last SaveMetadata, or empty.
  std::vector<std::string> damage_reports;   // One per file that failed verification.
};

// One state directory: immutable checkpoints, the commit log and a small metadata file. A method
// that returns has made its change durable. On failure it throws Error and leaves earlier
// checkpoints and commits intact. Not thread-safe.
class Store {
 public:
  // Touches no file.
  Store(FileSystem& file_system, std::filesystem::path directory, Digest run_id);

  // Creates the directory if necessary, removes temporary files, verifies every checkpoint's digest
  // and the log's hash chain, and drops what is damaged. Everything returned is durable, even if
  // the process that wrote it died before its fsync. Throws Error, with the disk unchanged, if the
  // directory belongs to another run or a newer format.
  StoreContents Open(size_t max_recent_commits);

  // Saving the same state again only replaces its epoch.
  void SaveCheckpoint(const CheckpointEntry& entry, const SharedBytes& state_bytes);
  // Throws Error if the file is missing or does not have `info.digest`.
  SharedBytes LoadCheckpoint(const StateInfo& info);
  void DeleteCheckpoint(const StateInfo& info);

  // `records` continue the log without a gap. After a failure the same records may be retried.
  void AppendCommits(const std::vector<CommitRecord>& records);
  // Returns up to `count` records from `first_step`, without reading the whole log.
  std::vector<CommitRecord> ReadCommits(Step first_step, size_t count);

  void SaveMetadata(ByteSpan metadata);
};

}  // namespace farpipe
