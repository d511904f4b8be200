#include "fork/released_branch.h"

#include <algorithm>

#include "data/tokenizer_record.h"
#include "store/run_directory.h"
#include "store/run_record_file.h"
#include "store/state_directories.h"

namespace farpipe {

namespace fs = std::filesystem;

void MigrateReleasedBranch(const fs::path& output_directory) try {
  FileSystem& file_system = GetPosixFileSystem();
  std::vector<fs::path> directories = ListStateDirectories(file_system, output_directory);
  std::erase(directories, output_directory);
  const auto copy = std::ranges::find_if(directories, [&](const fs::path& directory) {
    return file_system.Exists(directory / kCopyMarkerName);
  });
  if (copy == directories.end()) return;
  const fs::path copy_directory = *copy;
  if (std::ranges::any_of(ReadRunHistory(copy_directory), &RunRecord::is_side_branch)) return;
  // A copy has the records of its source's runs, but not their logs.
  const std::vector<RunDirectory> runs = ListRunDirectories(file_system, copy_directory);
  const auto branch = std::ranges::find_if(runs, [&](const RunDirectory& run) {
    return run.run_index > 0 && !file_system.ListDirectory(run.path / "commits").empty();
  });
  if (branch == runs.end()) return;
  const auto output_lock = file_system.LockDirectory(output_directory);
  // The copy's own record is the last, so that a crash repeats the migration.
  directories.erase(copy);
  directories.insert(directories.end(), {output_directory, copy_directory});
  for (const fs::path& directory : directories) {
    const auto lock =
        directory == output_directory ? nullptr : file_system.LockDirectory(directory);
    RunHistory history = ReadRunHistory(directory);
    if (std::ssize(history) <= branch->run_index) continue;
    if (directory == copy_directory && directory.filename() != kTrainerStateDirectoryName) {
      WriteInputRecord(directory, ReadInputRecord(output_directory));
    }
    history[branch->run_index].is_side_branch = true;
    WriteRunRecord(file_system, directory, history, branch->run_index);
  }
} catch (const FileError&) {
  // The next start tries again. Meanwhile the archive refuses a directory that it has not seen.
}

}  // namespace farpipe
