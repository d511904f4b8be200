#pragma once

// How a client reads committed checkpoints from a state directory, on its own machine or through
// the worker that owns the directory.

#include <optional>
#include <vector>

#include "store/store_reader.h"

namespace farpipe {

struct CheckpointQuery {
  std::optional<StateInfo> state;  // Empty asks for the inventory.
  FARPIPE_FIELDS(state)
};

// A commit in the log of the run with this index in the RunHistory.
struct RunCommit {
  int run_index = 0;
  CommitRecord record;
  FARPIPE_FIELDS(run_index, record)
};

struct CheckpointInventory {
  std::vector<StateInfo> states;  // Including those of the runs before a fork.
  // Of those steps of `states` that are in the commit log, and the log's last record.
  std::vector<CommitRecord> commits;
  int run_index = 0;
  std::vector<RunCommit> parent_commits;  // The same from the logs of the runs before a fork.
  FARPIPE_FIELDS(states, commits, run_index, parent_commits)
};

// Blocks on the disk.
CheckpointInventory ReadInventory(const StoreReader& reader);

// Returns the state's bytes or a serialized CheckpointInventory. Blocks on the disk. Throws Error
// if the state is damaged or was deleted.
SharedBytes AnswerCheckpointQuery(const StoreReader& reader, const CheckpointQuery& query);

}  // namespace farpipe
