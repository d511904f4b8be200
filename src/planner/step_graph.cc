#include "planner/step_graph.h"

#include <algorithm>

#include "protocol/network/link_credit.h"

namespace farpipe {

StepGraph::StepGraph(const Config& config, const std::vector<StageProfile>& profiles,
                     const Hardware& hardware, const StartDelays& delays)
    : config(config),
      profiles(profiles),
      boundaries(
          ResolveCompression(config.definition.compression, config.definition.GetPipelineShape())
              .boundaries),
      cluster(config.cluster.links, hardware),
      stages(profiles.size()) {
  std::vector<WorkerConfig> workers = config.cluster.workers;
  std::sort(workers.begin(), workers.end(), [](const auto& left, const auto& right) {
    return std::tie(left.site, left.name) < std::tie(right.site, right.name);
  });
  for (const WorkerConfig& worker : workers) {
    stages[worker.stage].push_back({worker.name, cluster.AddMachine(worker),
                                    ComputeTaskCosts(profiles[worker.stage].tasks, worker)});
  }
  owners = AssignAllStages(workers, profiles, config.definition.training.microbatches, delays);
  for (int stage = 0; stage < GetStageCount(); ++stage) {
    for (const int owner : owners[stage]) ++stages[stage][owner].microbatch_count;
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
  const int64_t priority = phase_index * kPositionCount + rank.position;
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
