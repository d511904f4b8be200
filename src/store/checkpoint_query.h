#pragma once

// How a client reads committed checkpoints from a state directory, on its own machine or through
// the worker that owns the directory.

#include <map>
#include <optional>
#include <vector>

#include "config/run_history.h"
#include "store/reported_commits.h"
#include "store/store_reader.h"

namespace farpipe {

struct CheckpointQuery {
  std::optional<StateInfo> state;  // Empty asks for the inventory.
  // If set, the answer is the block of the state that begins here, and is not verified. It is empty
  // at the end. A worker has no memory for a whole further state.
  std::optional<uint64_t> offset;
  FARPIPE_FIELDS(state, offset)
};

// A state has at most this many blocks. All but the last have one size.
inline constexpr uint64_t kMaxQueryBlockCount = 32;

// A commit in the log of the run with this index in the RunHistory.
struct RunCommit {
  int run_index = 0;
  CommitRecord record;
  bool is_pinned = false;  // A rollback has abandoned it, and the user has pinned it.
  FARPIPE_FIELDS(run_index, record, is_pinned)
};

struct CheckpointInventory {
  std::vector<StateInfo> states;  // Including those of the runs before a fork.
  // Of those steps of `states` that are in the commit log, and the log's last record.
  std::vector<CommitRecord> commits;
  int run_index = 0;
  std::vector<RunCommit> parent_commits;  // The same for the steps that rollbacks have abandoned.
  RunHistory history;                     // Empty unless the run is a fork.
  // Of the steps of `states` that the log lacks. AlignInventories adds those in a gap to `commits`.
  std::vector<ReportedCommit> reported_commits;
  FARPIPE_FIELDS(states, commits, run_index, parent_commits, history, reported_commits)
};

// Blocks on the disk.
CheckpointInventory ReadInventory(const StoreReader& reader);

// Makes `newest` the longer of itself and `other`. Throws Error if neither extends the other.
void MergeRunHistory(RunHistory& newest, const RunHistory& other);

// Adds the `reported_commits` to `commits`, also those after the end of a log. It is for callers
// that only read states, and precedes AlignInventories.
void RebuildUnloggedCommits(std::vector<CheckpointInventory>& inventories);

// Makes each inventory describe the newest fork that any of them has, and returns its history. The
// commits that this fork has abandoned become parent commits. Throws Error for rival forks.
RunHistory AlignInventories(std::vector<CheckpointInventory>& inventories);

// Returns the state's bytes or a serialized CheckpointInventory. Blocks on the disk. Throws Error
// if the state is damaged or was deleted.
SharedBytes AnswerCheckpointQuery(const StoreReader& reader, const CheckpointQuery& query,
                                  const std::function<void()>& report_progress = {});

}  // namespace farpipe
