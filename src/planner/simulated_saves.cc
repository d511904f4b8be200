#include "planner/simulated_saves.h"

#include <algorithm>
#include <limits>

namespace farpipe {
namespace {

using TaskId = TaskGraph::TaskId;
// Here states yield to all other transfers. A real link shares its rate between the two, but
// modelling that did not improve the predictions (journal/planner.md).
constexpr int64_t kStateDeadline = std::numeric_limits<int64_t>::max();

TaskId AddCopy(StepGraph& graph, int stage, const Presence& target) {
  const double bytes = graph.profiles[stage].state_bytes;
  const SimulatedReplica& source = graph.stages[stage].front();
  const std::vector<SimulatedReplica>& replicas = graph.stages[target.stage.value()];
  const SimulatedReplica& holder =
      *std::find_if(replicas.begin(), replicas.end(),
                    [&](const SimulatedReplica& replica) { return replica.name == target.name; });
  return graph.cluster.AddSave(holder.machine, bytes,
                               graph.cluster.AddTransfer(source.machine, holder.machine, bytes,
                                                         kStateDeadline, source.updates.back()));
}

}  // namespace

// A state is durable on two disks, which are in two sites if the stage is.
TaskId AddSaves(StepGraph& graph, int stage) {
  std::map<std::string, std::vector<TaskId>> saves_by_site;
  for (const SimulatedReplica& replica : graph.stages[stage]) {
    saves_by_site[replica.machine.site].push_back(graph.cluster.AddSave(
        replica.machine, graph.profiles[stage].state_bytes, replica.updates.back()));
  }
  std::vector<TaskId> saves;
  if (saves_by_site.size() == 1) {
    saves = saves_by_site.begin()->second;
  } else {
    for (const auto& entry : saves_by_site)
      saves.push_back(graph.cluster.AddQuorum(1, entry.second));
  }
  if (saves.size() == 1) {
    const Presence* target = graph.view.FindCopyTarget(stage, false);
    if (target == nullptr) return saves.front();
    saves.push_back(AddCopy(graph, stage, *target));
  }
  return graph.cluster.AddQuorum(2, saves);
}

}  // namespace farpipe
