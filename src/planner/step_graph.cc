#include "planner/step_graph.h"

#include <algorithm>

#include "protocol/transfer/deadline.h"

namespace farpipe {

StepGraph::StepGraph(const Config& config, const std::vector<StageProfile>& profiles,
                     const Hardware& hardware, const ClusterView& view,
                     const Assignment& assignment)
    : config(config),
      profiles(profiles),
      view(view),
      assignment(assignment),
      boundaries(
          ResolveCompression(config.definition.compression, config.definition.GetPipelineShape())
              .boundaries),
      cluster(config.cluster.links, hardware),
      stages(profiles.size()) {
  for (int stage = 0; stage < GetStageCount(); ++stage) {
    for (const WorkerConfig& worker : view.GetWorkers(stage)) {
      const TaskCosts& costs = view.GetReplicas(stage)[stages[stage].size()]->costs;
      stages[stage].push_back({worker.name, cluster.AddMachine(worker), costs});
    }
    for (const int owner : assignment.owners[stage]) ++stages[stage][owner].microbatch_count;
  }
}

int64_t StepGraph::GetDeadline(ObjectKind kind, int stage, int microbatch) const {
  return ComputeDeadline(config.definition,
                         {Step(step), kind, Stage(stage), Microbatch(microbatch)});
}

StepGraph::TaskId StepGraph::AddCompute(const SimulatedReplica& replica, double seconds, Rank rank,
                                        const std::vector<TaskId>& dependencies) {
  constexpr int64_t kPositionCount = int64_t{1} << 32;
  const int phase_index = step * static_cast<int>(Phase::kCount) + static_cast<int>(rank.phase);
  const int64_t priority =
      rank.phase == Phase::kReduction ? step : phase_index * kPositionCount + rank.position;
  return cluster.AddCompute(replica.machine, seconds, priority, dependencies);
}

StepGraph::Arrivals StepGraph::AddSynchronization(int source_stage, int source_step, int stage,
                                                  size_t size_bytes) {
  const int64_t deadline = source_stage < stage ? GetDeadline(ObjectKind::kCodec, source_stage)
                                                : GetDeadline(ObjectKind::kFeedback, stage);
  Arrivals arrivals;
  for (const SimulatedReplica& replica : stages[stage]) {
    const std::string& site = replica.machine.site;
    if (arrivals.contains(site)) continue;
    const SimulatedReplica& source = *std::max_element(
        stages[source_stage].begin(), stages[source_stage].end(),
        [&](const SimulatedReplica& left, const SimulatedReplica& right) {
          return std::pair(left.microbatch_count > 0, left.machine.site == site) <
                 std::pair(right.microbatch_count > 0, right.machine.site == site);
        });
    arrivals[site] =
        cluster.AddTransfer(source.machine, replica.machine, static_cast<double>(size_bytes),
                            deadline, FindTask(source.updates, source_step));
  }
  return arrivals;
}

}  // namespace farpipe
