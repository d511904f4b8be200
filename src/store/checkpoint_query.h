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

struct CheckpointInventory {
  std::vector<StateInfo> states;
  // Of those steps of `states` that are in the commit log, and the log's last record.
  std::vector<CommitRecord> commits;
  FARPIPE_FIELDS(states, commits)
};

// Returns the state's bytes or a serialized CheckpointInventory. Blocks on the disk. Throws Error
// if the state is damaged or was deleted.
SharedBytes AnswerCheckpointQuery(const StoreReader& reader, const CheckpointQuery& query);

}  // namespace farpipe
