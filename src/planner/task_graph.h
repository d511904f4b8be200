#pragma once

#include <cstdint>
#include <vector>

namespace farpipe {

// Tasks with dependencies on resources (cores, links, disks) that each run one task at a time. A
// free resource starts its ready task of the lowest priority value, and the oldest of those.
class TaskGraph {
 public:
  using TaskId = int;
  using ResourceId = int;
  static constexpr TaskId kNoTask = -1;  // Ignored as a dependency.

  struct Task {
    ResourceId resource = 0;
    double seconds = 0;
    int64_t priority = 0;
    double latency_seconds = 0;  // From releasing the resource until the task counts as finished.
  };

  ResourceId AddResource() { return resource_count_++; }
  TaskId AddTask(const Task& task, const std::vector<TaskId>& dependencies);
  // Adds a task that finishes when `count` of `dependencies` have.
  TaskId AddQuorum(int count, const std::vector<TaskId>& dependencies);

  // Returns each task's finish time, indexed by TaskId.
  std::vector<double> ComputeFinishTimes() const;
  // Returns the total time of the busiest resource's tasks.
  double ComputeMaxBusySeconds() const;

 private:
  struct Node {
    Task task;
    int dependency_count = 0;
    std::vector<TaskId> successors;
  };

  std::vector<Node> nodes_;
  int resource_count_ = 0;
};

}  // namespace farpipe
