#include "fork/history_repair.h"

#include <algorithm>

#include "config/run_definition.h"
#include "data/mixture_record.h"
#include "fork/stored_mixtures.h"
#include "stage/stage_state.h"
#include "store/run_directory.h"
#include "store/state_directories.h"
#include "store/store_reader.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// Returns nothing if a record is missing or damaged.
std::optional<RunHistory> ReadIntactHistory(const fs::path& directory) try {
  RunHistory history = ReadRunHistory(directory);
  if (history.size() > 1 || ReadOriginalRun(directory)) return history;
  return HasStoredRun(directory) ? std::nullopt : std::optional(RunHistory());
} catch (const DamageError&) {
  return std::nullopt;
}

// Returns the definition in the first intact checkpoint of `run`.
std::optional<std::vector<std::string>> ReadCheckpointDefinition(const RunDirectory& run) {
  FileSystem& file_system = GetPosixFileSystem();
  const fs::path directory = run.path / kCheckpointDirectoryName;
  for (const std::string& name : file_system.ListDirectory(directory)) {
    try {
      const SharedBytes state = ReadCheckpointFile(file_system, directory / name).state_bytes;
      return ListDefinition(ReadStateDefinition(state.span()));
    } catch (const Error&) {
      continue;
    }
  }
  return std::nullopt;
}

// The ID in a directory's name covers the definition and the data, so it verifies any candidates.
// `copies` are the directories of the run that follows `history`.
std::optional<RunRecord> RebuildRecord(const fs::path& output_directory, const RunHistory& history,
                                       const std::vector<RunDirectory>& copies) {
  FileSystem& file_system = GetPosixFileSystem();
  RunRecord run{.run_id = copies.front().run_id};
  std::map<Digest, Mixture> mixtures = ReadMixtureRecords(output_directory);
  for (const RunRecord& earlier : history) {
    if (earlier.data_digest) mixtures.emplace(*earlier.data_digest, earlier.mixture);
  }
  const auto adopt_definition = [&](const std::vector<std::string>& definition) {
    for (const auto& [digest, mixture] : mixtures) {
      if (ComputeRunId(definition, digest) != run.run_id) continue;
      run.definition = definition;
      run.data_digest = digest;
      run.mixture = mixture;
    }
  };
  if (const auto reported = ReadDescribedRun(output_directory)) {
    adopt_definition(reported->definition);
  }
  for (const RunDirectory& copy : copies) {
    if (!run.definition.empty()) break;
    if (const auto definition = ReadCheckpointDefinition(copy)) adopt_definition(*definition);
  }
  if (run.definition.empty()) return std::nullopt;
  if (history.empty()) return run;

  const auto origin = ParseDefinition(run.definition).origin.fork;
  run.fork_step = Step(origin.step);
  for (int index = GetCurrentRunIndex(history); index >= 0; --index) {
    for (const fs::path& directory : ListStateDirectories(file_system, output_directory)) {
      const StoreReader reader = StoreReader(file_system, directory, history).SelectRun(index);
      const std::vector<CommitRecord> records = reader.ReadCommits(run.fork_step, 1);
      if (records.empty() || ComputeCommitDigest(records[0]).ToHex() != origin.commit_digest)
        continue;
      run.parent_index = FindComputingRun(history, index, run.fork_step);
      const RunRecord& parent = history[run.parent_index];
      const auto data =
          ReadRecordedData(GetRunDirectory(output_directory, copies.front().run_index, run.run_id));
      run.data_overrides = HasData(parent, run.data_digest.value()) || !data
                               ? parent.data_overrides
                               : ListDataSettings({.data = *data});
      return run;
    }
  }
  return std::nullopt;
}

// Appends the later runs of which any of `directories` has a record, or enough to rebuild it.
void ExtendHistory(const std::vector<fs::path>& directories, const fs::path& output_directory,
                   RunHistory& history) {
  FileSystem& file_system = GetPosixFileSystem();
  std::map<int, std::vector<RunDirectory>> copies;
  for (const fs::path& directory : directories) {
    for (const RunDirectory& run : ListRunDirectories(file_system, directory)) {
      copies[run.run_index].push_back(run);
    }
  }
  for (int index = static_cast<int>(history.size()); copies.contains(index); ++index) {
    std::optional<RunRecord> run;
    for (const RunDirectory& copy : copies[index]) {
      const std::optional<StoredRunRecord> record = ReadRunRecord(file_system, copy);
      if (record && (index == 0 || record->previous_run_id == history.back().run_id))
        run = record->run;
    }
    if (!run) run = RebuildRecord(output_directory, history, copies[index]);
    if (!run) return;
    history.push_back(*run);
  }
}

}  // namespace

void RepairOutputHistories(const fs::path& output_directory,
                           const std::function<void(const RunHistory&)>& check_history) {
  FileSystem& file_system = GetPosixFileSystem();
  std::vector<fs::path> directories = ListStateDirectories(file_system, output_directory);
  std::erase(directories, output_directory);
  directories.push_back(output_directory);
  RunHistory newest;
  std::vector<fs::path> damaged_directories;
  for (const fs::path& directory : directories) {
    const std::optional<RunHistory> history = ReadIntactHistory(directory);
    if (!history) damaged_directories.push_back(directory);
    if (history && ExtendsHistory(*history, newest)) newest = *history;
  }
  if (damaged_directories.empty()) return;
  const auto output_lock = file_system.LockDirectory(output_directory);
  ExtendHistory(directories, output_directory, newest);
  if (check_history && newest.size() > 1) check_history(newest);
  for (const fs::path& directory : damaged_directories) {
    const auto lock =
        directory == output_directory ? nullptr : file_system.LockDirectory(directory);
    RecordRunHistory(file_system, directory, newest);
  }
}

}  // namespace farpipe
