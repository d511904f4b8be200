#include "planner/simulated_cluster.h"

#include <algorithm>

#include "launcher/local_network.h"

namespace farpipe {
namespace {

// Frame headers and TLS records.
constexpr double kWireOverhead = 1.005;
// Parts stand for the chunks of a transfer; they are larger, to keep the graph small.
constexpr double kPartSeconds = 0.1;
constexpr double kMaxPartCount = 128;

}  // namespace

SimulatedCluster::SimulatedCluster(const std::vector<LinkConfig>& links, const Hardware& hardware)
    : hardware_(hardware), links_(GetLinkProperties(links)) {
  for (const auto& [sites, link] : links_) {
    link_resources_[sites] = graph_.AddResource();
    max_delay_seconds_ = std::max(max_delay_seconds_, link.delay_seconds);
  }
}

SimulatedCluster::Machine SimulatedCluster::AddMachine(const WorkerConfig& worker) {
  return {worker.site, worker.speed * worker.threads, graph_.AddResource(), graph_.AddResource(),
          graph_.AddResource()};
}

SimulatedCluster::TaskId SimulatedCluster::AddCompute(const Machine& machine, double seconds,
                                                      int64_t priority,
                                                      const std::vector<TaskId>& dependencies) {
  return graph_.AddTask({machine.core, std::max(seconds, 0.0) / machine.speed, priority},
                        dependencies);
}

SimulatedCluster::TaskId SimulatedCluster::AddTransfer(const Machine& source,
                                                       const Machine& destination, double bytes,
                                                       int64_t deadline, TaskId dependency) {
  bytes *= kWireOverhead;
  const SitePair sites{source.site, destination.site};
  if (source.site != destination.site) link_bytes_[sites] += bytes;
  const auto link = links_.find(sites);
  if (link == links_.end()) {
    return graph_.AddTask(
        {source.network_interface, bytes * 8e-6 / hardware_.lan_mbit_per_second, deadline},
        {dependency});
  }
  const double seconds = bytes / link->second.bytes_per_second;
  const auto part_count = static_cast<int>(std::clamp(seconds / kPartSeconds, 1.0, kMaxPartCount));
  const TaskGraph::Task part{link_resources_.at(sites), seconds / part_count, deadline,
                             link->second.delay_seconds};
  for (int index = 1; index < part_count; ++index) graph_.AddTask(part, {dependency});
  return graph_.AddTask(part, {dependency});
}

double SimulatedCluster::EstimateTransferSeconds(const Machine& first, const Machine& second,
                                                 double bytes) const {
  const auto link = links_.find({first.site, second.site});
  if (link == links_.end()) return bytes * 8e-6 / hardware_.lan_mbit_per_second;
  return bytes / link->second.bytes_per_second + 2 * link->second.delay_seconds;
}

SimulatedCluster::TaskId SimulatedCluster::AddSave(const Machine& machine, double bytes,
                                                   TaskId dependency) {
  disk_bytes_ += bytes;
  return graph_.AddTask({machine.disk, bytes * 1e-6 / hardware_.disk_megabytes_per_second},
                        {dependency});
}

SimulatedCluster::TaskId SimulatedCluster::AddBarrier(const std::vector<TaskId>& dependencies) {
  return graph_.AddTask({.resource = graph_.AddResource(), .latency_seconds = max_delay_seconds_},
                        dependencies);
}

}  // namespace farpipe
