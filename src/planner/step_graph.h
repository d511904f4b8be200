#pragma once

#include <map>
#include <string>
#include <vector>

#include "planner/cluster_view.h"
#include "planner/simulated_cluster.h"

namespace farpipe {

struct SimulatedReplica {
  using TaskId = TaskGraph::TaskId;

  WorkerName name;
  SimulatedCluster::Machine machine;
  TaskCosts costs;
  int microbatch_count = 0;
  int in_flight_target = 0;  // Forward tasks run this many microbatches ahead of backward tasks.
  int in_flight_limit = 0;   // And at most this many ahead of weight gradients.
  double recomputed_fraction = 0;        // Of its forward tasks, for lack of activation memory.
  std::vector<TaskId> first_forwards;    // By step, if it has microbatches.
  std::vector<TaskId> totals;            // By step.
  std::vector<TaskId> updates;           // By step.
  std::vector<TaskId> weight_gradients;  // Of the step that is being added.
};

struct MicrobatchTasks {
  TaskGraph::TaskId forward = TaskGraph::kNoTask;
  TaskGraph::TaskId backward = TaskGraph::kNoTask;
  TaskGraph::TaskId weight_gradient = TaskGraph::kNoTask;
};

// The tasks of consecutive steps, while they are being added to a SimulatedCluster.
struct StepGraph {
  using TaskId = TaskGraph::TaskId;
  using Arrivals = std::map<std::string, TaskId>;  // By site.

  // A replica runs a ready task of a reduction first, and else that of the earliest step, phase and
  // position.
  enum class Phase : uint8_t { kReduction, kPipeline, kDeferred, kAudit, kCount };
  struct Rank {
    Phase phase;
    int position = 0;
  };

  // The arguments must outlive the graph.
  StepGraph(const Config& config, const std::vector<StageProfile>& profiles,
            const Hardware& hardware, const ClusterView& view, const Assignment& assignment);

  int GetStageCount() const { return static_cast<int>(stages.size()); }
  SimulatedReplica& GetOwner(int stage, int microbatch) {
    return stages[stage][assignment.owners[stage][microbatch]];
  }
  // `stage` and `microbatch` are those of the object's key.
  int64_t GetDeadline(ObjectKind kind, int stage, int microbatch = 0) const;

  TaskId AddCompute(const SimulatedReplica& replica, double seconds, Rank rank,
                    const std::vector<TaskId>& dependencies);
  // Sends a part of the state of `source_stage` after `source_step` once to each site of `stage`.
  Arrivals AddSynchronization(int source_stage, int source_step, int stage, size_t size_bytes);

  const Config& config;
  const std::vector<StageProfile>& profiles;
  const ClusterView& view;
  const Assignment& assignment;
  const std::vector<BoundaryLayout> boundaries;
  SimulatedCluster cluster;
  std::vector<std::vector<SimulatedReplica>> stages;              // Each sorted by site and name.
  std::vector<std::vector<std::vector<MicrobatchTasks>>> passes;  // By step, stage and microbatch.
  std::vector<TaskId> commits;                                    // By step.
  int step = 0;  // The one that is being added, from 0.
};

// Returns kNoTask for a negative `index`.
inline TaskGraph::TaskId FindTask(const std::vector<TaskGraph::TaskId>& tasks, int index) {
  return index >= 0 ? tasks[index] : TaskGraph::kNoTask;
}

}  // namespace farpipe
