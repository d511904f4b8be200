#include "fork/recovery_advice.h"

#include <algorithm>

#include "base/command_line.h"
#include "config/settings_table.h"
#include "fork/retained_commits.h"
#include "store/run_files.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

// Returns the overrides that make the command of `config` describe `target`, whatever the forks
// since have changed.
std::vector<std::string> ListRestoringOverrides(const Config& config, RunDefinition target) {
  std::vector<std::string> overrides;
  if (config.history.empty()) return overrides;
  for (const Setting& setting : ListSettings(target)) {
    const std::string line = FormatSetting(setting);
    const auto has_line = [&](const RunRecord& run) { return HasSettings(run.definition, {line}); };
    const bool is_restored = config.overridden_settings.contains(setting.name)
                                 ? !std::ranges::all_of(config.history, has_line)
                                 : !has_line(config.history.back());
    if (is_restored && setting.name != "optimizer.learning_rate") overrides.push_back(line);
  }
  return overrides;
}

std::vector<std::string> ListRestoringDataOverrides(const Config& config, int run_index,
                                                    const std::filesystem::path& directory) {
  if (config.history.empty()) return {};
  const RunRecord& run = config.history.at(run_index);
  if (!run.data_overrides.empty() || HasData(run, *config.history.back().data_digest)) {
    return run.data_overrides;
  }
  const auto path = GetParentDirectory(directory, run_index) / kResolvedConfigName;
  return ListDataSettings(exists(path) ? ReadConfig(path, {}) : Config{.data = config.file_data});
}

}  // namespace

// Any fork after the selected commit may have caused the divergence, so the advice undoes all their
// changes except that of the run's length.
std::string AddRecoveryAdvice(const std::string& failure, const Config& config,
                              const std::filesystem::path& directory, bool has_all_stages) try {
  const RetainedCommits commits(ReadInventories(directory), has_all_stages);
  const RunCommit* commit = commits.FindRecoveryCommit();
  if (commit == nullptr) {
    return failure +
           ". The run diverged before its first commit: start another with a lower "
           "optimizer.learning_rate";
  }
  const Step step = commit->record.step;
  const int run_index = FindComputingRun(config.history, commit->run_index, step);
  RunDefinition target = config.definition;
  if (!config.history.empty()) target = ParseDefinition(config.history.at(run_index).definition);
  target.training.steps = config.definition.training.steps;

  std::vector<std::string> arguments = ReadCommandLine();
  // Of repeated options and settings, the last one counts.
  arguments.insert(arguments.end(), {"--fork-at", std::to_string(step.value())});
  std::vector<std::string> overrides = ListRestoringDataOverrides(config, run_index, directory);
  std::ranges::copy(ListRestoringOverrides(config, target), std::back_inserter(overrides));
  double rate = target.optimizer.learning_rate / 2;
  if (const OptimizerSettings& current = config.definition.optimizer;
      current.name == target.optimizer.name) {
    rate = std::min(rate, current.learning_rate / 2);
  }
  if (std::ranges::any_of(config.history, [&](const RunRecord& run) {
        return ParseDefinition(run.definition).optimizer.learning_rate == rate;
      })) {
    arguments.insert(arguments.end(), {"--revert", "optimizer.learning_rate"});
  }
  overrides.push_back(fmt::format("optimizer.learning_rate={}", rate));
  for (const std::string& line : overrides) arguments.insert(arguments.end(), {"--set", line});
  return fmt::format(
      "{}\nThe run diverged. To continue from step {} with its settings and a lower learning rate, "
      "run this{}:\n  {}",
      failure, step, has_all_stages ? "" : ", and the other workers with the options that it adds",
      FormatShellCommand(arguments));
} catch (const Error& error) {
  return fmt::format("{}\nThe run diverged. Cannot select a commit to continue from: {}", failure,
                     error.what());
}

}  // namespace farpipe
