#pragma once

#include "config/run_history.h"

namespace farpipe {

// Every worker keeps its history in memory, and reads it at each start. These limits apply only to
// new forks: a stored history that exceeds them still runs.
inline constexpr size_t kMaxForkCount = 4000;
inline constexpr size_t kMaxHistoryBytes = size_t{128} << 20;

// Throws Error if `history`, whose last run is a fork that is about to be made, exceeds a limit.
void CheckHistoryLimits(const RunHistory& history);

}  // namespace farpipe
