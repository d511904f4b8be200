#include "monitor/status_report.h"
#include "trainer/optional_json.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

namespace farpipe {
namespace {

using Json = nlohmann::ordered_json;

constexpr int kJsonFormatVersion = 1;
constexpr int kMaxNamedAbsenceMinutes = 10;

using farpipe::ConvertToJson;

Json ConvertToJson(const CommitRecord& record) {
  return {{"step", record.step.value()},
          {"digest", ComputeCommitDigest(record).ToHex()},
          {"loss", record.loss},
          {"validation_loss", ConvertToJson(record.validation_loss)}};
}

Json ConvertToJson(const StageStatus& stage) {
  Json holders = Json::object();
  for (const auto& [step, names] : stage.checkpoint_holders) holders[fmt::to_string(step)] = names;
  return {{"stage", stage.stage.value()},
          {"leader", stage.leader},
          {"waiting_for", stage.waiting_for},
          {"metrics", stage.metrics},
          {"checkpoint_holders", holders}};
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

template <typename T>
Json ConvertToJson(const std::vector<T>& values) {
  Json array = Json::array();
  for (const T& value : values) array.push_back(ConvertToJson(value));
  return array;
}

bool IsBoundaryTraffic(const std::string& kind, bool is_forward) {
  return is_forward ? kind == "activation" || kind == "codec"
                    : kind == "gradient" || kind == "feedback";
}

Json DescribeBoundaries(const StatusReport& report) {
  Json boundaries = Json::array();
  for (Stage boundary; boundary.value() + 1 < std::ssize(report.run.stages); ++boundary) {
    boundaries.push_back(
        {{"boundary", boundary.value()},
         {"forward_ratio", ConvertToJson(report.ComputeCompressionRatio(boundary, true))},
         {"backward_ratio", ConvertToJson(report.ComputeCompressionRatio(boundary + 1, false))}});
  }
  return boundaries;
}

using TableRow = std::vector<std::string>;

std::string FormatTable(const std::vector<TableRow>& rows) {
  std::vector<size_t> widths(rows[0].size());
  for (const TableRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      widths[column] = std::max(widths[column], row[column].size());
    }
  }
  std::string text;
  for (const TableRow& row : rows) {
    for (size_t column = 0; column < row.size(); ++column) {
      text += fmt::format("{:{}}", row[column], widths[column] + 2);
    }
    text.erase(text.find_last_not_of(' ') + 1).push_back('\n');
  }
  return text;
}

std::string FormatWorkers(std::vector<WorkerStatus> workers) {
  std::sort(workers.begin(), workers.end(), [](const auto& left, const auto& right) {
    return std::tie(left.stage, left.name) < std::tie(right.stage, right.name);
  });
  std::vector<TableRow> rows = {{"STAGE", "WORKER", "SITE", "ADDRESS", "STATE", "STEP",
                                 "MICROBATCHES", "TIME EACH", "ERROR"}};
  for (const WorkerStatus& worker : workers) {
    rows.push_back(
        {fmt::to_string(worker.stage), worker.name, worker.site, worker.address, worker.state,
         worker.state_step ? fmt::to_string(*worker.state_step) : "-",
         fmt::format("{}/{}", worker.finished_microbatches, worker.assigned_microbatches),
         worker.microbatch_seconds > 0 ? fmt::format("{:.1f} ms", worker.microbatch_seconds * 1e3)
                                       : "-",
         worker.error});
  }
  return FormatTable(rows);
}

std::string FormatLastCommit(const StatusReport& report) {
  if (!report.run.last_commit) return fmt::format("none of {} steps", report.run.final_step);
  const CommitRecord& commit = *report.run.last_commit;
  std::string text =
      fmt::format("step {} of {}, loss {:.4f}, digest {}", commit.step, report.run.final_step,
                  commit.loss, ComputeCommitDigest(commit).ToHex());
  if (report.seconds_since_commit) {
    text += fmt::format(", {:.1f} s ago", *report.seconds_since_commit);
  }
  return text;
}

}  // namespace

std::optional<double> StatusReport::GetTokensPerSecond() const {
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

std::string FormatStatusJson(const StatusReport& report) {
  const RunStatus& run = report.run;
  const Json json = {{"format_version", kJsonFormatVersion},
                     {"run_id", run.run_id.ToHex()},
                     {"reporter", run.reporter},
                     {"phase", run.phase},
                     {"waiting_for", run.waiting_for},
                     {"final_step", run.final_step.value()},
                     {"last_commit", run.last_commit ? ConvertToJson(*run.last_commit) : Json()},
                     {"seconds_since_commit", ConvertToJson(report.seconds_since_commit)},
                     {"step_seconds", ConvertToJson(report.step_seconds)},
                     {"tokens_per_second", ConvertToJson(report.GetTokensPerSecond())},
                     {"stages", ConvertToJson(run.stages)},
                     {"boundaries", DescribeBoundaries(report)},
                     {"workers", ConvertToJson(run.workers)}};
  // An error text may quote a path that is not UTF-8.
  return json.dump(2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace) + "\n";
}

std::string FormatStopResult(const StatusReport& report) {
  std::string text = fmt::format("Stopped after step {}.\n", report.GetCommittedStep());
  int absent_count = 0;
  for (const WorkerStatus& worker : report.run.workers) {
    if (worker.state != "unreachable") continue;
    if (worker.unreachable_seconds > kMaxNamedAbsenceMinutes * 60) {
      ++absent_count;
    } else {
      text +=
          fmt::format("Worker {} at {} was unreachable{}, and may still be running.\n", worker.name,
                      worker.address, worker.error.empty() ? "" : " (" + worker.error + ")");
    }
  }
  if (absent_count == 0) return text;
  return text + fmt::format("Not listed: {} worker(s) unreachable for more than {} minutes.\n",
                            absent_count, kMaxNamedAbsenceMinutes);
}

std::string FormatStatus(const StatusReport& report) {
  const RunStatus& run = report.run;
  std::vector<TableRow> rows = {
      {"Run:", run.run_id.ToHex()},
      {"Phase:", run.phase + (run.reporter.empty() ? "" : ", as seen by " + run.reporter)},
      {"Last commit:", FormatLastCommit(report)}};
  if (const std::optional<double> tokens_per_second = report.GetTokensPerSecond()) {
    rows.push_back({"Goodput:", fmt::format("{:.0f} tokens/s", *tokens_per_second)});
  }
  if (!run.waiting_for.empty()) rows.push_back({"Waiting for:", run.waiting_for});
  for (const StageStatus& stage : run.stages) {
    if (stage.waiting_for.empty()) continue;
    rows.push_back({fmt::format("  stage {}:", stage.stage), stage.waiting_for});
  }
  if (run.workers.empty()) return FormatTable(rows);
  return fmt::format("{}\n{}", FormatTable(rows), FormatWorkers(run.workers));
}

}  // namespace farpipe
