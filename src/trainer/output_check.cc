#include "trainer/output_check.h"

#include "fork/fork_copy.h"
#include "store/state_directories.h"
#include "trainer/run_report.h"

namespace farpipe {

void CheckOutputDirectory(const std::filesystem::path& output_directory, OutputOwner owner,
                          const Config& config, const RunInputs& inputs) {
  const bool is_fork = !config.history.empty();
  const RunReport checked_report(output_directory, config, inputs.run_id, /*train_token_count=*/0);

  const bool has_train =
      exists(output_directory / kTrainerStateDirectoryName) && !IsUnstartedCopy(output_directory);
  const bool has_launch = exists(output_directory / kWorkersDirectoryName);
  const bool is_train = owner == OutputOwner::kTrain;
  // Each command can resume its own checkpoints in a directory that has both, but not fork them.
  const bool is_refused =
      is_fork || (has_train != has_launch && exists(output_directory / kRunName));
  if ((is_train ? has_launch : has_train) && is_refused) {
    GetPosixFileSystem().LockDirectory(output_directory);  // Throws if that command is running.
    throw Error("{} holds a run of `farpipe {}`; use that command, or another output directory",
                output_directory.string(), is_train ? "launch" : "train");
  }
}

RunHistory ListRuns(const Config& config, const RunInputs& inputs) {
  if (!config.history.empty()) return config.history;
  return {{.run_id = inputs.run_id,
           .definition = ListDefinition(config.definition),
           .data_digest = inputs.dataset->digest(),
           .mixture = inputs.dataset->mixture()}};
}

}  // namespace farpipe
