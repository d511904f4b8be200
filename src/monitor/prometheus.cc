#include "monitor/prometheus.h"

#include <fmt/format.h>

#include <map>

namespace farpipe {
namespace {

using Json = StatusDocument;

// Groups samples by metric, as the format requires. Label values need no escapes: they are names of
// workers and sites, which ValidateName restricts, or constants.
class Exposition {
 public:
  // A name that ends in "_total" is a counter. A null `value` is skipped.
  void AddSample(const std::string& name, std::string_view help, const Json& value,
                 const std::string& labels = "") {
    if (value.is_null()) return;
    const double number = value.is_boolean() ? (value == true ? 1 : 0) : value.get<double>();
    std::string& text = families_[name];
    if (text.empty()) {
      text = fmt::format("# HELP farpipe_{0} {1}\n# TYPE farpipe_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : "gauge");
    }
    text +=
        fmt::format("farpipe_{}{} {}\n", name, labels.empty() ? "" : "{" + labels + "}", number);
  }

  std::string Format() const {
    std::string text;
    for (const auto& [name, family] : families_) text += family;
    return text;
  }

 private:
  std::map<std::string, std::string> families_;
};

void AddRunSamples(const Json& status, Exposition& output) {
  output.AddSample("run_info", "The run's ID and phase.", 1,
                   fmt::format(R"(run_id="{}",phase="{}")", status.value("run_id", ""),
                               status.value("phase", "")));
  output.AddSample("stalled", "1 while a stage has no reachable replica.",
                   status.at("phase") == "stalled");
  output.AddSample("healthy", "1 while there is no alert.", status.at("health") == "ok");
  if (status.at("phase") != "starting") {
    output.AddSample("committed_step", "The last committed step.", GetCommittedStep(status));
  }
  if (const Json& commit = status.at("last_commit"); !commit.is_null()) {
    output.AddSample("loss", "Training loss of the last commit.", commit.at("loss"));
  }
  for (const auto& [key, help] : std::initializer_list<std::pair<const char*, const char*>>{
           {"final_step", "The run's last step."},
           {"seconds_since_commit", "Time since the last commit."},
           {"step_seconds", "Mean time of the last steps."},
           {"tokens_per_second", "Goodput of the last steps; 0 in a stall."},
           {"validation_loss", "The last validation loss."},
           {"learning_rate", "The scheduled learning rate of the last commit."},
           {"tokens_seen", "Tokens in all committed steps."},
           {"epochs", "Passes over the training data."}}) {
    output.AddSample(key, help, status.value(key, Json()));
  }
  if (const Json archive = status.value("archive", Json());
      !archive.is_null() && archive.at("is_listed")) {
    output.AddSample("archived_step", "The newest complete step in the archive.",
                     archive.at("newest_step"));
  }
  for (const Json& alert : status.at("alerts")) {
    output.AddSample("alert", "1 for each alert of the status.", 1,
                     fmt::format(R"(kind="{}",subject="{}",severity="{}")", alert.value("kind", ""),
                                 alert.value("subject", ""), alert.value("severity", "")));
  }
}

void AddPipelineSamples(const Json& status, Exposition& output) {
  for (const Json& stage : status.at("stages")) {
    for (const auto& [name, value] : stage.at("metrics").items()) {
      output.AddSample("stage_" + name, "Of the stage's newest state, or of the boundary after it.",
                       value, fmt::format(R"(stage="{}")", stage.value("stage", 0)));
    }
  }
  for (const Json& boundary : status.at("boundaries")) {
    for (const std::string direction : {"forward", "backward"}) {
      output.AddSample(
          "compression_ratio", "Uncompressed bytes divided by bytes sent.",
          boundary.at(direction + "_ratio"),
          fmt::format(R"(boundary="{}",direction="{}")", boundary.value("boundary", 0), direction));
    }
  }
}

void AddWorkerSamples(const Json& worker, Exposition& output) {
  const std::string labels =
      fmt::format(R"(worker="{}",stage="{}",site="{}")", worker.value("name", ""),
                  worker.value("stage", 0), worker.value("site", ""));
  output.AddSample("worker_state", "1 for the worker's state.", 1,
                   fmt::format(R"({},state="{}")", labels, worker.value("state", "")));
  output.AddSample("worker_error", "1 while the worker's status has an error.",
                   !worker.value("error", "").empty(), labels);
  output.AddSample("worker_relative_speed", "Below 1 while the worker is slower than usual.",
                   worker.at("relative_speed"), labels);
  if (worker.at("microbatch_seconds") > 0) {
    output.AddSample("worker_microbatch_seconds", "Time of one microbatch's three tasks.",
                     worker.at("microbatch_seconds"), labels);
  }
  output.AddSample("worker_assigned_microbatches", "The worker's share of the current step.",
                   worker.at("assigned_microbatches"), labels);
  for (const auto& [site, bytes_by_kind] : worker.at("sent_bytes").items()) {
    for (const auto& [kind, bytes] : bytes_by_kind.items()) {
      output.AddSample("sent_bytes_total", "Bytes of frames sent since the worker started.", bytes,
                       fmt::format(R"({},destination_site="{}",kind="{}")", labels, site, kind));
    }
  }
}

}  // namespace

std::string FormatPrometheusMetrics(const StatusDocument& status) {
  Exposition output;
  AddRunSamples(status, output);
  AddPipelineSamples(status, output);
  for (const Json& worker : status.at("workers")) AddWorkerSamples(worker, output);
  return output.Format();
}

}  // namespace farpipe
