#include "planner/step_simulation.h"

#include <algorithm>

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

}  // namespace

SimulatedStep SimulateStep(const Config& config, const std::vector<StageProfile>& profiles,
                           const Hardware& hardware) {
  StepGraph graph(config, profiles, hardware);
  SetInFlightCounts(graph);
  while (graph.step < kStepCount) AddStep(graph);
  const std::vector<double> times = graph.cluster.graph().ComputeFinishTimes();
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

}  // namespace farpipe
