#include "fork/stage_capacity.h"

#include <algorithm>
#include <set>

namespace farpipe {

int CountHostableStages(std::span<const StageCapacity> workers, int stage_count) {
  std::set<int> home_stages;
  int count = 0;
  for (const StageCapacity& worker : workers) {
    const bool is_replica = worker.home_stage >= 0 && !home_stages.insert(worker.home_stage).second;
    count += worker.max_stage_count - (is_replica ? 1 : 0);
  }
  return std::min(count, stage_count);
}

}  // namespace farpipe
