#include "planner/step_simulation.h"

#include <algorithm>
#include <cmath>

#include "planner/simulated_passes.h"
#include "planner/simulated_updates.h"

namespace farpipe {
namespace {

// The first steps fill the pipeline, and the last has no successor to compete with.
constexpr int kStepCount = 6;
constexpr int kFirstTimedCommit = 2;
constexpr int kLastTimedCommit = 4;

void AddStep(StepGraph& graph) {
  std::vector<TaskGraph::TaskId> prerequisites = AddPasses(graph);
  for (const TaskGraph::TaskId save : AddUpdatesAndSaves(graph)) prerequisites.push_back(save);
  prerequisites.push_back(FindTask(graph.commits, graph.step - 1));
  graph.commits.push_back(graph.cluster.AddBarrier(prerequisites));
  ++graph.step;
}

// Returns the finish time of each task.
std::vector<double> RunSteps(StepGraph& graph) {
  SetInFlightCounts(graph);
  while (graph.step < kStepCount) AddStep(graph);
  return graph.cluster.graph().ComputeFinishTimes();
}

// Lists the replicas whose update ends after the first of their stage, in another site. With
// training.update_delay, a step starts from an older state, so no replica is late.
StartDelays ComputeStartDelays(const StepGraph& graph, const std::vector<double>& times) {
  const auto get_update_time = [&](const SimulatedReplica& replica) {
    return times[replica.updates[kFirstTimedCommit]];
  };
  StartDelays delays;
  if (graph.config.definition.training.update_delay > 0) return delays;
  for (const std::vector<SimulatedReplica>& replicas : graph.stages) {
    const SimulatedReplica& first = *std::ranges::min_element(replicas, {}, get_update_time);
    for (const SimulatedReplica& replica : replicas) {
      if (replica.machine.site == first.machine.site) continue;
      const double seconds = get_update_time(replica) - get_update_time(first);
      delays[replica.name] = Duration(std::llround(1e6 * seconds));
    }
  }
  return delays;
}

SimulatedStep SummarizeSteps(const StepGraph& graph, const std::vector<double>& times) {
  const double gap_seconds =
      (times[graph.commits[kLastTimedCommit]] - times[graph.commits[kFirstTimedCommit]]) /
      (kLastTimedCommit - kFirstTimedCommit);
  // Within the commit window, a few steps can outrun a saturated link or disk.
  const double busy_seconds = graph.cluster.graph().ComputeMaxBusySeconds() / kStepCount;
  SimulatedStep result{std::max(gap_seconds, busy_seconds), graph.cluster.link_bytes(),
                       graph.cluster.disk_bytes() / kStepCount};
  for (auto& [sites, bytes] : result.link_bytes) bytes /= kStepCount;
  return result;
}

}  // namespace

// The scheduler moves microbatches away from a replica whose total arrives late, so they are
// assigned a second time with the delays of the first.
SimulatedStep SimulateStep(const Config& config, const std::vector<StageProfile>& profiles,
                           const Hardware& hardware) {
  StepGraph graph(config, profiles, hardware, {});
  const std::vector<double> times = RunSteps(graph);
  StepGraph adapted_graph(config, profiles, hardware, ComputeStartDelays(graph, times));
  if (adapted_graph.owners == graph.owners) return SummarizeSteps(graph, times);
  return SummarizeSteps(adapted_graph, RunSteps(adapted_graph));
}

}  // namespace farpipe
