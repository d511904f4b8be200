#include "status/status_report.h"
#include "trainer/optional_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>
#include <set>

#include "status/status_document.h"
#include "trainer/run_progress.h"

namespace farpipe {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kJsonFormatVersion = 1;

using farpipe::ConvertToJson;

Json ConvertToJson(const CommitRecord& record) {
  return {{"step", record.step.value()},
          {"digest", ComputeCommitDigest(record).ToHex()},
          {"loss", record.loss},
          {"validation_loss", ConvertToJson(record.validation_loss)}};
}

Json ConvertToJson(const std::vector<Step>& steps) {
  Json array = Json::array();
  for (const Step step : steps) array.push_back(step.value());
  return array;
}

Json ConvertToJson(const StageStatus& stage) {
  Json holders = Json::object();
  for (const auto& [step, names] : stage.checkpoint_holders) holders[fmt::to_string(step)] = names;
  Json standbys = Json::object();
  for (const auto& [name, step] : stage.standby_steps) {
    standbys[name] = step ? Json(step->value()) : Json();
  }
  return {{"stage", stage.stage.value()},
          {"leader", stage.leader},
          {"waiting_for", stage.waiting_for},
          {"metrics", stage.metrics},
          {"checkpoint_holders", holders},
          {"standbys", standbys},
          {"unmirrored_steps", ConvertToJson(stage.unmirrored_steps)},
          {"is_stale", stage.is_stale},
          {"has_single_copy", stage.has_single_copy},
          {"lost_pins", ConvertToJson(stage.lost_pins)}};
}

Json ConvertToJson(const WorkerStatus& worker) {
  Json hosted_stages = Json::array();
  for (const Stage stage : worker.hosted_stages) hosted_stages.push_back(stage.value());
  return {{"name", worker.name},
          {"stage", worker.stage.value()},
          {"hosted_stages", hosted_stages},
          {"site", worker.site},
          {"address", worker.address},
          {"state", worker.state},
          {"error", worker.error},
          {"unreachable_seconds", worker.unreachable_seconds},
          {"state_step", worker.state_step ? Json(worker.state_step->value()) : Json()},
          {"microbatch_seconds", worker.microbatch_seconds},
          {"assigned_microbatches", worker.assigned_microbatches},
          {"finished_microbatches", worker.finished_microbatches},
          {"sent_bytes", worker.sent_bytes}};
}

Json ConvertToJson(const ReplicaStatus& replica) {
  return {{"stage", replica.stage.value()},
          {"microbatch_seconds", replica.microbatch_seconds},
          {"assigned_microbatches", replica.assigned_microbatches},
          {"finished_microbatches", replica.finished_microbatches}};
}

Json ConvertToJson(const SiteLoss& loss) {
  return {{"site", loss.site},
          {"is_survivable", loss.obstacle.empty()},
          {"obstacle", loss.obstacle},
          {"resume_step", loss.resume_step.value()}};
}

template <typename T>
Json ConvertToJson(const std::vector<T>& values) {
  Json array = Json::array();
  for (const T& value : values) array.push_back(ConvertToJson(value));
  return array;
}

bool IsBoundaryTraffic(const std::string& kind, bool is_forward) {
  return is_forward ? kind == "activation" || kind == "validation" || kind == "codec"
                    : kind == "gradient" || kind == "feedback";
}

Json DescribeBoundaries(const StatusReport& report) {
  Json boundaries = Json::array();
  for (Stage boundary; boundary.value() + 1 < std::ssize(report.run.stages); ++boundary) {
    const auto creep = report.run.boundary_creep.find(boundary);
    boundaries.push_back(
        {{"boundary", boundary.value()},
         {"creep", creep != report.run.boundary_creep.end() ? creep->second : ""},
         {"target_ratio", ConvertToJson(report.target_ratios.at(boundary.value()))},
         {"forward_ratio", ConvertToJson(report.ComputeCompressionRatio(boundary, true))},
         {"backward_ratio", ConvertToJson(report.ComputeCompressionRatio(boundary + 1, false))}});
  }
  return boundaries;
}

// Names one pair of workers for each direction. A report may be older than the loss of its peer.
Json DescribeRelayedLinks(const RunStatus& run) {
  Json links = Json::array();
  std::set<std::pair<std::string, std::string>> directions;
  for (const WorkerStatus& worker : run.workers) {
    for (const auto& [site, peer] : worker.relayed_peers) {
      if (!run.conditions.contains(peer) || !directions.emplace(worker.site, site).second) continue;
      links.push_back({{"source_site", worker.site},
                       {"destination_site", site},
                       {"source_worker", worker.name},
                       {"destination_worker", peer}});
    }
  }
  return links;
}

Json DescribeForks(const std::vector<ForkSummary>& line) {
  Json forks = Json::array();
  for (size_t index = 1; index < line.size(); ++index) {
    const ForkSummary& run = line[index];
    forks.push_back({{"step", run.fork_step.value()},
                     {"run_id", run.run_id.ToHex()},
                     {"changes", run.changes}});
  }
  return forks;
}

Json DescribeArchive(const ArchiveStatus& archive) {
  if (archive.location.empty()) return {};
  Json steps = Json::array();
  for (const auto& [run_index, step] : archive.steps) {
    steps.push_back({{"run_index", run_index}, {"step", step.value()}});
  }
  return {{"location", archive.location},
          {"is_off_site", archive.is_off_site},
          {"is_listed", archive.is_listed},
          {"has_record", archive.has_record},
          {"newest_step", archive.newest_step.value()},
          {"snapshot_step", archive.snapshot_step.value()},
          {"is_behind", archive.is_behind},
          {"steps", steps},
          {"missing_permanent_steps",
           ConvertToJson(std::vector<Step>(archive.missing_permanent_steps.begin(),
                                           archive.missing_permanent_steps.end()))},
          {"error", archive.error},
          {"command_error", archive.command_error}};
}

Json DescribeLinks(const std::vector<LinkStatus>& links) {
  Json array = Json::array();
  for (const LinkStatus& link : links) {
    array.push_back({{"source_site", link.source_site},
                     {"destination_site", link.destination_site},
                     {"max_mbit_per_second", link.bytes_per_second * 8e-6}});
  }
  return array;
}

// A step that the current run has passed only awaits the next mirrored snapshot.
Json DescribeUnlistedSteps(const StatusReport& report) {
  Json steps = Json::array();
  for (const auto& [run_index, step] : report.run.unlisted_steps) {
    if (step > report.GetCommittedStep())
      steps.push_back({{"run", run_index}, {"step", step.value()}});
  }
  return steps;
}

}  // namespace

