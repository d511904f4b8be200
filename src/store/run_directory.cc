#include "store/run_directory.h"

#include <algorithm>
#include <map>
#include <mutex>

#include "store/abandoned_retention.h"
#include "store/legacy_layout.h"
#include "store/legacy_mixture_check.h"
#include "store/migration.h"
#include "store/retention_files.h"
#include "store/state_directories.h"
#include "store/store_reader.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

[[noreturn]] void ThrowMissingRecord(const fs::path& run_directory) {
  throw DamageError(
      "{} is missing or damaged; copy it from another directory or backup of the same run",
      (run_directory / kRecordName).string());
}

void CheckIsSameRun(const RunDirectory& run, Digest expected_id, const fs::path& source) {
  if (run.run_id == expected_id) return;
  throw IncompatibilityError("{} conflicts with {}, according to which run {} is {}",
                             run.path.string(), source.string(), run.run_index,
                             expected_id.ToHex());
}

// Only the absence of run.json's checksum makes this a last resort.
RunHistory ReadUnforkedHistory(FileSystem& file_system, const fs::path& directory,
                               const std::vector<RunDirectory>& runs) {
  if (const auto run = ReadOriginalRun(directory, file_system)) return {*run};
  const std::optional<RunRecord> run = ReadLegacyRun(file_system, directory, /*is_verified=*/false);
  if (!run || (!runs.empty() && runs.front().run_id != run->run_id)) return {};
  return {*run};
}

void IgnoreDamage(const std::function<void()>& check) try {
  check();
} catch (const IncompatibilityError&) {
  throw;
} catch (const std::runtime_error&) {
  // The store repairs or reports damage and I/O errors.
}

}  // namespace

RunHistory ReadRunHistory(const fs::path& directory, FileSystem& file_system) {
  // In this order, a concurrent migration hides no run.
  RunHistory history = ReadLegacyForks(file_system, directory);
  const std::vector<RunDirectory> runs = ListRunDirectories(file_system, directory);
  if (history.empty() && (runs.empty() || runs.back().run_index == 0)) {
    return ReadUnforkedHistory(file_system, directory, runs);
  }
  for (auto run = runs.begin(); run != runs.end(); ++run) {
    const std::optional<StoredRunRecord> record = ReadRunRecord(file_system, *run);
    if (run->run_index < std::ssize(history)) {
      CheckIsSameRun(*run, history[run->run_index].run_id, directory / kLegacyForksName);
      if (record) history[run->run_index] = record->run;
      continue;
    }
    if (!record) ThrowMissingRecord(run->path);
    if (run->run_index > 0) {
      const int index = run->run_index - 1;
      const fs::path expected_path = GetRunDirectory(directory, index, record->previous_run_id);
      if (index >= std::ssize(history)) ThrowMissingRecord(expected_path);
      const Digest run_id = history[index].run_id;
      CheckIsSameRun({index, run_id, GetRunDirectory(directory, index, run_id)},
                     record->previous_run_id, run->path / kRecordName);
    }
    history.push_back(record->run);
  }
  ValidateHistory(history);
  return history;
}

std::optional<RunRecord> ReadOriginalRun(const fs::path& directory, FileSystem& file_system) {
  const RunHistory forks = ReadLegacyForks(file_system, directory);
  std::optional<RunRecord> legacy =
      forks.empty() ? ReadLegacyRun(file_system, directory, /*is_verified=*/true) : forks.front();
  const std::vector<RunDirectory> runs = ListRunDirectories(file_system, directory);
  if (runs.empty() || runs.front().run_index > 0) return legacy;
  if (const auto record = ReadRunRecord(file_system, runs.front())) return record->run;
  return legacy && legacy->run_id == runs.front().run_id ? legacy : std::nullopt;
}

std::optional<RunRecord> ReadDescribedRun(const fs::path& directory) {
  return ReadLegacyRun(GetPosixFileSystem(), directory, /*is_verified=*/false);
}

bool HasStoredRun(const fs::path& directory, FileSystem& file_system) {
  return HasLegacyRecord(file_system, directory) ||
         std::ranges::any_of(ListRunDirectories(file_system, directory),
                             &RunDirectory::has_record_file);
}

