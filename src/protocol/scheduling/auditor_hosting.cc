#include "protocol/scheduling/auditor_hosting.h"

#include <optional>
#include <tuple>
#include <utility>

namespace farpipe {

void AddAuditorHost(const std::vector<const Presence*>& workers, const Hosting& hosted, int stage,
                    Hosting& ordered) {
  const Presence* host = nullptr;
  for (size_t index = 0; index < workers.size(); ++index) {
    if (!ordered[index].contains(stage)) continue;
    if (host != nullptr && !AreOnOneMachine(*host, *workers[index])) return;
    host = workers[index];
  }
  if (host == nullptr) return;
  // One that has begun continues. Otherwise it is the nearest with the fewest stages.
  std::optional<std::tuple<bool, bool, size_t, size_t>> best_rank;
  for (size_t index = 0; index < workers.size(); ++index) {
    const Presence& worker = *workers[index];
    if (AreOnOneMachine(worker, *host) || (stage == 0 && !worker.has_data) ||
        std::cmp_greater_equal(ordered[index].size(), worker.max_stage_count)) {
      continue;
    }
    const std::tuple rank(!hosted[index].contains(stage), worker.site != host->site,
                          ordered[index].size(), index);
    if (!best_rank || rank < *best_rank) best_rank = rank;
  }
  if (best_rank) ordered[std::get<3>(*best_rank)].insert(stage);
}

}  // namespace farpipe
