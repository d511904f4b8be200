#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/fields.h"
#include "base/ids.h"

namespace farpipe {

// One run of a directory or a cluster: the original run, or a fork.
struct RunRecord {
  Digest run_id;
  std::vector<std::string> definition;  // ListDefinition.
  std::optional<Digest> data_digest;    // Absent for an original run that has no record of it.
  // A fork starts from the commit of `fork_step` that the run at `parent_index` computed.
  int parent_index = 0;
  Step fork_step;
  // `farpipe fork` made the fork, so the running commands still have an earlier run's settings.
  bool is_live = false;
  // Overrides of the [data] table, for commands whose own paths name an earlier run's data.
  std::vector<std::string> data_overrides;
  FARPIPE_FIELDS(run_id, definition, data_digest, parent_index, fork_step, is_live, data_overrides)
};

// The original run and its forks, in the order of their creation. The last one is the current run.
// States, messages and the commit log's first record carry the ID of the original run.
using RunHistory = std::vector<RunRecord>;

// Whether `history` has all runs of `prefix` in the same order, and at least one more.
bool ExtendsHistory(const RunHistory& history, const RunHistory& prefix);

// Returns the last step up to which the commits of the run at `run_index` precede the current run.
Step GetLastSharedStep(const RunHistory& history, int run_index);

// Returns the index of the run that computed `step` in the commit log of the run at `run_index`.
int FindComputingRun(const RunHistory& history, int run_index, Step step);

// Returns one sentence about the last run of a forked `history`: its ID, its step and what it
// changes.
std::string DescribeFork(const RunHistory& history);

// Throws Error unless the indices and steps form a tree.
void ValidateHistory(const RunHistory& history);

}  // namespace farpipe
