#include "worker/startup_run.h"

#include <algorithm>
#include <fstream>
#include <nlohmann/json.hpp>
#include <random>

#include "base/url_check.h"
#include "data/remote_buckets.h"
#include "fork/fork_changes.h"
#include "fork/retained_commits.h"
#include "fork/run_selection.h"
#include "fork/stored_mixtures.h"
#include "store/run_directory.h"
#include "store/state_directories.h"
#include "store/stored_record.h"
#include "worker/refusal_target.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// Returns the time since the first line of commits.jsonl was written, or 0 if that is unknown.
Duration ReadRunAge(const fs::path& state_directory) {
  std::string line;
  std::getline(std::ifstream(state_directory / kCommitsName), line);
  const auto commit = nlohmann::json::parse(line, nullptr, /*allow_exceptions=*/false);
  if (!commit.contains("time") || !commit.at("time").is_number()) return {};
  const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
  const std::chrono::duration<double> time(
      std::clamp(commit.at("time").get<double>(), 0.0, now.count()));
  return std::chrono::duration_cast<Duration>(now - time);
}

// The cluster may have a run of an earlier release, with inputs that a new run refuses. A worker
// that waits for it only needs some valid definition that has the given settings.
Config CompleteForNewWorker(Config config, RunSelectorOptions& selector) {
  std::string& new_run_error = selector.new_run_error;
  const std::string weights_path = config.data.initial_weights;
  if (std::error_code error;
      !weights_path.empty() && !IsS3Url(weights_path) && !fs::exists(weights_path, error)) {
    new_run_error = fmt::format("data.initial_weights: {}{}", weights_path,
                                error ? ": " + error.message() : " does not exist");
    config.data.initial_weights.clear();
  }
  std::string refusal;
  try {
    return CompleteForNewRun(config);
  } catch (const Error& error) {
    refusal = error.what();
    selector.awaits_bucket =
        new_run_error.empty() && dynamic_cast<const RemoteOutageError*>(&error) != nullptr;
  }
  if (!config.given_settings.contains("training.end_of_document_token")) {
    config.definition.training.end_of_document_token = 0;
  }
  try {
    ResolveDefinition(config, nullptr);
  } catch (const Error&) {
    if (selector.awaits_bucket) throw RemoteOutageError("{}", refusal);
    throw Error("{}", refusal);
  }
  if (new_run_error.empty()) new_run_error = refusal;
  return config;
}

// `config` is complete. Returns no line unless it has opened initial weights.
std::vector<std::string> ListInitialWeightsLines(const Config& config) {
  if (!config.definition.initial_weights) return {};
  return {fmt::format("initial_weights = \"{}\"", config.definition.origin.initial_weights_digest)};
}

void SelectNewRun(const WorkerOptions& options, StartupRun& run) {
  RunSelectorOptions& selector = run.selector;
  run.config = CompleteForNewWorker(options.config, selector);
  selector.given_settings = ListGivenSettings(run.config);
  std::ranges::copy(ListInitialWeightsLines(run.config),
                    std::back_inserter(selector.given_settings));
  selector.find_history_error = std::bind_front(FindHistoryError, run.config);
  selector.requires_history = options.is_paused || options.is_resume_only;
  if (selector.requires_history) {
    selector.awaits_bucket = false;
    selector.new_run_error = fmt::format(
        "{} holds no run, and {} starts no new one; restore it, or --join a worker that has the "
        "run",
        options.state_directory.string(), options.is_paused ? "--paused" : "--resume-only");
  }
  // Its arguments may be those of the fork for which the cluster was paused.
  if (options.is_paused) selector.find_history_error = [](const auto&...) { return std::string(); };
}

// A peer that has missed the directory's fork cannot replace its history.
void AwaitIntactHistory(const WorkerOptions& options, const std::string& damage_report,
                        RunSelectorOptions& selector) {
  selector.is_history_damaged = true;
  selector.argument_error = damage_report;
  const std::optional<RunRecord> described = ReadDescribedRun(options.state_directory);
  if (!described) return;
  selector.find_history_error = [lines = described->definition](const RunHistory& history,
                                                                const auto&) {
    const auto is_described = [&](const RunRecord& run) {
      return HasSettings(run.definition, lines);
    };
    return std::ranges::any_of(history, is_described)
               ? ""
               : DescribeRunMismatch(history.back().definition, lines);
  };
}

