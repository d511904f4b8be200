#pragma once

#include "fork/fork_changes.h"
#include "store/checkpoint_query.h"

namespace farpipe {

// Returns the record of a fork of `history` at `commit`. The settings that `changes` does not give
// keep their values in its base run. Throws Error, naming the setting, if the commit's states
// cannot continue with them.
RunRecord CreateFork(const RunHistory& history, const RunCommit& commit, ForkChanges changes);

}  // namespace farpipe
