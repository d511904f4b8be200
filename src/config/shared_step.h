#pragma once

#include "config/run_history.h"

namespace farpipe {

// Returns the last step that the lineages of two runs share: INT64_MAX for one run.
Step FindLastSharedStep(const RunHistory& history, int left_index, int right_index);

}  // namespace farpipe