PinSet ListPinsBeforeMissedForks(FileSystem& file_system, const fs::path& directory,
                                 const RunHistory& history) {
  int first_missing_index = 0;
  for (const RunDirectory& run : ListRunDirectories(file_system, directory)) {
    if (run.has_record_file) first_missing_index = run.run_index + 1;
  }
  if (first_missing_index == 0) return {};
  const StoreReader reader(file_system, directory, history);
  PinSet pins;
  for (int fork_index = first_missing_index; fork_index < std::ssize(history); ++fork_index) {
    const RunRecord& fork = history[fork_index];
    if (!fork.is_legacy_fork && !fork.is_from_archive) continue;
    for (const auto& [run_index, step, path] : reader.ListAllCheckpointFiles()) {
      if (run_index < fork_index && (fork.is_legacy_fork || !IsInLine(history, run_index, step))) {
        // With the last lineage that has the step, the removal of an earlier pin does not apply.
        const int lineage_index =
            fork.is_legacy_fork ? run_index : FindAbandoningRun(history, {run_index, step}) - 1;
        pins.insert({step.value(), lineage_index, kMigratedPinTag});
      }
    }
  }
  return pins;
}

void RecordRunHistory(FileSystem& file_system, const fs::path& directory,
                      const RunHistory& history) {
  if (history.empty()) return;
  // A worker records a fork while its disk thread may be opening the store.
  static std::mutex mutex;
  const std::lock_guard lock(mutex);
  const fs::path path = StoreReader(file_system, directory).GetDirectory();
  if (file_system.Exists(path / kRecordName) && file_system.Exists(path / kRecordBackupName) &&
      path.parent_path().filename() == kRunsDirectoryName) {
    throw IncompatibilityError("{} holds one run of {}; name that directory instead", path.string(),
                               path.parent_path().parent_path().string());
  }
  for (const RunDirectory& run : ListRunDirectories(file_system, path)) {
    if (run.run_index == 0) CheckRunId(run.run_id, history.front().run_id, path.native());
    if (run.run_index >= std::ssize(history) || run.run_id == history[run.run_index].run_id)
      continue;
    throw IncompatibilityError("{} conflicts with the fork {}, which has the same index",
                               run.path.string(), history[run.run_index].run_id.ToHex());
  }
  // A backup of an earlier release may be beside the runs' directories, and its migration writes
  // the records. The pins precede those, so that a crash repeats them.
  RetentionFiles(file_system, path).AddPins(ListPinsBeforeMissedForks(file_system, path, history));
  MigrateDirectory(file_system, path, history);
  for (int index = 0; index < std::ssize(history); ++index) {
    if (!history[index].definition.empty()) WriteRunRecord(file_system, path, history, index);
  }
  // Last, so that a directory that is refused stays unchanged.
  file_system.ExtendLockToOtherMachines(path);
}

void CheckDirectoryIsCompatible(const fs::path& directory) {
  FileSystem& file_system = GetPosixFileSystem();
  std::set<fs::path> paths = {directory};
  for (const fs::path& path : ListStateDirectories(file_system, directory)) {
    IgnoreDamage([&] { StoreReader(file_system, path).ReadMetadata(); });
    paths.insert(path);
  }
  for (const fs::path& path : paths) {
    IgnoreDamage([&] { ReadRunHistory(path); });
    IgnoreDamage([&] { CheckLegacyFilesAreNotMixed(file_system, path); });
  }
}

void CheckNewestRunIsKnown(const std::vector<fs::path>& directories) {
  int known_index = 0;
  std::map<int, std::exception_ptr> errors;  // By the index of the directory's last run.
  for (const fs::path& directory : directories) {
    try {
      known_index = std::max(known_index, GetCurrentRunIndex(ReadRunHistory(directory)));
    } catch (const DamageError&) {
      const std::vector<RunDirectory> runs = ListRunDirectories(GetPosixFileSystem(), directory);
      if (!runs.empty()) errors[runs.back().run_index] = std::current_exception();
    }
  }
  if (const auto error = errors.upper_bound(known_index); error != errors.end()) {
    std::rethrow_exception(error->second);
  }
}

std::optional<fs::path> FindOwnerDirectory(const fs::path& path) {
  FileSystem& file_system = GetPosixFileSystem();
  // If the parent is a symbolic link, the canonical path does not contain the owner.
  for (const fs::path& name :
       {fs::weakly_canonical(path), (fs::absolute(path) / "").lexically_normal().parent_path()}) {
    const fs::path owner = name.parent_path().parent_path();
    const auto has_path = [&](const RunDirectory& run) { return run.path == name; };
    if (IsLegacyEarlierStore(file_system, name) ||
        (name.parent_path().filename() == kRunsDirectoryName &&
         std::ranges::any_of(ListRunDirectories(file_system, owner), has_path))) {
      return owner;
    }
  }
  return std::nullopt;
}

}  // namespace farpipe