void StatusReport::FillFromConfig(const Config& config) {
  const RunDefinition& definition = config.definition;
  run.final_step = Step(definition.training.steps);
  tokens_per_step = definition.GetTokensPerStep();
  uncompressed_message_bytes =
      int64_t{2} * definition.GetTokensPerMicrobatch() * definition.model.hidden_size;
  // The node of a fork has the ID of the original run.
  if (config.history.size() > 1) {
    run.run_id = config.history.back().run_id;
    if (line.empty()) line = SummarizeLine(config.history);
  }
  const BoundarySettings& defaults = definition.compression.defaults;
  auto overrides = definition.compression.boundaries;
  for (int boundary = 0; boundary + 1 < definition.GetStageCount(); ++boundary) {
    const BoundarySettings& own = overrides[boundary];
    const bool is_enforced = own.rank + defaults.rank == 0 || own.bits + defaults.bits == 0;
    const double ratio = own.ratio > 0 ? own.ratio : defaults.ratio;
    target_ratios.push_back(is_enforced && ratio > 1 ? std::optional(ratio) : std::nullopt);
  }
  if (!run.last_commit || GetCommittedStep() < Step(definition.origin.fork.step)) return;
  const RunProgress progress =
      ComputeRunProgress(config, GetCommittedStep(), run.train_token_count);
  learning_rate = progress.learning_rate;
  token_count = progress.token_count;
  epoch_count = progress.epoch_count;
}

