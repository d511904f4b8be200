#pragma once

#include <filesystem>
#include <memory>
#include <string>
#include <vector>

#include "stage/run_inputs.h"
#include "store/file_system.h"
#include "store/state_directories.h"
#include "trainer/run_report.h"

namespace farpipe {

// The directory of a launch, locked against other launches.
class OutputDirectory {
 public:
  // Throws Error, with the contents unchanged, if the directory is in use or holds another run.
  // Otherwise creates the secret, and completes commits.jsonl from the workers' commit logs.
  OutputDirectory(const std::filesystem::path& path, const Config& config, const RunInputs& inputs);

  // Switches to the fork that the worker in `worker_directory` has recorded. Returns false if it
  // has recorded no later one, because a worker whose disk has failed follows a fork in memory.
  bool FollowFork(const std::filesystem::path& worker_directory);
  // Makes a worker that is not running start in the current run, even if it missed a fork.
  void PrepareWorkerDirectory(const std::filesystem::path& directory) const;

  // Reports `record` if it is new, after any earlier commits that no worker reported.
  void AddCommit(const CommitRecord& record, bool is_backlog);
  // Reports the commits that are only in the workers' commit logs.
  void RecoverCommits();
  // Whether the final step is committed and mirrored.
  // Also completes the records of workers that have no data. Requires that no worker runs.
  void RecordRunsInWorkers() const;
  bool IsRunFinished() const;
  Digest run_id() const { return run_id_; }

  const RunHistory& runs() const { return runs_; }
  const Config& config() const { return config_; }
  RunReport& report() { return report_; }
  const std::filesystem::path& path() const { return path_; }
  std::filesystem::path GetConfigPath() const { return path_ / kResolvedConfigName; }
  std::filesystem::path GetSecretPath() const { return path_ / kSecretName; }
  std::filesystem::path GetTraceDirectory() const { return path_ / "worker_traces.tmp"; }
  std::filesystem::path GetWorkerDirectory(const std::string& name) const {
    return path_ / kWorkersDirectoryName / name;
  }

 private:
  std::vector<std::filesystem::path> ListWorkerDirectories() const;

  const std::filesystem::path path_;
  const Digest run_id_;
  int64_t train_token_count_;
  Config config_;
  RunHistory runs_;  // Unlike the history of `config_`, also for a run that is not a fork.
  const std::unique_ptr<DirectoryLock> lock_;
  RunReport report_;
};

}  // namespace farpipe
