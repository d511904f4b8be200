#include "protocol/durability/mirror_rule.h"

#include <algorithm>

namespace farpipe {

std::set<std::string> ListSites(const WorkerList& workers) {
  std::set<std::string> sites;
  for (const WorkerInfo* worker : workers) sites.insert(worker->site);
  return sites;
}

bool SpansSites(const WorkerList& workers) {
  return std::ranges::any_of(
      workers, [&](const WorkerInfo* worker) { return worker->site != workers.front()->site; });
}

bool SpansMachines(const WorkerList& workers) {
  return std::ranges::any_of(workers, [&](const WorkerInfo* worker) {
    return !AreOnOneMachine(*worker, *workers.front());
  });
}

size_t CountMachines(const WorkerList& workers) {
  std::set<MachineId> machines;
  for (const WorkerInfo* worker : workers) machines.insert(worker->machine_id);
  machines.erase(kUnsharedMachine);
  return machines.size() + std::ranges::count(workers, kUnsharedMachine, &WorkerInfo::machine_id);
}

WorkerList ListWorkingDisks(WorkerList workers) {
  std::erase_if(workers, [](const WorkerInfo* worker) { return !worker->disk_error.empty(); });
  return workers;
}

bool IsOnEnoughMachines(const WorkerList& holders, const WorkerList& members) {
  const WorkerList working = ListWorkingDisks(holders);
  return !working.empty() && (SpansMachines(working) || !SpansMachines(members));
}

bool IsMirrored(const WorkerList& holders, const WorkerList& members) {
  return IsOnEnoughMachines(holders, members) &&
         (SpansSites(ListWorkingDisks(holders)) || !SpansSites(members));
}

}  // namespace farpipe
