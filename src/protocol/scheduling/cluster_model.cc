#include "protocol/scheduling/cluster_model.h"

#include <algorithm>
#include <cmath>

#include "base/median.h"
#include "config/stage_flops.h"
#include "protocol/scheduling/standby_planner.h"
#include "stage/stage_context.h"

namespace farpipe {
namespace {

constexpr Duration kStartDelayPerMicrobatch = std::chrono::milliseconds(4);
// A tenth of the time of one core with 1 TFLOP/s.
constexpr double kStartDelayUsPerFlop = 1e-7;
constexpr Duration kMinStartDelay = std::chrono::milliseconds(200);
constexpr Duration kMaxStartDelay = std::chrono::seconds(3);

using Measurements = std::vector<std::map<int, ReplicaMeasurement>>;

// Each stage that shares workers with a fitted one is fitted to it. The others keep their work.
void FitStageWork(const Measurements& measurements, std::vector<StageWork>& stages) {
  std::vector<std::map<int, std::vector<double>>> ratios(stages.size());
  for (const auto& by_stage : measurements) {
    for (const auto& [stage, measurement] : by_stage) {
      for (const auto& [other, other_measurement] : by_stage) {
        ratios[stage][other].push_back(other_measurement.microbatch_seconds /
                                       measurement.microbatch_seconds);
      }
    }
  }
  std::vector<bool> is_fitted(stages.size());
  for (int root = 0; root < std::ssize(stages); ++root) {
    is_fitted[root] = true;
    std::vector<int> queue{root};
    for (size_t index = 0; index < queue.size(); ++index) {
      for (const auto& [other, values] : ratios[queue[index]]) {
        if (is_fitted[other]) continue;
        is_fitted[other] = true;
        stages[other].microbatch_work =
            stages[queue[index]].microbatch_work * ComputeLowerMedian(values);
        queue.push_back(other);
      }
    }
  }
}

}  // namespace

int64_t CountParameters(const RunDefinition& definition, Stage stage) {
  size_t count = 0;
  for (const TensorSpec& tensor : ListTensors(definition.GetStageShape(stage))) {
    count += tensor.row_count * tensor.column_count;
  }
  return static_cast<int64_t>(count);
}

ClusterModel CreateClusterModel(const RunDefinition& definition, const RuntimeSettings& settings) {
  ClusterModel cluster{.microbatch_count = definition.training.microbatches,
                       .audits_per_step = settings.audit_every > 0 ? 1.0 / settings.audit_every : 0,
                       .has_overlapping_steps = definition.training.GetMaxDelay() > 0};
  for (int stage = 0; stage < definition.GetStageCount(); ++stage) {
    // A stage without layers still looks up its embedding or passes its boundaries.
    const StageShape shape = definition.GetStageShape(Stage(stage));
    const double work = std::max(CountStageFlops(definition, stage),
                                 static_cast<double>(shape.hidden_size * shape.hidden_size) *
                                     definition.GetTokensPerMicrobatch());
    cluster.stages.push_back({.microbatch_work = work, .update_work = work});
  }
  return cluster;
}

void SetOutputLinkSeconds(const NodeOptions& options, ClusterModel& cluster) {
  const std::vector<StageBytes> sizes = EstimateStageBytes(options);
  for (size_t stage = 0; stage < sizes.size(); ++stage) {
    for (const LinkConfig& link : options.links) {
      cluster.stages[stage].output_link_seconds[std::minmax(link.sites[0], link.sites[1])] =
          8e-6 * sizes[stage].activation_bytes / link.mbit_per_second;
    }
  }
}

std::vector<ExchangeSeconds> EstimateSumTransfers(const NodeOptions& options) {
  const RunDefinition& definition = *options.definition;
  std::vector<ExchangeSeconds> transfers(options.links.empty() ? 0 : definition.GetStageCount());
  for (int stage = 0; stage < std::ssize(transfers); ++stage) {
    const int64_t bit_count =
        CountParameters(definition, Stage(stage)) * definition.optimizer.gradient_bits;
    const double size_bits = options.sum_sizes_bytes.empty() ? static_cast<double>(bit_count)
                                                             : 8 * options.sum_sizes_bytes[stage];
    for (const LinkConfig& link : options.links) {
      transfers[stage][std::minmax(link.sites[0], link.sites[1])] =
          1e-6 * size_bits / link.mbit_per_second;
    }
  }
  return transfers;
}

Duration ComputeStartDelay(const NodeOptions& options) {
  const RunDefinition& definition = *options.definition;
  const int microbatch_count = definition.training.microbatches;
  double flops = 0;
  for (int stage = 0; stage < definition.GetStageCount(); ++stage) {
    flops += microbatch_count * CountStageFlops(definition, stage);
  }
  Duration delay(static_cast<int64_t>(kStartDelayUsPerFlop * flops));
  if (delay < kMinStartDelay) delay = {};
  if (microbatch_count > options.thresholds.max_small_step_microbatches) {
    delay = std::max(delay, kStartDelayPerMicrobatch * microbatch_count);
  }
  return std::min(delay, kMaxStartDelay);
}

void FitClusterModel(const std::vector<std::map<int, ReplicaMeasurement>>& measurements,
                     ClusterModel& cluster) {
  FitStageWork(measurements, cluster.stages);
  std::vector<double> speeds;
  std::vector<std::vector<double>> update_work(cluster.stages.size());
  for (size_t worker = 0; worker < measurements.size(); ++worker) {
    if (measurements[worker].empty()) continue;
    double work = 0;
    double seconds = 0;
    for (const auto& [stage, measurement] : measurements[worker]) {
      work += cluster.stages[stage].microbatch_work;
      seconds += measurement.microbatch_seconds;
    }
    speeds.push_back(cluster.workers[worker].speed = work / seconds);
    for (const auto& [stage, measurement] : measurements[worker]) {
      if (measurement.update_seconds == 0) continue;
      update_work[stage].push_back(measurement.update_seconds * speeds.back());
    }
  }
  const double median_speed =
      speeds.empty() ? cluster.stages.front().microbatch_work : ComputeLowerMedian(speeds);
  for (size_t worker = 0; worker < measurements.size(); ++worker) {
    if (measurements[worker].empty()) cluster.workers[worker].speed = median_speed;
  }
  for (size_t stage = 0; stage < cluster.stages.size(); ++stage) {
    if (update_work[stage].empty()) continue;
    cluster.stages[stage].update_work = ComputeLowerMedian(update_work[stage]);
  }
}

}  // namespace farpipe
