#include "protocol/scheduling/cluster_model.h"

#include <algorithm>
#include <cmath>

#include "stage/stage_context.h"
#include "stage/stage_engine.h"

namespace farpipe {
namespace {

double ComputeMedian(std::vector<double> values, double fallback) {
  if (values.empty()) return fallback;
  std::sort(values.begin(), values.end());
  return (values[(values.size() - 1) / 2] + values[values.size() / 2]) / 2;
}

}  // namespace

double CountStageFlops(const RunDefinition& definition, int stage) {
  const StageShape shape = definition.GetStageShape(Stage(stage));
  // Per token: each layer's two causal products, and every matrix but the embedding.
  size_t multiplication_count = shape.layer_count * shape.GetQuerySize() * shape.sequence_length;
  for (const TensorSpec& tensor : ListTensors(shape)) {
    if (tensor.role == TensorRole::kHiddenMatrix || tensor.role == TensorRole::kHead) {
      multiplication_count += tensor.row_count * tensor.column_count;
    }
  }
  return 6 * static_cast<double>(multiplication_count) * definition.GetTokensPerMicrobatch();
}

ClusterModel CreateClusterModel(const RunDefinition& definition, const RuntimeSettings& settings) {
  const int microbatch_count = definition.training.microbatches;
  ClusterModel cluster{.microbatch_count = microbatch_count,
                       .audits_per_step = settings.audit_every > 0 ? 1.0 / settings.audit_every : 0,
                       .is_synchronous = definition.training.update_delay == 0};
  // An entropy-coded sum of n microbatches takes this many bits per value (journal/planner.md).
  const double sum_bits =
      definition.optimizer.gradient_bits + std::max(std::log2(microbatch_count) - 1, 0.0) - 0.8;
  const auto shared_definition = std::make_shared<RunDefinition>(definition);
  for (int stage = 0; stage < definition.GetStageCount(); ++stage) {
    const StageEngine engine(shared_definition, Digest(), Stage(stage), nullptr);
    const StageContext& context = engine.context();
    const auto value_count = static_cast<double>(context.sum_layout->GetValueCount());
    // A stage without layers still looks up its embedding or passes its boundaries.
    const double work = std::max(CountStageFlops(definition, stage), value_count);
    cluster.stages.push_back(
        {.microbatch_work = work,
         .update_work = work,
         .message_bytes =
             context.output_codec
                 ? static_cast<double>(context.output_codec->layout().forward.message_size_bytes)
                 : 0,
         .sum_bytes = value_count * sum_bits / 8});
  }
  return cluster;
}

void FitClusterModel(const std::vector<std::map<int, ReplicaMeasurement>>& measurements,
                     ClusterModel& cluster) {
  const std::vector<StageWork> estimates = cluster.stages;
  for (int stage = 1; stage < std::ssize(estimates); ++stage) {
    std::vector<double> ratios;
    for (const auto& by_stage : measurements) {
      if (!by_stage.contains(stage) || !by_stage.contains(stage - 1)) continue;
      ratios.push_back(by_stage.at(stage).microbatch_seconds /
                       by_stage.at(stage - 1).microbatch_seconds);
    }
    cluster.stages[stage].microbatch_work =
        cluster.stages[stage - 1].microbatch_work *
        ComputeMedian(ratios,
                      estimates[stage].microbatch_work / estimates[stage - 1].microbatch_work);
  }
  std::vector<double> speeds;
  std::vector<std::vector<double>> update_work(estimates.size());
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
  const double median_speed = ComputeMedian(speeds, estimates.front().microbatch_work);
  for (size_t worker = 0; worker < measurements.size(); ++worker) {
    if (measurements[worker].empty()) cluster.workers[worker].speed = median_speed;
  }
  for (size_t stage = 0; stage < estimates.size(); ++stage) {
    StageWork& model = cluster.stages[stage];
    model.update_work = ComputeMedian(update_work[stage], model.microbatch_work);
  }
}

}  // namespace farpipe
