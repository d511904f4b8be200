#include "launcher/cluster_statistics.h"

#include <nlohmann/json.hpp>

#include "config/stage_flops.h"
#include "kernels/peak_flops.h"
#include "trainer/optional_json.h"

namespace farpipe {
namespace {

using Json = nlohmann::json;

template <typename Map>
typename Map::mapped_type GetOrZero(const Map& map, const typename Map::key_type& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? typename Map::mapped_type{} : entry->second;
}

double ComputeMeanSeconds(const JobTotals& totals) {
  return totals.count == 0 ? 0 : totals.cpu_seconds / static_cast<double>(totals.count);
}

// Returns the messages that one direction of a boundary needs for the run's last `step_count`
// steps.
uint64_t CountMessages(const RunDefinition& definition, int64_t step_count, bool is_forward) {
  const TrainingSettings& training = definition.training;
  uint64_t count = step_count * training.microbatches;
  for (int64_t index = 0; is_forward && index < step_count; ++index) {
    if (definition.IsValidationStep(Step(training.steps - index)))
      count += training.validation_microbatches;
  }
  return count;
}

}  // namespace

ClusterStatistics::ClusterStatistics(Config config)
    : config_(std::move(config)), stages_(config_.definition.GetStageCount()) {}

std::set<int> ClusterStatistics::GetHostedStages(const WorkerConfig& worker) const {
  std::set<int> stages = GetOrZero(reported_stages_, worker.name);
  if (worker.stage != kNoHomeStage) stages.insert(worker.stage);
  return stages;
}

void ClusterStatistics::AddReport(const WorkerConfig& worker, const WorkerReport& previous,
                                  const WorkerReport& report) {
  std::set<int>& hosted_stages = reported_stages_[worker.name] = {};
  for (const StateInfo& state : report.states) hosted_stages.insert(state.stage.value());
  for (const auto& [stage, counters] : report.stage_counters) {
    const StageCounters previous_counters = GetOrZero(previous.stage_counters, stage);
    Totals& totals = stages_.at(stage.value());
    totals.forward_count += counters.forward_count - previous_counters.forward_count;
    totals.backward_count += counters.backward_count - previous_counters.backward_count;
    for (const auto& [kind, bytes] : counters.sent_bytes) {
      totals.sent_bytes[kind] += bytes - GetOrZero(previous_counters.sent_bytes, kind);
    }
  }
  Totals& worker_totals = workers_[worker.name];
  worker_totals.event_loop_cpu_seconds +=
      report.event_loop_cpu_seconds - previous.event_loop_cpu_seconds;
  worker_totals.max_resident_bytes =
      std::max(worker_totals.max_resident_bytes, report.max_resident_bytes);
  for (const auto& [site, bytes_by_kind] : report.sent_bytes) {
    const BytesByKind previous_bytes_by_kind = GetOrZero(previous.sent_bytes, site);
    for (const auto& [kind, total_bytes] : bytes_by_kind) {
      const uint64_t bytes = total_bytes - GetOrZero(previous_bytes_by_kind, kind);
      worker_totals.sent_bytes[kind] += bytes;
      links_[{worker.site, site}][kind] += bytes;
    }
  }
  for (const auto& [stage, jobs] : report.jobs) {
    const auto previous_jobs = GetOrZero(previous.jobs, stage);
    for (const auto& [name, totals] : jobs) {
      const JobTotals previous_totals = GetOrZero(previous_jobs, name);
      for (JobTotals* sum : {&stages_.at(stage.value()).jobs[name], &worker_totals.jobs[name]}) {
        sum->count += totals.count - previous_totals.count;
        sum->cpu_seconds += totals.cpu_seconds - previous_totals.cpu_seconds;
      }
    }
  }
}

std::optional<double> ClusterStatistics::ComputeCompressionRatio(
    int boundary, Direction direction, std::optional<int64_t> step_count) const {
  const bool is_forward = direction == Direction::kForward;
  const Totals& sender = stages_[is_forward ? boundary : boundary + 1];
  const uint64_t bytes = GetOrZero(sender.sent_bytes, is_forward ? "activation" : "gradient") +
                         GetOrZero(sender.sent_bytes, is_forward ? "codec" : "feedback") +
                         (is_forward ? GetOrZero(sender.sent_bytes, "validation") : 0);
  const RunDefinition& definition = config_.definition;
  const uint64_t message_count = is_forward ? sender.forward_count : sender.backward_count;
  const uint64_t microbatch_count =
      step_count ? CountMessages(definition, *step_count, is_forward) : message_count;
  if (bytes == 0 || microbatch_count == 0) return std::nullopt;
  return 2.0 * definition.model.hidden_size * definition.GetTokensPerMicrobatch() *
         static_cast<double>(microbatch_count) / static_cast<double>(bytes);
}

std::optional<double> ClusterStatistics::ComputeMinCompressionRatio(
    std::optional<int64_t> step_count) const {
  std::optional<double> minimum;
  for (int boundary = 0; boundary + 1 < std::ssize(stages_); ++boundary) {
    for (const Direction direction : {Direction::kForward, Direction::kBackward}) {
      const std::optional<double> ratio = ComputeCompressionRatio(boundary, direction, step_count);
      if (ratio && (!minimum || *ratio < *minimum)) minimum = ratio;
    }
  }
  return minimum;
}

// Means leave out hedged and audited tasks, which would flatter the step limit.
std::vector<StageCost> ClusterStatistics::ComputeStageCosts() const {
  std::vector<StageCost> costs;
  for (const Totals& stage : stages_) {
    costs.push_back({ComputeMeanSeconds(GetOrZero(stage.jobs, "forward")),
                     ComputeMeanSeconds(GetOrZero(stage.jobs, "backward")),
                     ComputeMeanSeconds(GetOrZero(stage.jobs, "weight_gradient")),
                     ComputeMeanSeconds(GetOrZero(stage.jobs, "update"))});
  }
  return costs;
}

Json ClusterStatistics::DescribeBoundaries(std::optional<int64_t> step_count) const {
  Json boundaries = Json::array();
  for (int boundary = 0; boundary + 1 < std::ssize(stages_); ++boundary) {
    boundaries.push_back(
        {{"forward_ratio",
          ConvertToJson(ComputeCompressionRatio(boundary, Direction::kForward, step_count))},
         {"backward_ratio",
          ConvertToJson(ComputeCompressionRatio(boundary, Direction::kBackward, step_count))}});
  }
  return boundaries;
}

Json ClusterStatistics::DescribeLinks(int64_t step_count, const LinkByteCounts& link_bytes) const {
  Json links = Json::object();
  uint64_t replica_bytes = 0;
  uint64_t cross_site_replica_bytes = 0;
  for (const auto& [sites, bytes_by_kind] : links_) {
    const uint64_t bytes = GetOrZero(bytes_by_kind, "sum") + GetOrZero(bytes_by_kind, "state");
    replica_bytes += bytes;
    Json& link = links[FormatSitePair(sites)] = {{"bytes_by_kind", bytes_by_kind}};
    if (sites.first == sites.second) continue;
    cross_site_replica_bytes += bytes;
    link["wire_bytes"] = GetOrZero(link_bytes, sites);
  }
  return {{"links", links},
          {"replica_bytes_per_step", replica_bytes / step_count},
          {"cross_site_replica_bytes_per_step", cross_site_replica_bytes / step_count}};
}

Json ClusterStatistics::DescribeCompute(const std::vector<StageCost>& costs,
                                        const StepLimit& limit) const {
  Json stages = Json::array();
  double flops = 0;
  double task_seconds = 0;
  for (int stage = 0; stage < std::ssize(costs); ++stage) {
    const StageCost& cost = costs[stage];
    flops += CountStageFlops(config_.definition, stage);
    task_seconds += cost.forward_seconds + cost.backward_seconds + cost.weight_gradient_seconds;
    stages.push_back({{"forward_seconds", cost.forward_seconds},
                      {"backward_seconds", cost.backward_seconds},
                      {"weight_gradient_seconds", cost.weight_gradient_seconds},
                      {"update_seconds", cost.update_seconds},
                      {"limit_seconds", limit.stage_seconds[stage]},
                      {"sent_bytes", stages_[stage].sent_bytes}});
  }
  Json workers = Json::object();
  for (const auto& [name, totals] : workers_) {
    workers[name] = {{"sent_bytes", totals.sent_bytes},
                     {"event_loop_cpu_seconds", totals.event_loop_cpu_seconds},
                     {"max_resident_bytes", totals.max_resident_bytes},
                     {"jobs", Json::object()}};
    for (const auto& [job, job_totals] : totals.jobs) {
      workers[name]["jobs"][job] = {{"count", job_totals.count},
                                    {"cpu_seconds", job_totals.cpu_seconds}};
    }
  }
  return {{"stages", stages},
          {"workers", workers},
          {"model_flops_per_step", flops * config_.definition.training.microbatches},
          {"model_flops_per_core_second", flops / task_seconds},
          {"peak_flops_per_core_second", MeasurePeakFlops(config_.definition.GetNumberFormat())}};
}

Json ClusterStatistics::BuildSummary(int64_t step_count, bool is_finished,
                                     const std::vector<WorkerConfig>& members,
                                     const LinkByteCounts& link_bytes) const {
  std::map<SitePair, double> link_bytes_per_step;
  for (const auto& [sites, bytes] : link_bytes) {
    link_bytes_per_step[sites] = static_cast<double>(bytes) / static_cast<double>(step_count);
  }
  const std::vector<StageCost> costs = ComputeStageCosts();
  Config final_config = config_;
  final_config.cluster.workers = members;
  const StepLimit limit = ComputeStepLimit(final_config, costs, link_bytes_per_step);
  const auto exact_step_count = is_finished ? std::optional(step_count) : std::nullopt;
  Json summary = {
      {"step_limit_seconds", limit.seconds},
      {"bottleneck", limit.bottleneck},
      {"step_limit_with_fill_and_drain_seconds", limit.seconds_with_fill_and_drain},
      {"microbatch_round_trip_seconds", limit.round_trip_seconds},
      {"min_compression_ratio", ConvertToJson(ComputeMinCompressionRatio(exact_step_count))},
      {"boundaries", DescribeBoundaries(exact_step_count)}};
  summary.update(DescribeCompute(costs, limit));
  summary.update(DescribeLinks(step_count, link_bytes));
  for (const auto& [sites, seconds] : limit.link_seconds) {
    summary["links"][FormatSitePair(sites)]["limit_seconds"] = seconds;
  }
  return summary;
}

}  // namespace farpipe
