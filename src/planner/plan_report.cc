#include "planner/plan_report.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <nlohmann/json.hpp>

#include "base/text_file.h"
#include "config/loss_estimate.h"
#include "config/method_description.h"
#include "config/ratio_notice.h"

namespace farpipe {
namespace {

using Json = nlohmann::json;

constexpr double kSecondsPerDay = 86400;

// Returns the key and the address of each time in `profile`.
template <typename Profile>
auto ListTaskTimes(Profile& profile) {
  return std::array{std::pair("forward_seconds", &profile.tasks.forward_seconds),
                    std::pair("backward_seconds", &profile.tasks.backward_seconds),
                    std::pair("weight_gradient_seconds", &profile.tasks.weight_gradient_seconds),
                    std::pair("update_seconds", &profile.tasks.update_seconds),
                    std::pair("sum_encoding_seconds", &profile.encode_seconds),
                    std::pair("compact_sum_encoding_seconds", &profile.compact_seconds),
                    std::pair("sum_merging_seconds", &profile.merge_seconds)};
}

Json DescribeStages(const Config& config, const Prediction& prediction) {
  const RunDefinition& definition = config.definition;
  const std::vector<BoundaryLayout> boundaries =
      ResolveCompression(definition.compression, definition.GetPipelineShape()).boundaries;
  const std::vector<int> single_replica_stages = ListSingleReplicaStages(prediction);
  Json stages = Json::array();
  for (int stage = 0; stage < definition.GetStageCount(); ++stage) {
    const StageProfile& profile = prediction.profiles[stage];
    Json& entry = stages[stage] = {{"layers", definition.model.layers_per_stage[stage]},
                                   {"limit_seconds", prediction.limit.stage_seconds[stage]},
                                   {"state_bytes", profile.state_bytes}};
    for (const auto& [key, seconds] : ListTaskTimes(profile)) entry[key] = *seconds;
    if (stage == std::ssize(boundaries)) break;
    const bool is_audited = std::ranges::count(single_replica_stages, stage + 1) == 0;
    entry["output_ratio"] = ComputeReachedRatio(definition, boundaries[stage],
                                                is_audited ? Auditing::kOn : Auditing::kOff);
  }
  for (const WorkerConfig& worker : config.cluster.workers) {
    for (const int stage : prediction.hosted_stages.at(worker.name)) {
      stages[stage]["workers_by_site"][worker.site].push_back(worker.name);
    }
  }
  return stages;
}

std::vector<int> ListLaggingReplicaStages(const Prediction& prediction) {
  std::vector<int> stages;
  stages.reserve(prediction.withdrawn_replica_counts.size());
  for (const auto& [stage, count] : prediction.withdrawn_replica_counts) stages.push_back(stage);
  return stages;
}

Json DescribeSiteLosses(const Prediction& prediction) {
  Json losses = Json::object();
  for (const PredictedSiteLoss& loss : prediction.site_losses) {
    Json& entry = losses[loss.site] = {{"lost_stages", loss.lost_stages}};
    if (loss.step_seconds) entry["step_seconds"] = *loss.step_seconds;
    if (loss.recovery_seconds) entry["recovery_seconds"] = *loss.recovery_seconds;
    if (!loss.takeover_step_seconds) continue;
    entry["takeover"] = {{"step_seconds", *loss.takeover_step_seconds},
                         {"max_stage_count", loss.max_stage_count},
                         {"needs_token_files", loss.lost_stages.front() == 0}};
  }
  return losses;
}

std::string FormatMethod(const Json& plan) {
  if (plan["simulated_workers"] == 0) {
    return "  the step is too long to simulate, so its time is a formula's and probably too "
           "short\n";
  }
  const size_t memory_mib = plan.value("memory_mib", size_t{0});
  return fmt::format(
      "  simulated with {} workers and {} microbatches\n"
      "  memory: {}; audits, moves and evictions add {:.0f}% to the forward passes\n",
      plan["simulated_workers"].get<int>(), plan["simulated_microbatches"].get<int>(),
      memory_mib > 0 ? fmt::format("{} MiB per machine", memory_mib) : "unlimited",
      100 * (plan["forward_pass_factor"].get<double>() - 1));
}

std::string FormatScheduling(const Json& plan) {
  std::string text;
  std::vector<std::string> shares;
  for (const auto& share : plan["microbatches_by_site"].items()) {
    shares.push_back(fmt::format("{} in {}", share.value().get<int>(), share.key()));
  }
  if (!shares.empty()) text += fmt::format("  microbatches: {}\n", fmt::join(shares, ", "));
  return text;
}

std::string FormatStages(const Json& stages) {
  constexpr size_t kMaxListedWorkers = 6;
  std::string text = "  stage  layers  limit, s  state, MB  ratio  workers\n";
  for (size_t stage = 0; stage < stages.size(); ++stage) {
    const Json& entry = stages[stage];
    std::vector<std::string> groups;
    for (const auto& site : entry["workers_by_site"].items()) {
      const std::vector<std::string> names = site.value();
      groups.push_back(names.size() > kMaxListedWorkers
                           ? fmt::format("{}: {} workers", site.key(), names.size())
                           : fmt::format("{}: {}", site.key(), fmt::join(names, " ")));
    }
    text += fmt::format(
        "  {:5}  {:6}  {:8.2f}  {:9.1f}  {:>5}  {}\n", stage, entry["layers"].get<int>(),
        entry["limit_seconds"].get<double>(), entry["state_bytes"].get<double>() / 1e6,
        entry.contains("output_ratio") ? fmt::format("{:.2f}", entry["output_ratio"].get<double>())
                                       : "",
        fmt::join(groups, "; "));
  }
  return text;
}

std::string FormatWorkerUse(const Json& plan) {
  std::string text;
  if (const std::vector<int> stages = plan["single_replica_stages"]; !stages.empty()) {
    text += fmt::format(
        "  one replica only: stage {}, so the loss of one machine can stall the run; two per stage "
        "need {} machines\n",
        fmt::join(stages, ", "), 2 * plan["stages"].size());
  }
  if (const std::vector<int> stages = plan["lagging_replica_stages"]; !stages.empty()) {
    text += fmt::format(
        "  the links cannot keep every replica of stage {} current, so a site becomes a standby\n",
        fmt::join(stages, ", "));
  }
  if (const std::vector<std::string> names = plan["relay_workers"]; !names.empty()) {
    text += fmt::format("  without a stage, so that their site relays for a slow link: {}\n",
                        fmt::join(names, " "));
  }
  if (const auto names = plan.value("unused_workers", std::vector<std::string>()); !names.empty()) {
    text += fmt::format("  unused, because they would not shorten the step: {}\n",
                        fmt::join(names, " "));
  }
  return text;
}

std::string FormatSiteLoss(const std::string& site, const Json& loss) {
  if (loss.contains("step_seconds")) {
    return fmt::format("  without {}: the run continues at {:.2f} s per step\n", site,
                       loss["step_seconds"].get<double>());
  }
  if (const Json takeover = loss.value("takeover", Json()); !takeover.is_null()) {
    return fmt::format(
        "  without {}: the other sites take over stage {}, at {:.2f} s per step, if workers there "
        "have the memory for {} stages{}\n",
        site, fmt::join(loss["lost_stages"].get<std::vector<int>>(), ", "),
        takeover["step_seconds"].get<double>(), takeover["max_stage_count"].get<int>(),
        takeover["needs_token_files"] ? " and the token files" : "");
  }
  return fmt::format(
      "  without {}: the run stalls on stage {}, because runtime.rebalance_delay_ms is 0; on empty "
      "machines it recovers within {:.1f} min\n",
      site, fmt::join(loss["lost_stages"].get<std::vector<int>>(), ", "),
      loss["recovery_seconds"].get<double>() / 60);
}

}  // namespace

Json DescribePlan(const Config& config, const Prediction& prediction) {
  Json links = Json::object();
  for (const auto& [sites, bytes] : prediction.link_bytes) {
    const auto limit = prediction.limit.link_seconds.find(sites);
    links[FormatSitePair(sites)] = {
        {"bytes_per_step", bytes},
        {"busy_seconds",
         prediction.link_seconds.contains(sites) ? prediction.link_seconds.at(sites) : 0},
        {"limit_seconds", limit == prediction.limit.link_seconds.end() ? 0 : limit->second}};
  }
  const std::optional<double> loss_gap = EstimateLossGapPercent(config.definition);
  return {{"step_seconds", prediction.step_seconds},
          {"simulated_workers", prediction.simulated_worker_count},
          {"simulated_microbatches", prediction.simulated_microbatch_count},
          {"forward_pass_factor", prediction.forward_pass_factor},
          {"method", IsSubspaceModel(config.definition) ? "subspace" : "standard_model"},
          {"method_description", DescribeMethod(config.definition)},
          {"loss_gap_percent", loss_gap ? Json(*loss_gap) : Json()},
          {"tokens_per_second",
           static_cast<double>(config.definition.GetTokensPerStep()) / prediction.step_seconds},
          {"steps", config.definition.training.steps},
          {"days", prediction.total_seconds / kSecondsPerDay},
          {"step_limit_seconds", prediction.limit.seconds},
          {"bottleneck", prediction.limit.bottleneck},
          {"disk_bytes_per_step", prediction.disk_bytes},
          {"stages", DescribeStages(config, prediction)},
          {"single_replica_stages", ListSingleReplicaStages(prediction)},
          {"links", links},
          {"snapshot_interval_steps", config.runtime.snapshot_every},
          {"mirror_interval_steps", prediction.mirror_interval_steps},
          {"microbatches_by_site", prediction.site_shares},
          {"relay_workers", prediction.relay_workers},
          {"lagging_replica_stages", ListLaggingReplicaStages(prediction)},
          {"site_losses", DescribeSiteLosses(prediction)}};
}

std::vector<StageProfile> ReadStageProfiles(const std::filesystem::path& path,
                                            const RunDefinition& definition) try {
  const Json stages = Json::parse(ReadTextFile(path)).at("stages");
  std::vector<int> layer_counts;
  for (const Json& stage : stages) layer_counts.push_back(stage.at("layers"));
  if (layer_counts != definition.model.layers_per_stage) {
    throw Error("{} has stages of [{}] layers, but model.layers_per_stage is [{}]", path.string(),
                fmt::join(layer_counts, ", "), fmt::join(definition.model.layers_per_stage, ", "));
  }
  std::vector<StageProfile> profiles = EstimateStageProfiles(definition, 1);
  for (size_t stage = 0; stage < profiles.size(); ++stage) {
    for (const auto& [key, seconds] : ListTaskTimes(profiles[stage])) {
      *seconds = stages.at(stage).at(key);
      if (*seconds < 0) throw Error("{}: {} of stage {} is negative", path.string(), key, stage);
    }
  }
  return profiles;
} catch (const Json::exception& error) {
  throw Error("{} is not the output of `farpipe plan --json`: {}", path.string(), error.what());
}

size_t ReadProfileMemoryMib(const std::filesystem::path& path) {
  const Json plan = Json::parse(ReadTextFile(path), nullptr, /*allow_exceptions=*/false);
  // ReadStageProfiles reports a malformed file.
  return plan.contains("memory_mib") && plan["memory_mib"].is_number_unsigned()
             ? plan["memory_mib"].get<size_t>()
             : 0;
}

std::string FormatPlan(const Json& plan) {
  const auto get_number = [&](const char* key) { return plan[key].get<double>(); };
  const double days = get_number("days");
  std::string text = fmt::format(
      "  {:.2f} s per step, {:.0f} tokens/s, {} for {} steps\n"
      "  bottleneck: {}, which needs {:.2f} s\n",
      get_number("step_seconds"), get_number("tokens_per_second"),
      days >= 1 ? fmt::format("{:.1f} days", days) : fmt::format("{:.2f} hours", days * 24),
      plan["steps"].get<int64_t>(), plan["bottleneck"].get<std::string>(),
      get_number("step_limit_seconds"));
  text += FormatMethod(plan) + FormatScheduling(plan) + FormatStages(plan["stages"]);
  text += FormatWorkerUse(plan);
  text += fmt::format("  method: {}\n", plan["method_description"].get<std::string>());
  text += plan["loss_gap_percent"].is_null()
              ? "  loss: not measured for these compression settings\n"
              : fmt::format("  loss: about {:.1f}% above uncompressed training\n",
                            get_number("loss_gap_percent"));
  for (const auto& link : plan["links"].items()) {
    text += fmt::format("  link {}: {:.1f} MB per step, busy for {:.2f} s\n", link.key(),
                        link.value()["bytes_per_step"].get<double>() / 1e6,
                        link.value()["busy_seconds"].get<double>());
  }
  if (get_number("mirror_interval_steps") > get_number("snapshot_interval_steps")) {
    text += fmt::format(
        "  mirrors: the links can carry a snapshot only every {:.0f} steps, although "
        "checkpoint.snapshot_every is {:.0f}\n",
        get_number("mirror_interval_steps"), get_number("snapshot_interval_steps"));
  }
  const double disk_bytes = get_number("disk_bytes_per_step");
  text += fmt::format("  disks: {:.1f} MB per step and {:.1f} TB per day, over all workers\n",
                      disk_bytes / 1e6,
                      disk_bytes / get_number("step_seconds") * kSecondsPerDay / 1e12);
  for (const auto& loss : plan["site_losses"].items()) {
    text += FormatSiteLoss(loss.key(), loss.value());
  }
  return text;
}

}  // namespace farpipe
