#include "client/disk_status.h"

#include "client/stored_mirror.h"
#include "config/config.h"
#include "store/abandoned_retention.h"
#include "store/retention_files.h"
#include "store/run_directory.h"
#include "store/state_directories.h"
#include "store/store_reader.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// Ignores the commits that the current run of `history` has abandoned.
void AddCommitsOfLineage(const RunHistory& history, const StoreReader& reader,
                         StatusReport& report) {
  const int run_index = reader.GetRunIndex();
  std::vector<CommitRecord> records = reader.ReadCommits(report.GetCommittedStep() + 1);
  if (const std::optional<CommitRecord> last = reader.ReadLastCommit()) records.push_back(*last);
  for (const CommitRecord& record : records) {
    if (record.step <= report.GetCommittedStep() || !IsInLine(history, run_index, record.step)) {
      continue;
    }
    report.run.last_commit = record;
    if (record.validation_loss) report.last_validation = record;
  }
}

std::set<StepId> ReadUnlistedSteps(const fs::path& run_directory, const RunHistory& history) {
  std::set<StepId> steps;
  for (const fs::path& directory : ListStateDirectories(GetPosixFileSystem(), run_directory)) {
    try {
      const StoreReader reader(GetPosixFileSystem(), directory);
      const PinSet pins = RetentionFiles(reader).ReadPins();
      steps.merge(ListAbandonedFiles(reader, history, pins, /*snapshot=*/{}).unlisted_steps);
    } catch (const Error&) {
      // The status of the other directories is still of use.
    }
  }
  return steps;
}

// Only an output directory of `launch` has the files of all sites.
bool LacksMirror(const Config& config, const fs::path& run_directory) try {
  return fs::is_directory(run_directory / kWorkersDirectoryName) &&
         !StoredMirror(config, run_directory).DescribeMissingCopy().empty();
} catch (const Error&) {
  return true;
}

}  // namespace

std::vector<fs::path> ListWorkerDirectories(const fs::path& directory) {
  const fs::path workers_directory = directory / kWorkersDirectoryName;
  if (!fs::is_directory(workers_directory)) return {directory};
  std::vector<fs::path> directories(fs::directory_iterator(workers_directory), {});
  std::sort(directories.begin(), directories.end());
  return directories;
}

StatusReport ReadStatusFromDisk(const fs::path& run_directory) {
  StatusReport report;
  RunStatus& run = report.run;
  Config config = ReadConfig(run_directory / kResolvedConfigName, {});
  config.history = ReadRunHistory(run_directory);
  // `farpipe fork` reaches the workers of `launch` first.
  for (const fs::path& directory : ListWorkerDirectories(run_directory)) {
    try {
      const RunHistory history = ReadRunHistory(directory);
      if (history.size() > 1 && ExtendsHistory(history, config.history)) config.history = history;
    } catch (const Error&) {
      // Other workers hold the same history.
    }
  }
  if (!config.history.empty())
    config.definition = ParseDefinition(config.history.back().definition);
  for (const fs::path& directory : ListWorkerDirectories(run_directory)) {
    try {
      const StoreReader reader(GetPosixFileSystem(), directory);
      if (const auto metadata = reader.ReadMetadata()) run.run_id = metadata->run_id;
      AddCommitsOfLineage(config.history, reader.SelectRun(), report);
    } catch (const Error&) {
      // Other workers hold the same commits.
    }
  }
  run.unlisted_steps = ReadUnlistedSteps(run_directory, config.history);
  const Digest store_run_id = run.run_id;
  report.FillFromConfig(config);
  run.phase = "not_running";
  if (report.GetCommittedStep() != run.final_step) return report;
  if (HasRunFinished(ListWorkerDirectories(run_directory), store_run_id, config.GetRunIndex()) &&
      !LacksMirror(config, run_directory)) {
    run.phase = "finished";
  } else {
    run.waiting_for = "the final step is committed, but not mirrored; start the workers again";
  }
  return report;
}

}  // namespace farpipe
