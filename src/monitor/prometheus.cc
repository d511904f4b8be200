#include "monitor/prometheus.h"

#include <fmt/format.h>

namespace farpipe {
namespace {

// Groups samples by metric, as the format requires. Label values need no escapes: they are names of
// workers and sites, which ValidateName restricts, or constants.
class Exposition {
 public:
  // A name that ends in "_total" is a counter. An empty `value` is skipped.
  void AddSample(const std::string& name, std::string_view help, std::optional<double> value,
                 const std::string& labels = "") {
    if (!value) return;
    std::string& text = families_[name];
    if (text.empty()) {
      text = fmt::format("# HELP farpipe_{0} {1}\n# TYPE farpipe_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : "gauge");
    }
    text +=
        fmt::format("farpipe_{}{} {}\n", name, labels.empty() ? "" : "{" + labels + "}", *value);
  }

  std::string Format() const {
    std::string text;
    for (const auto& [name, family] : families_) text += family;
    return text;
  }

 private:
  std::map<std::string, std::string> families_;
};

void AddRunSamples(const StatusReport& report, Exposition& output) {
  const RunStatus& run = report.run;
  output.AddSample("run_info", "The run's ID and phase.", 1,
                   fmt::format(R"(run_id="{}",phase="{}")", run.run_id.ToHex(), run.phase));
  output.AddSample("stalled", "1 while a stage has no reachable replica.", run.phase == "stalled");
  output.AddSample("committed_step", "The last committed step.", report.GetCommittedStep().value());
  output.AddSample("final_step", "The run's last step.", run.final_step.value());
  output.AddSample("seconds_since_commit", "Time since the last commit.",
                   report.seconds_since_commit);
  output.AddSample("step_seconds", "Mean time of the last steps.", report.step_seconds);
  output.AddSample("tokens_per_second", "Goodput of the last steps.", report.GetTokensPerSecond());
  if (run.last_commit) {
    output.AddSample("loss", "Training loss of the last commit.", run.last_commit->loss);
  }
}

void AddStageSamples(const StatusReport& report, const StageStatus& stage, Exposition& output) {
  for (const auto& [name, value] : stage.metrics) {
    output.AddSample("stage_" + name, "Of the stage's newest state, or of the boundary after it.",
                     value, fmt::format(R"(stage="{}")", stage.stage));
  }
  for (const bool is_forward : {true, false}) {
    output.AddSample(
        "compression_ratio", "Uncompressed bytes divided by bytes sent.",
        report.ComputeCompressionRatio(stage.stage, is_forward),
        fmt::format(R"(boundary="{}",direction="{}")", stage.stage - (is_forward ? 0 : 1),
                    is_forward ? "forward" : "backward"));
  }
}

void AddWorkerSamples(const WorkerStatus& worker, Exposition& output) {
  const std::string labels =
      fmt::format(R"(worker="{}",stage="{}",site="{}")", worker.name, worker.stage, worker.site);
  output.AddSample("worker_state", "1 for the worker's state.", 1,
                   fmt::format(R"({},state="{}")", labels, worker.state));
  output.AddSample("worker_error", "1 while the worker's status has an error.",
                   !worker.error.empty(), labels);
  if (worker.microbatch_seconds > 0) {
    output.AddSample("worker_microbatch_seconds", "Time of one microbatch's three tasks.",
                     worker.microbatch_seconds, labels);
  }
  output.AddSample("worker_assigned_microbatches", "The worker's share of the current step.",
                   worker.assigned_microbatches, labels);
  for (const auto& [site, bytes_by_kind] : worker.sent_bytes) {
    for (const auto& [kind, bytes] : bytes_by_kind) {
      output.AddSample("sent_bytes_total", "Bytes of frames sent since the worker started.", bytes,
                       fmt::format(R"({},destination_site="{}",kind="{}")", labels, site, kind));
    }
  }
}

}  // namespace

std::string FormatPrometheusMetrics(const StatusReport& report) {
  Exposition output;
  AddRunSamples(report, output);
  for (const StageStatus& stage : report.run.stages) AddStageSamples(report, stage, output);
  for (const WorkerStatus& worker : report.run.workers) AddWorkerSamples(worker, output);
  return output.Format();
}

}  // namespace farpipe
