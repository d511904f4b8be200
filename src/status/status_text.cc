// A StatusDocument as text.

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <map>
#include <set>

#include "protocol/status.h"
#include "protocol/storage/disk.h"
#include "status/status_document.h"

namespace farpipe {
namespace {

using Json = StatusDocument;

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

// A string without quotes, a list with commas, and "-" for null.
std::string FormatValue(const Json& value) {
  if (value.is_null()) return "-";
  if (value.is_string()) return value;
  if (!value.is_array()) return value.dump();
  std::string text;
  for (const Json& element : value) text += (text.empty() ? "" : ",") + element.dump();
  return text;
}

std::string FormatWorkers(const Json& workers) {
  std::vector<TableRow> rows = {{"STAGE", "WORKER", "SITE", "ADDRESS", "STATE", "STEP",
                                 "MICROBATCHES", "TIME EACH", "ERROR"}};
  for (const Json& worker : workers) {
    const Json hosted_stages = worker.value("hosted_stages", Json());
    TableRow row = {FormatValue(hosted_stages.empty() ? worker.at("stage") : hosted_stages)};
    for (const char* key : {"name", "site", "address", "state", "state_step"}) {
      row.push_back(FormatValue(worker.at(key)));
    }
    row.push_back(fmt::format("{}/{}", worker.value("finished_microbatches", 0),
                              worker.value("assigned_microbatches", 0)));
    const double seconds = worker.at("microbatch_seconds");
    row.push_back(seconds > 0 ? fmt::format("{:.1f} ms", seconds * 1e3) : "-");
    row.push_back(worker.at("error"));
    rows.push_back(std::move(row));
  }
  return FormatTable(rows);
}

// Returns nothing if `key` is absent or null.
std::string FormatNumber(const Json& object, const char* key, const char* format) {
  const Json value = object.value(key, Json());
  return value.is_number() ? fmt::format(fmt::runtime(format), value.get<double>()) : "";
}

// Empty unless steps were computed since the last checkpoint.
std::string FormatUncommittedSteps(const Json& status) {
  const Json computed = status.value("last_computed", Json());
  if (computed.is_null() || computed.at("step") <= GetCommittedStep(status)) return "";
  return fmt::format("; step {} is not saved yet{}", computed.at("step").get<int64_t>(),
                     FormatNumber(computed, "loss", ", loss {:.4f}"));
}

std::string FormatLastCommit(const Json& status) {
  const Json& commit = status.at("last_commit");
  const int64_t final_step = status.at("final_step");
  if (commit.is_null()) return fmt::format("none of {} steps", final_step);
  return fmt::format("step {} of {}{}, digest {}{}", GetCommittedStep(status), final_step,
                     FormatNumber(commit, "loss", ", loss {:.4f}"), commit.value("digest", ""),
                     FormatNumber(status, "seconds_since_commit", ", {:.1f} s ago"));
}

std::string FormatArchive(const Json& archive) {
  if (archive.is_null()) return "";
  if (!archive.at("is_listed")) return archive.value("location", "") + " has not been read yet";
  const int64_t step = archive.at("newest_step");
  const std::vector<int64_t> missing_steps = archive.at("missing_permanent_steps");
  return fmt::format("{} in {}{}", step > 0 ? fmt::format("step {}", step) : "no step",
                     archive.value("location", ""),
                     missing_steps.empty()
                         ? ""
                         : fmt::format("; the pin or origin at step {} is not there yet",
                                       fmt::join(missing_steps, ", ")));
}

std::string FormatUnlistedSteps(const Json& steps) {
  std::map<int, std::vector<int64_t>> steps_by_run;
  for (const Json& id : steps) steps_by_run[id.at("run")].push_back(id.at("step"));
  std::vector<std::string> parts;
  parts.reserve(steps_by_run.size());
  for (const auto& [run_index, run_steps] : steps_by_run) {
    parts.push_back(fmt::format("step {} of run {}", fmt::join(run_steps, ","), run_index));
  }
  if (parts.empty()) return "";
  return fmt::format(
      "{}, which no fork listed. Kept until the run has passed them, or `farpipe pin --remove` "
      "releases them; a fork at one of them returns to it",
      fmt::join(parts, " and "));
}

// Whether the reachable workers without a disk error host every stage.
bool HasWorkingDiskForEveryStage(const Json& status) {
  std::set<int> stages;
  for (const Json& worker : status.at("workers")) {
    if (worker.at("state") == "unreachable" || worker.at("has_disk_error")) continue;
    for (const Json& stage : worker.at("hosted_stages")) stages.insert(stage.get<int>());
  }
  return stages.size() >= status.at("stages").size();
}

// A worker with a disk error may not have read its log, which may have later commits.
std::string FormatStoppedStep(const Json& status) {
  const bool has_commit = !status.at("last_commit").is_null();
  if (!has_commit && status.at("phase") == kStartingPhase) {
    return fmt::format("Stopped during the start, before worker {} knew of a commit.\n",
                       status.value("reporter", ""));
  }
  std::string text = fmt::format("Stopped after step {}.\n", GetCommittedStep(status));
  if (has_commit && HasWorkingDiskForEveryStage(status)) return text;
  for (const Json& worker : status.at("workers")) {
    if (!worker.at("has_disk_error")) continue;
    const std::string name = worker.at("name");
    const std::string error = worker.at("error");
    if (error == kSlowOpenError) {
      return fmt::format("Stopped during the start, before worker {} had read its log.\n", name);
    }
    if (!has_commit || error.ends_with(kUnreadLogSuffix)) {
      return fmt::format(
          "Stopped before the last commit was known. Worker {} has a disk error: {}.\n", name,
          error);
    }
    text += fmt::format("The log of worker {} may have later commits: {}.\n", name, error);
  }
  return text;
}

// Returns why `site_losses` is empty, or an empty string if it is complete.
std::string DescribeUnknownSiteLosses(const Json& status) {
  std::vector<int> stages;
  for (const Json& stage : status.at("stages")) {
    if (stage.value("is_stale", false)) stages.push_back(stage.at("stage"));
  }
  if (stages.empty() || status.value("sites", Json::array()).size() < 2) return "";
  return fmt::format("unknown, because there is no current report on stage {}",
                     fmt::join(stages, ", "));
}

}  // namespace

int64_t GetCommittedStep(const StatusDocument& status) {
  const Json& commit = status.at("last_commit");
  return commit.is_null() ? 0 : commit.at("step").get<int64_t>();
}

std::string FormatStatusJson(const StatusDocument& status) {
  // An error text may quote a path that is not UTF-8.
  return status.dump(2, ' ', /*ensure_ascii=*/false, Json::error_handler_t::replace) + "\n";
}

std::string FormatAlert(const StatusDocument& alert) {
  const std::string advice = alert.at("advice");
  return fmt::format("{}.{}{}", alert.value("message", ""), advice.empty() ? "" : " ", advice);
}

std::string FormatStopResult(const StatusDocument& status) {
  std::string text = FormatStoppedStep(status);
  int absent_count = 0;
  for (const Json& worker : status.at("workers")) {
    if (worker.at("state") != "unreachable") continue;
    if (worker.at("unreachable_seconds") > kMaxTemporaryAbsenceMinutes * 60) {
      ++absent_count;
      continue;
    }
    const std::string error = worker.at("error");
    text += fmt::format("Worker {} at {} was unreachable{}, and may still be running.\n",
                        worker.value("name", ""), worker.value("address", ""),
                        error.empty() ? "" : " (" + error + ")");
  }
  if (absent_count == 0) return text;
  return text + fmt::format("Not listed: {} worker(s) unreachable for more than {} minutes.\n",
                            absent_count, kMaxTemporaryAbsenceMinutes);
}

std::string FormatStatus(const StatusDocument& status) {
  const std::string reporter = status.at("reporter");
  std::vector<TableRow> rows = {
      {"Run:", status.at("run_id")},
      {"Phase:", status.value("phase", "") + (reporter.empty() ? "" : ", as seen by " + reporter)},
      {"New run:", status.value("new_run", "")},
      {"Last commit:", FormatLastCommit(status) + FormatUncommittedSteps(status)},
      {"Validation:", FormatNumber(status, "validation_loss", "loss {:.4f}") +
                          FormatNumber(status, "validation_step", " at step {:.0f}")},
      {"Progress:", FormatNumber(status, "tokens_seen", "{:.0f} tokens") +
                        FormatNumber(status, "epochs", ", {:.2f} epochs") +
                        FormatNumber(status, "learning_rate", ", learning rate {:.3g}")},
      {"Goodput:", FormatNumber(status, "tokens_per_second", "{:.0f} tokens/s")},
      {"Archive:", FormatArchive(status.value("archive", Json()))},
      {"Waiting for:", status.at("waiting_for")}};
  for (const Json& stage : status.at("stages")) {
    rows.push_back({fmt::format("  stage {}:", stage.value("stage", 0)), stage.at("waiting_for")});
  }
  for (const Json& loss : status.value("site_losses", Json::array())) {
    rows.push_back(
        {fmt::format("Without {}:", loss.value("site", "")),
         loss.at("is_survivable")
             ? FormatNumber(loss, "resume_step", "the run would continue from step {:.0f}")
             : "the run would stall, because " + loss.value("obstacle", "")});
  }
  rows.push_back({"Without a site:", DescribeUnknownSiteLosses(status)});
  for (const Json& fork : status.value("forks", Json::array())) {
    const std::vector<std::string> changes = fork.at("changes");
    rows.push_back({"Fork:", fmt::format("after step {}{}{}", fork.value("step", int64_t{0}),
                                         changes.empty() ? "" : ": ", fmt::join(changes, ", "))});
  }
  rows.push_back(
      {"Abandoned:", FormatUnlistedSteps(status.value("unlisted_abandoned_steps", Json::array()))});
  for (const Json& alert : status.at("alerts")) {
    rows.push_back({alert.at("severity") == "error" ? "Error:" : "Warning:", FormatAlert(alert)});
  }
  std::erase_if(rows, [](const TableRow& row) { return row[1].empty(); });
  if (status.at("workers").empty()) return FormatTable(rows);
  return fmt::format("{}\n{}", FormatTable(rows), FormatWorkers(status.at("workers")));
}

}  // namespace farpipe
