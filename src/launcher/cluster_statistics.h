#pragma once

#include <map>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "config/config.h"
#include "launcher/network_topology.h"
#include "launcher/step_limit.h"
#include "worker/report.h"

namespace farpipe {

// Adds up the reports of a launch's workers. A killed process loses what it did since its last
// report.
class ClusterStatistics {
 public:
  explicit ClusterStatistics(Config config);

  // Its home stage, and those of its last report.
  std::set<int> GetHostedStages(const WorkerConfig& worker) const;

  // Counts the difference between two consecutive reports of one process.
  void AddReport(const WorkerConfig& worker, const WorkerReport& previous,
                 const WorkerReport& report);

  // The smallest ratio of any boundary and direction; nothing until one has sent bytes.
  // `step_count` is the number of steps that all the bytes belong to. While later steps are in
  // flight it is unknown, and the tokens are counted from the messages that were sent.
  std::optional<double> ComputeMinCompressionRatio(std::optional<int64_t> step_count) const;

  // The fields of summary.json that only `launch` knows, after `step_count` (1 or more) steps.
  // The step limit is that of `members`, the workers at the end with their speeds then.
  nlohmann::json BuildSummary(int64_t step_count, bool is_finished,
                              const std::vector<WorkerConfig>& members,
                              const LinkByteCounts& link_bytes) const;

 private:
  using BytesByKind = std::map<std::string, uint64_t>;
  struct Totals {
    BytesByKind sent_bytes;
    uint64_t forward_count = 0;  // As in StageCounters.
    uint64_t backward_count = 0;
    std::map<std::string, JobTotals> jobs;
    double event_loop_cpu_seconds = 0;
    uint64_t max_resident_bytes = 0;
  };
  enum class Direction : uint8_t { kForward, kBackward };

  std::optional<double> ComputeCompressionRatio(int boundary, Direction direction,
                                                std::optional<int64_t> step_count) const;
  std::vector<StageCost> ComputeStageCosts() const;
  nlohmann::json DescribeBoundaries(std::optional<int64_t> step_count) const;
  nlohmann::json DescribeLinks(int64_t step_count, const LinkByteCounts& link_bytes) const;
  nlohmann::json DescribeCompute(const std::vector<StageCost>& costs, const StepLimit& limit) const;

  Config config_;
  std::map<std::string, std::set<int>> reported_stages_;
  std::vector<Totals> stages_;
  std::map<std::string, Totals> workers_;
  std::map<SitePair, BytesByKind> links_;  // Includes the traffic inside each site.
};

}  // namespace farpipe
