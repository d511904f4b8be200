#include "fork/recovery_advice.h"

#include <algorithm>
#include <limits>

#include "fork/fork_changes.h"
#include "fork/retained_commits.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

// Returns the argument of FindRecoveryCommit. A loss that no log in `directory` has is infinite.
std::map<Step, double> ReadInitialLosses(const std::filesystem::path& directory,
                                         const RunHistory& history) {
  FileSystem& file_system = GetPosixFileSystem();
  std::map<Step, double> losses;
  for (const Step step : ListDataChanges(history)) {
    losses[step] = std::numeric_limits<double>::infinity();
    for (const std::filesystem::path& path : ListStateDirectories(file_system, directory)) {
      for (const CommitRecord& record :
           StoreReader(file_system, path, history).ReadCommits(step + 1, 1)) {
        losses[step] = record.loss;
      }
    }
  }
  return losses;
}

}  // namespace

// Any fork after the selected commit may have caused the divergence, so the advice undoes all their
// changes except that of the run's length.
std::string AddRecoveryAdvice(const std::string& failure, const Config& config,
                              const std::filesystem::path& directory, bool has_all_stages,
                              const ForkTarget& target) try {
  const RetainedCommits commits(ReadInventories(directory), has_all_stages);
  const RunCommit* commit =
      commits.FindRecoveryCommit(ReadInitialLosses(directory, config.history));
  if (commit == nullptr) {
    return failure +
           ". The run diverged before its first commit: start another with a lower "
           "optimizer.learning_rate";
  }
  const Step step = commit->record.step;
  OptimizerSettings optimizer = config.definition.optimizer;
  std::vector<std::string> overrides;
  ForkTarget arguments = target.empty() ? ForkTarget{directory} : target;
  if (const RunHistory& history = config.history; !history.empty()) {
    const int parent_index = FindComputingRun(history, commit->run_index, step);
    const RunRecord& parent = history.at(parent_index);
    for (const std::string& line : ListDifferentSettings(parent, history.back())) {
      const std::string name = GetSettingName(line);
      if (name == "optimizer.learning_rate") continue;
      overrides.push_back(name == "training.steps" ? FormatRunSetting(history.back(), name) : line);
    }
    if (!HasSameData(parent, history.back())) arguments.emplace_back(kParentDataOption);
    const OptimizerSettings earlier = ParseDefinition(parent.definition).optimizer;
    if (earlier.name != optimizer.name || earlier.learning_rate < optimizer.learning_rate) {
      optimizer = earlier;
    }
  }
  overrides.push_back(fmt::format("optimizer.learning_rate={}", optimizer.learning_rate / 2));
  return fmt::format(
      "{}\nThe run diverged. To continue from step {} with its settings and a lower learning rate, "
      "which abandons {} of the {} committed steps, {}run this:\n  {}",
      failure, step, commits.last_step() - step, commits.last_step(),
      has_all_stages ? "before the next start " : "start all workers with --paused, and ",
      FormatForkCommand(arguments, step, overrides));
} catch (const Error& error) {
  return fmt::format("{}\nThe run diverged. Cannot select a commit to continue from: {}", failure,
                     error.what());
}

}  // namespace farpipe
