#include "planner/task_graph.h"

#include <algorithm>
#include <queue>
#include <tuple>

namespace farpipe {
namespace {

template <typename T>
using MinHeap = std::priority_queue<T, std::vector<T>, std::greater<>>;

// At equal times, all tasks become ready before a resource chooses among them.
enum class EventKind : char { kFinishTask, kFreeResource };

}  // namespace

TaskGraph::TaskId TaskGraph::AddTask(const Task& task, const std::vector<TaskId>& dependencies) {
  const auto id = static_cast<TaskId>(nodes_.size());
  nodes_.push_back({task});
  for (const TaskId dependency : dependencies) {
    if (dependency == kNoTask) continue;
    nodes_[dependency].successors.push_back(id);
    ++nodes_[id].dependency_count;
  }
  return id;
}

TaskGraph::TaskId TaskGraph::AddQuorum(int count, const std::vector<TaskId>& dependencies) {
  const TaskId id = AddTask({AddResource()}, dependencies);
  nodes_[id].dependency_count = count;
  return id;
}

std::vector<double> TaskGraph::ComputeFinishTimes() const {
  std::vector<double> finish_times(nodes_.size());
  std::vector<int> missing_counts;
  std::vector<MinHeap<std::pair<int64_t, TaskId>>> ready_tasks(resource_count_);
  std::vector<bool> is_idle(resource_count_, true);
  MinHeap<std::tuple<double, EventKind, int>> events;  // With the task's or the resource's ID.

  const auto make_ready = [&](TaskId id, double time) {
    const Task& task = nodes_[id].task;
    ready_tasks[task.resource].emplace(task.priority, id);
    if (is_idle[task.resource]) events.emplace(time, EventKind::kFreeResource, task.resource);
    is_idle[task.resource] = false;
  };
  for (const Node& node : nodes_) {
    if (node.dependency_count == 0) make_ready(static_cast<TaskId>(missing_counts.size()), 0);
    missing_counts.push_back(node.dependency_count);
  }
  while (!events.empty()) {
    const auto [time, kind, id] = events.top();
    events.pop();
    if (kind == EventKind::kFinishTask) {
      finish_times[id] = time;
      for (const TaskId successor : nodes_[id].successors) {
        if (--missing_counts[successor] == 0) make_ready(successor, time);
      }
    } else if (ready_tasks[id].empty()) {
      is_idle[id] = true;
    } else {
      const TaskId next = ready_tasks[id].top().second;
      ready_tasks[id].pop();
      const Task& task = nodes_[next].task;
      events.emplace(time + task.seconds, EventKind::kFreeResource, id);
      events.emplace(time + task.seconds + task.latency_seconds, EventKind::kFinishTask, next);
    }
  }
  return finish_times;
}

double TaskGraph::ComputeMaxBusySeconds() const {
  std::vector<double> busy_seconds(resource_count_);
  double max_seconds = 0;
  for (const Node& node : nodes_) {
    max_seconds = std::max(max_seconds, busy_seconds[node.task.resource] += node.task.seconds);
  }
  return max_seconds;
}

}  // namespace farpipe