std::optional<double> StatusReport::GetTokensPerSecond() const {
  if (is_overdue || run.phase == "stalled" || run.phase == "unresponsive" ||
      run.phase == "not_running" || run.phase == kPausedState) {
    return 0;
  }
  if (!step_seconds) return std::nullopt;
  return static_cast<double>(tokens_per_step) / *step_seconds;
}

std::optional<double> StatusReport::ComputeCompressionRatio(Stage sender, bool is_forward) const {
  uint64_t message_count = 0;
  uint64_t total_bytes = 0;
  for (const WorkerStatus& worker : run.workers) {
    const auto counters = worker.stage_counters.find(sender);
    if (counters == worker.stage_counters.end()) continue;
    message_count += is_forward ? counters->second.forward_count : counters->second.backward_count;
    for (const auto& [kind, bytes] : counters->second.sent_bytes) {
      if (IsBoundaryTraffic(kind, is_forward)) total_bytes += bytes;
    }
  }
  if (message_count == 0 || total_bytes == 0) return std::nullopt;
  return static_cast<double>(message_count * uncompressed_message_bytes) /
         static_cast<double>(total_bytes);
}

StatusDocument CreateStatusDocument(const StatusReport& report) {
  const RunStatus& run = report.run;
  const auto& validation = report.last_validation;
  StatusDocument status = {
      {"format_version", kJsonFormatVersion},
      {"run_id", run.run_id.ToHex()},
      {"forks", DescribeForks(report.line)},
      {"reporter", run.reporter},
      {"reporter_version", report.version},
      {"phase", run.phase},
      {"waiting_for", run.waiting_for},
      {"new_run", report.new_run_notice},
      {"final_step", run.final_step.value()},
      {"last_commit", run.last_commit ? ConvertToJson(*run.last_commit) : Json()},
      {"last_computed", run.last_agreed ? ConvertToJson(*run.last_agreed) : Json()},
      {"validation_step", validation ? Json(validation->step.value()) : Json()},
      {"validation_loss", validation ? ConvertToJson(validation->validation_loss) : Json()},
      {"loss_creep", report.loss_creep},
      {"learning_rate", ConvertToJson(report.learning_rate)},
      {"tokens_seen", report.token_count ? Json(*report.token_count) : Json()},
      {"epochs", ConvertToJson(report.epoch_count)},
      {"seconds_since_commit", ConvertToJson(report.seconds_since_commit)},
      {"is_overdue", report.is_overdue},
      {"step_seconds", ConvertToJson(report.step_seconds)},
      {"tokens_per_second", ConvertToJson(report.GetTokensPerSecond())},
      {"stages", ConvertToJson(run.stages)},
      {"site_losses", ConvertToJson(run.site_losses)},
      {"archive", DescribeArchive(report.archive)},
      {"unmirrored_abandoned_pins", run.unmirrored_abandoned_pins},
      {"lost_abandoned_pins", run.lost_abandoned_pins},
      {"unlisted_abandoned_steps", DescribeUnlistedSteps(report)},
      {"unaudited_exclusions", run.unaudited_exclusions},
      {"boundaries", DescribeBoundaries(report)},
      {"links", DescribeLinks(run.links)},
      {"relayed_links", DescribeRelayedLinks(run)},
      {"workers", ConvertToJson(run.workers)},
      {"departed_workers", ConvertToJson(run.departed_workers)}};
  for (Json& worker : status.at("workers")) {
    const auto found = run.conditions.find(worker.at("name"));
    const auto condition = found != run.conditions.end() ? found->second : WorkerCondition();
    worker["has_disk_error"] = condition.has_disk_error;
    worker["relative_speed"] = condition.relative_speed;
    const auto replicas = run.replicas.find(worker.at("name"));
    worker["replicas"] =
        replicas != run.replicas.end() ? ConvertToJson(replicas->second) : Json::array();
  }
  status["rival_runs"] = Json::object();
  status["rival_run_reports"] = Json::object();
  for (const auto& [name, run] : report.conflicting_runs) {
    status["rival_runs"][run.run_id.ToHex()].push_back(name);
    status["rival_run_reports"][run.run_id.ToHex()] = {{"message", run.message},
                                                       {"advice", run.advice}};
  }
  AddDiagnosis(status);
  return status;
}

}  // namespace farpipe
