#include "fork/directory_switch.h"

#include <algorithm>
#include <fstream>

#include "store/files.h"
#include "store/retention_files.h"
#include "store/run_files.h"
#include "store/state_directories.h"
#include "store/store_reader.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// Returns the entries of `directory` that belong to one run.
std::vector<fs::path> ListRunEntries(const fs::path& directory, DirectoryKind kind) {
  FileSystem& file_system = GetPosixFileSystem();
  std::vector<fs::path> paths;
  for (const char* name : {kRunName, kCommitsName, kSummaryName, kTensorBoardDirectoryName}) {
    paths.push_back(directory / name);
  }
  // In an output directory, entries with the names of a store's are the user's.
  if (kind == DirectoryKind::kState) {
    const StoreReader store(file_system, directory);
    const std::vector<fs::path> retention = RetentionFiles(file_system, directory).ListRunPaths();
    paths.insert(paths.end(), retention.begin(), retention.end());
    paths.insert(paths.end(), {store.GetCommitDirectory(), store.GetCheckpointDirectory(),
                               store.GetMetadataPath(), directory / kIdentityName});
    for (const std::string& name : file_system.ListDirectory(directory)) {
      if (name.starts_with("events.") && name.ends_with(".jsonl")) {
        paths.push_back(directory / name);
      }
    }
  }
  std::erase_if(paths, [](const fs::path& path) { return !fs::exists(path); });
  return paths;
}

// Only for files that are never modified in place. Some file systems have no hard links.
void LinkFile(const fs::path& source, const fs::path& target) {
  std::error_code error;
  fs::create_hard_link(source, target, error);
  if (!error || fs::exists(target)) return;
  const fs::path copy = target.string() + std::string(kTemporaryExtension);
  fs::copy_file(source, copy, fs::copy_options::overwrite_existing);
  GetPosixFileSystem().OpenFile(copy, OpenMode::kWrite)->Sync();
  fs::rename(copy, target);
}

// The parent's directory gets its name last, so its existence says that every entry has moved.
void ArchiveRun(const fs::path& directory, DirectoryKind kind, const fs::path& parent_directory) {
  FileSystem& file_system = GetPosixFileSystem();
  const fs::path staging_directory = parent_directory.string() + ".moving";
  CreateDurableDirectory(file_system, staging_directory);
  for (const fs::path& path : ListRunEntries(directory, kind)) {
    file_system.RenameFile(path, staging_directory / path.filename());
  }
  // The workers of `launch` may be reading this one.
  if (fs::exists(directory / kResolvedConfigName)) {
    LinkFile(directory / kResolvedConfigName, staging_directory / kResolvedConfigName);
  }
  file_system.SyncDirectory(staging_directory);
  file_system.SyncDirectory(directory);
  file_system.RenameFile(staging_directory, parent_directory);
  file_system.SyncDirectory(parent_directory.parent_path());
}

// Returns the first `line_count` complete lines.
std::string ReadLines(const fs::path& path, int64_t line_count) {
  std::ifstream file(path, std::ios::binary);
  std::string text;
  for (std::string line; line_count-- > 0 && std::getline(file, line) && !file.eof();) {
    text += line + "\n";
  }
  return text;
}

void CreateForkFiles(const fs::path& directory, const RunHistory& history) {
  FileSystem& file_system = GetPosixFileSystem();
  const StoreReader store(file_system, directory);
  std::string reported_commits;
  fs::path log_directory;
  Step log_step;
  for (int index = static_cast<int>(history.size()) - 2; index >= 0; --index) {
    const StoreReader parent(file_system, GetParentDirectory(directory, index));
    const Step shared_step = GetLastSharedStep(history, index);
    std::string lines = ReadLines(parent.GetDirectory() / kCommitsName, shared_step.value());
    if (lines.size() > reported_commits.size()) reported_commits = std::move(lines);
    const Step last_step =
        std::min(parent.ReadLastCommit().value_or(CommitRecord()).step, shared_step);
    if (last_step > log_step) {
      log_step = last_step;
      log_directory = parent.GetCommitDirectory();
    }
    // The newest metadata, with the known addresses and the exclusions.
    if (fs::exists(parent.GetMetadataPath())) {
      LinkFile(parent.GetMetadataPath(), store.GetMetadataPath());
    }
    if (shared_step < history.back().fork_step) continue;
    for (const CheckpointEntry& entry : parent.ListCheckpoints()) {
      if (entry.info.step != shared_step) continue;
      file_system.CreateDirectory(store.GetCheckpointDirectory());
      LinkFile(parent.GetCheckpointPath(entry.info), store.GetCheckpointPath(entry.info));
      file_system.SyncDirectory(store.GetCheckpointDirectory());
    }
  }
  if (log_step > Step(0)) {
    CommitLog(file_system, log_directory).CopyPrefix(log_step, store.GetCommitDirectory());
  }
  if (!reported_commits.empty()) {
    ReplaceFile(file_system, directory / kCommitsName,
                [&](File& file) { file.Write(0, AsBytes(reported_commits)); });
  }
  file_system.SyncDirectory(directory);
}

}  // namespace

void SwitchToFork(const fs::path& relative_directory, DirectoryKind kind,
                  const RunHistory& history) {
  if (history.size() < 2) return;
  FileSystem& file_system = GetPosixFileSystem();
  const fs::path directory = StoreReader(file_system, relative_directory).GetDirectory();
  const RunHistory stored = ReadRunHistory(directory);
  const int run_index = ReadCurrentRunIndex(directory);
  const bool is_recorded =
      stored.size() == history.size() && stored.back().run_id == history.back().run_id;
  if (!is_recorded && !ExtendsHistory(history, stored)) {
    throw Error("{} belongs to run {}, which is not an earlier run of fork {}", directory.string(),
                stored.back().run_id.ToHex(), history.back().run_id.ToHex());
  }
  if (run_index + 1 == std::ssize(history)) return;

  try {
    const fs::path parent_directory = GetParentDirectory(directory, run_index);
    if (fs::exists(parent_directory) && !fs::exists(directory / kPendingForksName)) {
      throw Error("cannot move the files of the fork's parent to {}, which exists; move it away",
                  parent_directory.string());
    }
    WritePendingHistory(directory, history);
    if (!fs::exists(parent_directory)) ArchiveRun(directory, kind, parent_directory);
    // What an interrupted switch has created.
    for (const fs::path& path : ListRunEntries(directory, kind)) fs::remove_all(path);
    CreateForkFiles(directory, history);
  } catch (const fs::filesystem_error& error) {
    throw Error("{}", error.what());
  }
  file_system.RenameFile(directory / kPendingForksName, directory / kForksName);
  file_system.SyncDirectory(directory);
}

}  // namespace farpipe
