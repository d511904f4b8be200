#pragma once

#include <filesystem>
#include <map>
#include <vector>

#include "store/checkpoint_query.h"

namespace farpipe {

// Returns the inventory of each state directory in `directory`.
std::vector<CheckpointInventory> ReadInventories(const std::filesystem::path& directory);

// Returns the newest commit whose states are all in `directory`, if one can be read.
std::optional<CommitRecord> FindNewestCompleteCommit(const std::filesystem::path& directory);

// The retained commits of the current run's lineage.
class RetainedCommits {
 public:
  // A commit counts if `inventories` hold the states of all its stages or, with
  // `requires_all_stages` false, of any. Throws Error if they belong to conflicting forks.
  RetainedCommits(std::vector<CheckpointInventory> inventories, bool requires_all_stages);

  // Throws Error if none is retained.
  const RunCommit& GetNewestCommit() const;

  const std::map<Step, RunCommit>& commits() const { return commits_; }

  // The last step in the current run's commit logs.
  Step last_step() const { return last_step_; }

 private:
  std::map<Step, RunCommit> commits_;
  Step last_step_;
};

}  // namespace farpipe
