#pragma once

#include <map>
#include <string>
#include <vector>

#include "config/config.h"
#include "launcher/network_topology.h"
#include "planner/cost_model.h"
#include "planner/task_graph.h"

namespace farpipe {

// The cores, disks, network interfaces and links of a cluster, as the resources of a TaskGraph.
class SimulatedCluster {
 public:
  using TaskId = TaskGraph::TaskId;

  struct Machine {
    std::string site;
    double speed = 0;
    TaskGraph::ResourceId core = 0;
    TaskGraph::ResourceId disk = 0;
    TaskGraph::ResourceId network_interface = 0;
  };

  SimulatedCluster(const std::vector<LinkConfig>& links, const Hardware& hardware);

  Machine AddMachine(const WorkerConfig& worker);

  // `seconds` is the time at speed 1.
  TaskId AddCompute(const Machine& machine, double seconds, int64_t priority,
                    const std::vector<TaskId>& dependencies);
  // A link sends the ready transfer of the earliest deadline. A long one goes in parts, so that a
  // more urgent one can overtake it.
  TaskId AddTransfer(const Machine& source, const Machine& destination, double bytes,
                     int64_t deadline, TaskId dependency);
  TaskId AddSave(const Machine& machine, double bytes, TaskId dependency);
  TaskId AddQuorum(int count, const std::vector<TaskId>& dependencies) {
    return graph_.AddQuorum(count, dependencies);
  }
  // Finishes when all dependencies have, and the news has crossed the slowest link.
  TaskId AddBarrier(const std::vector<TaskId>& dependencies);

  // The time of a round trip between idle machines that carries `bytes` in all.
  double EstimateTransferSeconds(const Machine& first, const Machine& second, double bytes) const;

  const TaskGraph& graph() const { return graph_; }
  const std::map<SitePair, double>& link_bytes() const { return link_bytes_; }
  double disk_bytes() const { return disk_bytes_; }

 private:
  const Hardware hardware_;
  const std::map<SitePair, LinkProperties> links_;
  TaskGraph graph_;
  std::map<SitePair, TaskGraph::ResourceId> link_resources_;
  double max_delay_seconds_ = 0;
  std::map<SitePair, double> link_bytes_;
  double disk_bytes_ = 0;
};

}  // namespace farpipe
