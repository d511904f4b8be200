#pragma once

#include <string>
#include <vector>

#include "config/run_history.h"

namespace farpipe {

// A run of the line that leads to the current one.
struct ForkSummary {
  Step fork_step;  // It computed the steps after this one. 0 for the original run.
  Digest run_id;
  int64_t tokens_per_step = 0;
  std::vector<std::string> changes;  // Against the run before, as "table.key = value" or "data".
  FARPIPE_FIELDS(fork_step, run_id, tokens_per_step, changes)
};

// Returns the original run and the forks that the current run descends from, and then itself.
// Throws Error.
std::vector<ForkSummary> SummarizeLine(const RunHistory& history);

}  // namespace farpipe
