#include "fork/int8_upgrade.h"

#include "base/command_line.h"
#include "fork/fork_definition.h"
#include "fork/retained_commits.h"
#include "fork/stored_mixtures.h"

namespace farpipe {
namespace {

constexpr const char* kRetiredInt8Reason =
    "the run has training.int8_version = 1, the arithmetic of release 0.2.0, whose biased rounding "
    "lets the attention scores grow without bound";

std::string FormatVersionOverride() {
  return fmt::format("training.int8_version={}", kInt8Version);
}

bool IsFinished(const RunHistory& history, const RetainedCommits& commits) {
  return commits.last_step() >= Step(ParseDefinition(history.back().definition).training.steps);
}

std::string DescribeUpgrade(const RetainedCommits& commits, bool has_all_stages) {
  if (commits.last_step() == Step(0)) {
    return fmt::format("{}. It has no commit here: start it again with an empty directory",
                       kRetiredInt8Reason);
  }
  const Step step = commits.SelectCommit(std::nullopt).record.step;
  std::vector<std::string> arguments = ReadCommandLine();
  arguments.insert(arguments.end(),
                   {"--fork-at", std::to_string(step.value()), "--set", FormatVersionOverride()});
  return fmt::format(
      "{}. To continue from step {} with the current arithmetic, run this{}:\n  {}",
      kRetiredInt8Reason, step,
      has_all_stages ? "" : ", and all other workers with the same two added options",
      FormatShellCommand(arguments));
}

}  // namespace

void SetCurrentInt8Version(Config& changes) { ApplyOverrides(changes, {FormatVersionOverride()}); }

std::optional<RunHistory> UpgradeInt8Run(Config config, RunHistory history,
                                         const std::filesystem::path& output_directory) {
  const RetainedCommits commits(ReadInventories(output_directory), /*requires_all_stages=*/true);
  if (IsFinished(history, commits)) return std::nullopt;
  if (commits.last_step() == Step(0) ||
      commits.SelectCommit(std::nullopt).record.step != commits.last_step()) {
    throw Error("{}", DescribeUpgrade(commits, /*has_all_stages=*/true));
  }
  ForkChanges changes{.data = IdentifyData(config, history, output_directory),
                      .data_overrides = history.back().data_overrides};
  if (!HasData(history.back(), changes.data.digest)) {
    ApplyOverrides(config, changes.data_overrides);
    changes.data = IdentifyData(config, history, output_directory);
  }
  if (!HasData(history.back(), changes.data.digest)) {
    throw Error("{} belongs to another run: {}. {}", output_directory.string(),
                DescribeRunMismatch({}, {}), kRunMismatchAdvice);
  }
  changes.config.data = config.data;
  SetCurrentInt8Version(changes.config);
  changes.superseded_settings = history.back().superseded_settings;
  AddRecordedMixtures(output_directory, history);
  history.push_back(CreateFork(history, commits.SelectCommit(std::nullopt), changes));
  history.back().is_live = true;  // The command stays valid, even if it has an earlier --fork-at.
  return history;
}

std::optional<std::string> DescribeWorkerInt8Upgrade(const RunHistory& history,
                                                     const std::filesystem::path& state_directory) {
  const RetainedCommits commits(ReadInventories(state_directory), /*requires_all_stages=*/false);
  if (IsFinished(history, commits)) return std::nullopt;
  return DescribeUpgrade(commits, /*has_all_stages=*/false);
}

}  // namespace farpipe
