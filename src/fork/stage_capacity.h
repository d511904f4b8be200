#pragma once

#include <span>

#include "base/fields.h"

namespace farpipe {

struct StageCapacity {
  int home_stage = -1;      // Negative if the worker has none.
  int max_stage_count = 1;  // Includes the home stage.
  FARPIPE_FIELDS(home_stage, max_stage_count)
};

// Returns how many of `stage_count` different stages `workers` can host at once.
int CountHostableStages(std::span<const StageCapacity> workers, int stage_count);

}  // namespace farpipe
