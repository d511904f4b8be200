#pragma once

#include "archive/archive_format.h"
#include "store/retention_policy.h"
#include "store/store_reader.h"

namespace farpipe {

// The state directory from which an archive is written. Its worker may be running.
struct ArchiveSource {
  std::filesystem::path state_directory;
  std::filesystem::path input_directory;  // Has the InputRecord.
  RunHistory history;                     // Not empty.
  RetentionPolicy policy;
  std::vector<std::string> data_settings;  // ListDataSettings; empty if it names no data.

  // Reads the lineage of the run at `run_index`.
  StoreReader CreateReader(int run_index) const;
};

// What a state directory has for its archive. The commit logs decide which files are of commits.
struct LocalContents {
  bool has_commit = false;
  Step snapshot_step;  // The newest committed one, or 0.
  PinSet pins;
  std::set<InputReference> input_references;
  // The checkpoints of the snapshots and of the permanent steps.
  std::map<StepId, std::set<std::filesystem::path>> files;
  bool operator==(const LocalContents&) const = default;
};

// Returns the newest snapshot up to `step`, or 0.
Step FindLastSnapshot(const RetentionPolicy& policy, Step step);

// Reads only names and the end of the log. Throws Error.
LocalContents ReadLocalContents(const ArchiveSource& source);

// Returns one record for each intact input, which is the same on all workers.
std::vector<ArchivedInputs> ReadLocalInputs(const ArchiveSource& source);

}  // namespace farpipe
