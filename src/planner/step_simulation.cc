#include "planner/step_simulation.h"

#include <algorithm>
#include <cmath>

#include "planner/microbatch_moves.h"
#include "planner/simulated_passes.h"
#include "planner/simulated_saves.h"
#include "planner/simulated_updates.h"

namespace farpipe {
namespace {

// The first steps fill the pipeline, and the last has no successor to compete with.
constexpr int kStepCount = 9;
constexpr int kFirstTimedCommit = 3;
constexpr int kLastTimedCommit = 7;
constexpr int kMoveRoundCount = 2;

// The result of one assignment, with what the leaders would measure and decide under it.
struct Trial {
  SimulatedStep step;
  Duration exchange_duration{};
  StartDelays delays;
  Assignment assignment_after_moves;
};

Duration ConvertToDuration(double seconds) { return Duration(std::llround(1e6 * seconds)); }

void AddStep(StepGraph& graph) {
  std::vector<TaskGraph::TaskId> prerequisites = AddPasses(graph);
  for (int stage = 0; stage < graph.GetStageCount(); ++stage) {
    AddUpdates(graph, stage);
    prerequisites.push_back(AddSaves(graph, stage));
  }
  prerequisites.push_back(FindTask(graph.commits, graph.step - 1));
  graph.commits.push_back(graph.cluster.AddBarrier(prerequisites));
  ++graph.step;
}

// Returns what ExchangeTimer measures in stage 0, for the last step.
Duration MeasureExchange(const StepGraph& graph, const std::vector<double>& times) {
  double start_time = 0;
  std::map<std::string, double> total_times;
  for (const SimulatedReplica& replica : graph.stages.front()) {
    for (const auto task : replica.weight_gradients) start_time = std::max(start_time, times[task]);
    double& time = total_times.try_emplace(replica.machine.site, INFINITY).first->second;
    time = std::min(time, times[replica.totals.back()]);
  }
  double end_time = start_time;
  for (const auto& [site, time] : total_times) end_time = std::max(end_time, time);
  return ConvertToDuration(end_time - start_time);
}

// A replica is late if it gets its state after the stage's first forward task has started.
StartDelays MeasureStartDelays(const StepGraph& graph, const std::vector<double>& times) {
  const int parent_step = kLastTimedCommit - 1 - graph.config.definition.training.update_delay;
  const auto get_update_time = [&](const SimulatedReplica& replica) {
    return times[replica.updates[parent_step]];
  };
  StartDelays delays;
  for (const std::vector<SimulatedReplica>& replicas : graph.stages) {
    double start_time = INFINITY;
    for (const SimulatedReplica& replica : replicas) {
      if (replica.microbatch_count == 0) continue;
      start_time = std::min(start_time, times[replica.first_forwards[kLastTimedCommit]] -
                                            1e-6 * static_cast<double>(replica.costs.forward_us));
    }
    for (const SimulatedReplica& replica : replicas) {
      delays[replica.name] =
          ConvertToDuration(std::max(get_update_time(replica) - start_time, 0.0));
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
                       graph.cluster.disk_bytes() / kStepCount, graph.assignment.shares};
  for (auto& [sites, bytes] : result.link_bytes) bytes /= kStepCount;
  return result;
}

Trial RunTrial(StepGraph graph) {
  SetInFlightCounts(graph);
  while (graph.step < kStepCount) AddStep(graph);
  const std::vector<double> times = graph.cluster.graph().ComputeFinishTimes();
  Trial trial{SummarizeSteps(graph, times), MeasureExchange(graph, times),
              MeasureStartDelays(graph, times), graph.assignment};
  for (int stage = 0; stage < graph.GetStageCount(); ++stage) {
    trial.assignment_after_moves.owners[stage] =
        ReplayMicrobatchMoves(graph, times, kLastTimedCommit, stage);
  }
  return trial;
}

}  // namespace

// The scheduler changes owners during each step, and a task graph has fixed ones. So several trials
// follow its decisions, and the shortest counts; journal/planner.md compares the alternatives.
SimulatedStep SimulateStep(const Config& config, const std::vector<StageProfile>& profiles,
                           const Hardware& hardware) {
  const ClusterView view(config, profiles);
  Assignment assignment;
  Trial trial;
  const auto try_assignment = [&](const Assignment& next) {
    if (std::exchange(assignment, next) != next) {
      trial = RunTrial({config, profiles, hardware, view, assignment});
    }
    return trial.step;
  };
  // The leaders start with lanes, until they have measured the exchange.
  try_assignment(view.AssignMicrobatches(view.ChooseShares({}), {}));
  const SiteShares shares = view.ChooseShares(trial.exchange_duration);
  try_assignment(view.AssignMicrobatches(shares, {}));
  // The replicas of a lane get their totals together, so few microbatches move.
  if (config.runtime.routing != "dynamic" || !shares.empty()) return trial.step;
  std::vector steps = {try_assignment(view.AssignMicrobatches(shares, trial.delays))};
  for (int round = 0; round < kMoveRoundCount; ++round) {
    steps.push_back(try_assignment(trial.assignment_after_moves));
  }
  return std::ranges::min(steps, {}, &SimulatedStep::seconds);
}

}  // namespace farpipe
