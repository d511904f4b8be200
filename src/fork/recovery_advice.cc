#include "fork/recovery_advice.h"

#include "base/command_line.h"
#include "fork/retained_commits.h"

namespace farpipe {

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
  // Of repeated options and settings, the last one counts.
  return fmt::format(
      "{}\nThe run diverged. To continue from step {} with a lower learning rate, run this{}:\n"
      "  {} --fork-at {} --set optimizer.learning_rate={}",
      failure, step, has_all_stages ? "" : ", and add the same two options on every other worker",
      FormatShellCommand(ReadCommandLine()), step, rate);
}

}  // namespace farpipe
