#include "planner/microbatch_moves.h"

#include <algorithm>
#include <cmath>

namespace farpipe {
namespace {

// The leader decides on every report; here it does so this many times per step.
constexpr int kDecisionCount = 16;

struct MicrobatchTimes {
  double forward_start = 0;
  double backward_end = 0;
  double weight_gradient_end = 0;

  void RaiseTo(const MicrobatchTimes& other) {
    forward_start = std::max(forward_start, other.forward_start);
    backward_end = std::max(backward_end, other.backward_end);
    weight_gradient_end = std::max(weight_gradient_end, other.weight_gradient_end);
  }
};

double ConvertToSeconds(int64_t duration_us) { return 1e-6 * static_cast<double>(duration_us); }

// Returns each replica's report at `time`.
std::vector<StepProgress> ComputeProgress(const Owners& owners,
                                          const std::vector<MicrobatchTimes>& times,
                                          size_t replica_count, double time) {
  std::vector<StepProgress> reports(replica_count);
  for (int index = 0; index < std::ssize(owners); ++index) {
    StepProgress& progress = reports[owners[index]];
    if (times[index].forward_start <= time) progress.forward_started.Insert(Microbatch(index));
    if (times[index].backward_end <= time) progress.backward_started.Insert(Microbatch(index));
    if (times[index].weight_gradient_end <= time) progress.summed.Insert(Microbatch(index));
  }
  return reports;
}

// Estimates the times of a microbatch that a replica gets at `time`, behind its `last` one.
MicrobatchTimes AppendMicrobatch(MicrobatchTimes last, const TaskCosts& costs, double time) {
  last.forward_start += ConvertToSeconds(costs.forward_us);
  last.RaiseTo({time, time, time});
  last.backward_end += ConvertToSeconds(costs.forward_us + costs.backward_us);
  last.weight_gradient_end += ConvertToSeconds(costs.GetTotal());
  return last;
}

}  // namespace

Owners ReplayMicrobatchMoves(const StepGraph& graph, const std::vector<double>& finish_times,
                             int step, int stage) {
  const std::vector<SimulatedReplica>& replicas = graph.stages[stage];
  Owners owners = graph.assignment.owners[stage];
  std::vector<MicrobatchTimes> times;
  std::vector<MicrobatchTimes> last_times(replicas.size());
  double end_time = 0;
  for (const MicrobatchTasks& tasks : graph.passes[step][stage]) {
    const int owner = owners[times.size()];
    times.push_back(
        {finish_times[tasks.forward] - ConvertToSeconds(replicas[owner].costs.forward_us),
         finish_times[tasks.backward], finish_times[tasks.weight_gradient]});
    last_times[owner].RaiseTo(times.back());
    end_time = std::max(end_time, times.back().weight_gradient_end);
  }
  const auto get_ready_time = [&](const SimulatedReplica& replica) {
    return finish_times[replica.updates[step - 1 - graph.config.definition.training.update_delay]];
  };
  const double open_time = get_ready_time(*std::ranges::min_element(replicas, {}, get_ready_time));
  for (int decision = 0; decision < kDecisionCount; ++decision) {
    const double time = std::lerp(open_time, end_time, (decision + 0.5) / kDecisionCount);
    const std::vector<StepProgress> reports = ComputeProgress(owners, times, replicas.size(), time);
    std::vector<ReplicaLoad> loads;
    for (const SimulatedReplica& replica : replicas) {
      const double delay_seconds = get_ready_time(replica) > time ? time - open_time : 0;
      loads.push_back({replica.costs, std::llround(1e6 * delay_seconds), &reports[loads.size()]});
    }
    const Owners previous_owners = owners;
    graph.view.RebalanceMicrobatches(stage, graph.assignment.shares, loads, owners);
    for (size_t index = 0; index < owners.size(); ++index) {
      const int owner = owners[index];
      if (owner == previous_owners[index]) continue;
      times[index] = last_times[owner] =
          AppendMicrobatch(last_times[owner], replicas[owner].costs,
                           std::max(time, get_ready_time(replicas[owner])));
    }
  }
  return owners;
}

}  // namespace farpipe
