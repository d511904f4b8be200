#pragma once

// A fork's data: that of its base run's record, plus the changes that its arguments name.

#include "fork/fork_changes.h"

namespace farpipe {

// Returns the [data] table of the run at `run_index`, from the target's directory or its workers.
// With `verifies_table`, it prefers one that opens the run's data. Otherwise it opens no token
// file.
DataConfig FindTargetData(const ForkRequest& request, const RunHistory& history, int run_index,
                          bool verifies_table = true);

// Sets everything in `changes` that concerns the data. Throws Error if the data cannot be read, or
// if the record does not determine what the arguments omit.
void SelectForkData(const ForkRequest& request, const RunHistory& history, ForkChanges& changes);

}  // namespace farpipe