// A fork with its own data paths replaces those of the command, so opening the data would not show
// that the command names other data. Only paths that have changed since the last start do: a fork
// frees the earlier paths for any other use.
std::optional<Digest> ReadChangedData(const WorkerOptions& options, const RunHistory& history) try {
  const AdoptedRun& adopted = options.adopted_run;
  const bool is_checked =
      options.IsLaunched() || (!adopted.history.empty() && !adopted.has_unchecked_arguments);
  if (options.stage > 0 || history.back().data_overrides.empty() || is_checked) {
    return std::nullopt;
  }
  const std::optional<DataConfig> recorded = ReadRecordedData(options.state_directory);
  if (recorded && ListDataSettings({.data = *recorded}) == ListDataSettings(options.config)) {
    return std::nullopt;
  }
  return IdentifyData(options.config, history, options.state_directory).digest;
} catch (const Error&) {
  return std::nullopt;
}

// Returns why the arguments do not describe `history`, or an empty string.
std::string SelectStoredRun(const WorkerOptions& options, const RunHistory& history,
                            StartupRun& run) {
  const std::vector<std::string>& stored_lines = history.back().definition;
  run.config = options.config;
  run.config.definition = ParseDefinition(stored_lines);
  if (history.size() > 1) run.config.history = history;
  const CommandCheck check =
      CheckCommand(options.config, ReadChangedData(options, history), history);
  if (!check.IsAccepted()) return DescribeRefusedArguments(options, check, history);
  // The launcher names what a fork has replaced.
  if (!options.IsLaunched()) run.warnings = check.notes;
  Config complete = CompleteForStoredRun(options.config, history);
  // The initial weights, or the absence of validation data, can still differ.
  if (const auto lines = ListDefinition(complete.definition);
      lines != ListDefinition(run.config.definition)) {
    return fmt::format("{} belongs to another run: {}. {}", options.state_directory.string(),
                       DescribeRunMismatch(stored_lines, lines), kRunMismatchAdvice);
  }
  run.config = std::move(complete);
  return "";
}

bool NeedsInt8Fork(const WorkerOptions& options, const RunDefinition& definition) {
  return definition.HasRetiredInt8() &&
         RetainedCommits(ReadInventories(options.state_directory), /*requires_all_stages=*/false)
                 .last_step() < Step(definition.training.steps);
}

}  // namespace

std::string FindHistoryError(const Config& config, const RunHistory& history,
                             std::optional<Digest> data_digest) {
  const CommandCheck check = CheckCommand(config, data_digest, history);
  const std::vector<std::string>& current = history.back().definition;
  if (!check.unknown_settings.empty() ||
      !HasSettings(history.front().definition, ListInitialWeightsLines(config))) {
    return DescribeRunMismatch(current, ListDefinition(config.definition));
  }
  return check.IsAccepted() ? "" : DescribeRunMismatch(current, current);
}

std::string DescribeRefusedArguments(const WorkerOptions& options, const CommandCheck& check,
                                     const RunHistory& history) {
  return fmt::format("{}\nUnless the run is going, its workers need --paused for that.",
                     DescribeRefusal(check, history, options.state_directory,
                                     GetForkTargetWithPeers(options, history.back().run_id)));
}

StartupRun ReadStartupRun(const WorkerOptions& options) {
  const AdoptedRun& adopted = options.adopted_run;
  StartupRun run{.selector = {.name = options.name,
                              .join_addresses = options.join_addresses,
                              .random_seed = std::random_device()(),
                              .is_launched = options.IsLaunched(),
                              .is_new_run = adopted.is_new_run},
                 .is_paused = options.is_paused};
  RunHistory history;
  std::string damage_report;
  try {
    history = ReadRunHistory(options.state_directory);
  } catch (const DamageError& error) {
    damage_report = error.what();
  }
  if (adopted.history.size() > history.size()) history = adopted.history;
  if (history.empty()) {
    SelectNewRun(options, run);
    if (!damage_report.empty()) AwaitIntactHistory(options, damage_report, run.selector);
  } else {
    run.selector.run_age = ReadRunAge(options.state_directory);
    const std::string error = SelectStoredRun(options, history, run);
    run.selector.find_history_error = std::bind_front(FindHistoryError, run.config);
    if (NeedsInt8Fork(options, run.config.definition)) {
      run.is_paused = true;
      run.pause_reason = DescribeRetiredInt8(GetForkTarget(options));
    }
    if (!run.is_paused) run.selector.argument_error = error;
    if (run.is_paused && !error.empty()) run.warnings.push_back(error);
  }
  run.selector.has_single_stage = run.config.definition.GetStageCount() == 1;
  return run;
}

}  // namespace farpipe
