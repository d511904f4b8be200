#include "protocol/scheduling/auditor_hosting.h"

#include <algorithm>
#include <optional>
#include <tuple>
#include <utility>

namespace farpipe {

bool CanAddStage(const WorkerInfo& worker, size_t stage_count, Stage stage) {
  return (stage > Stage(0) || worker.has_data) && worker.CanCompute(stage) &&
         std::cmp_less(stage_count, worker.max_stage_count);
}

void AddAuditorHosts(const std::vector<const WorkerInfo*>& replicas,
                     const std::vector<const WorkerInfo*>& workers, const Hosting& hosted,
                     int stage, size_t machine_count, Hosting& ordered, bool allows_guests) {
  std::vector<const WorkerInfo*> hosts;  // One per machine.
  const auto is_new_machine = [&](const WorkerInfo& worker) {
    return std::ranges::none_of(
        hosts, [&](const WorkerInfo* host) { return AreOnOneMachine(*host, worker); });
  };
  for (size_t index = 0; index < workers.size() && hosts.size() < machine_count; ++index) {
    if (ordered[index].contains(stage) && is_new_machine(*workers[index])) {
      hosts.push_back(workers[index]);
    }
  }
  for (const WorkerInfo* replica : replicas) {
    if (hosts.size() < machine_count && is_new_machine(*replica) &&
        replica->CanCompute(Stage(stage)) && std::ranges::find(workers, replica) == workers.end()) {
      hosts.push_back(replica);
    }
  }
  if (hosts.empty() && replicas.empty()) return;
  const std::string& site = (hosts.empty() ? replicas : hosts).front()->site;
  while (hosts.size() < machine_count) {
    // One that has begun continues. Otherwise it is the nearest with the fewest stages.
    std::optional<std::tuple<bool, bool, size_t, size_t>> best_rank;
    for (size_t index = 0; index < workers.size(); ++index) {
      const WorkerInfo& worker = *workers[index];
      if (!is_new_machine(worker) || (worker.has_home_stage && !allows_guests) ||
          !CanAddStage(worker, ordered[index].size(), Stage(stage))) {
        continue;
      }
      const std::tuple rank(!hosted[index].contains(stage), worker.site != site,
                            ordered[index].size(), index);
      if (!best_rank || rank < *best_rank) best_rank = rank;
    }
    if (!best_rank) return;
    const size_t index = std::get<3>(*best_rank);
    ordered[index].insert(stage);
    hosts.push_back(workers[index]);
  }
}

}  // namespace farpipe
