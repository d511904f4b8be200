#include "fork/recovery_advice.h"

#include <algorithm>

#include "fork/fork_changes.h"
#include "fork/recovery_step.h"
#include "fork/retained_commits.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

LossHistory ReadLosses(const std::filesystem::path& directory, const RunHistory& history,
                       const RetainedCommits& commits) {
  FileSystem& file_system = GetPosixFileSystem();
  LossHistory losses{.data_changes = ListDataChanges(history)};
  for (const std::filesystem::path& path : ListStateDirectories(file_system, directory)) {
    if (std::cmp_equal(losses.losses.size(), commits.last_step().value())) break;
    // The directory of a removed worker may still follow an abandoned run.
    const StoreReader reader =
        history.empty() ? StoreReader(file_system, path) : StoreReader(file_system, path, history);
    for (const CommitRecord& record : reader.ReadIntactCommits(Step(1), commits.last_step())) {
      losses.losses[record.step] = record.loss;
    }
  }
  for (const auto& [step, commit] : commits.commits()) losses.losses[step] = commit.record.loss;
  return losses;
}

// Returns the first retained step if none is known to precede the divergence. Requires one.
Step SelectRecoveryStep(const RetainedCommits& commits, const LossHistory& losses,
                        const std::optional<std::set<Step>>& cluster_steps) {
  std::set<Step> candidates;
  for (const auto& [step, commit] : commits.commits()) candidates.insert(step);
  // A worker that joined late may hold no early step.
  if (cluster_steps && !FindRecoveryStep(losses, candidates)) {
    candidates.insert(cluster_steps->begin(), cluster_steps->end());
  }
  return FindRecoveryStep(losses, candidates).value_or(*candidates.begin());
}

// A fork that has been made before would need --force, which also overrides the check for absent
// workers.
double SelectLearningRate(double rate, Step step, const RunHistory& history) {
  const auto has_rate = [&](const RunRecord& run) {
    return run.fork_step == step && ParseDefinition(run.definition).optimizer.learning_rate == rate;
  };
  rate /= 2;
  while (rate > 0 && std::ranges::any_of(history, has_rate)) rate /= 2;
  return rate;
}

}  // namespace

RevertedChanges ListRevertedChanges(const RunHistory& history, int run_index, Step step) {
  RevertedChanges changes{FindComputingRun(history, run_index, step)};
  const RunRecord& parent = history.at(changes.parent_index);
  for (const std::string& line : ListDifferentSettings(parent, history.back())) {
    const std::string name = GetSettingName(line);
    changes.overrides.push_back(name == "training.steps" ? FormatRunSetting(history.back(), name)
                                                         : line);
  }
  changes.has_other_data = !HasSameData(parent, history.back());
  return changes;
}

// Any fork after the selected commit may have caused the divergence, so the advice undoes all their
// changes except that of the run's length.
std::string AddRecoveryAdvice(const std::string& failure, const Config& config,
                              const std::filesystem::path& directory,
                              const std::optional<std::set<Step>>& cluster_steps,
                              const ForkTarget& target) try {
  const bool has_all_stages = !cluster_steps;
  const RetainedCommits commits(ReadInventories(directory), has_all_stages);
  if (commits.commits().empty()) {
    return failure +
           ". The run diverged before its first commit: start another with a lower "
           "optimizer.learning_rate";
  }
  const LossHistory losses = ReadLosses(directory, config.history, commits);
  const Step step = SelectRecoveryStep(commits, losses, cluster_steps);
  OptimizerSettings optimizer = config.definition.optimizer;
  std::vector<std::string> overrides;
  ForkTarget arguments = target.empty() ? ForkTarget{directory} : target;
  if (const RunHistory& history = config.history; !history.empty()) {
    const RevertedChanges changes =
        ListRevertedChanges(history, commits.GetNewestCommit().run_index, step);
    overrides = changes.overrides;
    std::erase_if(overrides, [](const std::string& line) {
      return GetSettingName(line) == "optimizer.learning_rate";
    });
    if (changes.has_other_data) arguments.emplace_back(kParentDataOption);
    const OptimizerSettings earlier =
        ParseDefinition(history.at(changes.parent_index).definition).optimizer;
    if (earlier.name != optimizer.name || earlier.learning_rate < optimizer.learning_rate) {
      optimizer = earlier;
    }
  }
  overrides.push_back(
      fmt::format("optimizer.learning_rate={}",
                  SelectLearningRate(optimizer.learning_rate, step, config.history)));
  return fmt::format(
      "{}\nThe run diverged.{} To continue from step {} with its settings and a lower learning "
      "rate, "
      "which abandons {} of the {} committed steps, {}run this:\n  {}",
      failure,
      HasRisenLoss(losses, step)
          ? " Its loss had risen before the first retained step, so a new run may be better."
          : "",
      step, commits.last_step() - step, commits.last_step(),
      has_all_stages ? "before the next start " : "start all workers with --paused, and ",
      FormatForkCommand(arguments, step, overrides));
} catch (const Error& error) {
  return fmt::format("{}\nThe run diverged. Cannot select a commit to continue from: {}", failure,
                     error.what());
}

}  // namespace farpipe
