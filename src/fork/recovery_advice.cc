#include "fork/recovery_advice.h"

#include <algorithm>

#include "base/command_line.h"
#include "fork/retained_commits.h"

namespace farpipe {
namespace {

// Returns this process's command, with overrides for what forks may have changed since it was
// given. Of repeated options and settings, the last one counts.
std::string FormatCurrentCommand(const Config& config) {
  std::vector<std::string> arguments = ReadCommandLine();
  if (config.history.empty()) return FormatShellCommand(arguments);
  std::vector<std::string> overrides = config.history.back().data_overrides;
  for (const std::string& line : ListGivenSettings(config)) {
    const auto has_line = [&](const RunRecord& run) { return HasSettings(run.definition, {line}); };
    if (!line.starts_with("optimizer.learning_rate ") &&
        !std::ranges::all_of(config.history, has_line)) {
      overrides.push_back(line);
    }
  }
  for (const std::string& line : overrides) arguments.insert(arguments.end(), {"--set", line});
  return FormatShellCommand(arguments);
}

}  // namespace

std::string AddRecoveryAdvice(const std::string& failure, const Config& config,
                              const std::filesystem::path& directory, bool has_all_stages) {
  if (failure.find("non-finite") == std::string::npos) return failure;
  const RetainedCommits commits(ReadInventories(directory), has_all_stages);
  const RunCommit* commit = commits.FindRecoveryCommit();
  if (commit == nullptr) {
    return failure +
           ". The run diverged before its first commit: start another with a lower "
           "optimizer.learning_rate";
  }
  const Step step = commit->record.step;
  double rate = config.definition.optimizer.learning_rate / 2;
  if (!config.history.empty()) {  // The divergence may be due to a fork that raised the rate.
    const int run_index = FindComputingRun(config.history, commit->run_index, step);
    const RunDefinition parent = ParseDefinition(config.history.at(run_index).definition);
    rate = std::min(rate, parent.optimizer.learning_rate);
  }
  return fmt::format(
      "{}\nThe run diverged. To continue from step {} with a lower learning rate, run this{}:\n"
      "  {} --fork-at {} --set optimizer.learning_rate={}",
      failure, step, has_all_stages ? "" : ", and the other workers with the options that it adds",
      FormatCurrentCommand(config), step, rate);
}

}  // namespace farpipe
