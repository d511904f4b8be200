#include "fork/history_repair.h"

#include "store/run_files.h"
#include "store/state_directories.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

std::optional<RunHistory> ReadIntactHistory(const fs::path& directory) try {
  return ReadRunHistory(directory);
} catch (const DamageError&) {
  return std::nullopt;
}

// `run_index` is that of the fork whose files `directory` holds.
void RewriteHistory(const fs::path& directory, const RunHistory& history, int run_index) {
  RecordHistory(GetPosixFileSystem(), directory,
                {history.begin(), history.begin() + run_index + 1});
}

// A damaged pending history means that the files may be those of two runs.
bool IsSwitching(const fs::path& directory) { return fs::exists(directory / kPendingForksName); }

}  // namespace

void RepairWorkerHistory(const fs::path& state_directory, const RunHistory& history) {
  if (ReadIntactHistory(state_directory)) return;
  const auto lock = GetPosixFileSystem().LockDirectory(state_directory);
  int run_index = FindDescribedRun(state_directory, history).value_or(0);
  // A worker of `launch` writes no run.json.
  if (const int last_index = GetCurrentRunIndex(history);
      !fs::exists(state_directory / kRunName) &&
      fs::exists(GetParentDirectory(state_directory, last_index - 1)) &&
      !fs::exists(GetParentDirectory(state_directory, last_index))) {
    run_index = last_index;
  }
  if (run_index > 0 && !IsSwitching(state_directory)) {
    RewriteHistory(state_directory, history, run_index);
  } else {
    WritePendingHistory(state_directory, history);
  }
}

void RepairOutputHistories(const fs::path& output_directory) {
  std::vector<fs::path> directories = ListStateDirectories(GetPosixFileSystem(), output_directory);
  directories.push_back(output_directory);
  RunHistory newest;
  std::vector<fs::path> damaged_directories;
  for (const fs::path& directory : directories) {
    const std::optional<RunHistory> history = ReadIntactHistory(directory);
    if (!history) damaged_directories.push_back(directory);
    if (history && history->size() > 1 && ExtendsHistory(*history, newest)) newest = *history;
  }
  if (newest.empty() || damaged_directories.empty()) return;
  const auto lock = GetPosixFileSystem().LockDirectory(output_directory);
  // `train` writes run.json after it has switched both of its directories.
  const int run_index = FindDescribedRun(output_directory, newest).value_or(0);
  for (const fs::path& directory : damaged_directories) {
    if (directory.parent_path() == output_directory / kWorkersDirectoryName) {
      RepairWorkerHistory(directory, newest);
    } else if (run_index > 0 && !IsSwitching(directory)) {
      RewriteHistory(directory, newest, run_index);
    }
  }
}

}  // namespace farpipe
