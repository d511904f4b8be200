#include "planner/task_graph.h"

#include <gmock/gmock.h>

namespace farpipe {
namespace {

TEST(TaskGraphTest, RunsByPriorityAndReleasesTheResourceBeforeTheLatency) {
  TaskGraph graph;
  const TaskGraph::ResourceId link = graph.AddResource();
  const TaskGraph::ResourceId core = graph.AddResource();
  graph.AddTask({.resource = link, .seconds = 2, .priority = 1}, {});
  const TaskGraph::TaskId urgent =
      graph.AddTask({.resource = link, .seconds = 1, .latency_seconds = 10}, {TaskGraph::kNoTask});
  graph.AddTask({.resource = core, .seconds = 4}, {urgent});
  graph.AddTask({.resource = core, .seconds = 5, .priority = 9}, {});
  EXPECT_THAT(graph.ComputeFinishTimes(), ::testing::ElementsAre(3, 11, 15, 5));
  EXPECT_EQ(graph.ComputeMaxBusySeconds(), 9);
}

TEST(TaskGraphTest, QuorumIgnoresTheSlowestDependencies) {
  TaskGraph graph;
  std::vector<TaskGraph::TaskId> tasks;
  for (const double seconds : {5, 1, 3})
    tasks.push_back(graph.AddTask({graph.AddResource(), seconds}, {}));
  const TaskGraph::TaskId quorum = graph.AddQuorum(2, tasks);
  EXPECT_EQ(graph.ComputeFinishTimes()[quorum], 3);
}

}  // namespace
}  // namespace farpipe
