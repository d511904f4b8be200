#include "fork/fork_copy.h"

#include <algorithm>
#include <array>

#include "data/mixture_record.h"
#include "data/tokenizer_record.h"
#include "fork/directory_fork.h"
#include "fork/run_selection.h"
#include "stage/run_inputs.h"
#include "store/files.h"
#include "store/report_views.h"
#include "store/run_directory.h"
#include "store/state_directories.h"
#include "store/store.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// Renaming this to the state directory commits the fork.
constexpr const char* kStagingDirectoryName = "state.tmp";
constexpr const char* kCopyMarkerName = "copied";
// What a run records about its data and its tokenizer.
constexpr std::array kInputDirectoryNames = {"inputs", "tokenizer", "data_sources"};

void CheckOutputIsEmpty(const fs::path& source, const fs::path& output_directory) {
  const fs::path relative_path = fs::weakly_canonical(fs::absolute(output_directory))
                                     .lexically_relative(fs::canonical(source));
  if (*relative_path.begin() != "..") {
    throw Error("--output {} is inside {}, which must stay unchanged", output_directory.string(),
                source.string());
  }
  std::vector<std::string> names = GetPosixFileSystem().ListDirectory(output_directory);
  std::erase(names, "lost+found");
  if (std::erase(names, kStagingDirectoryName) > 0) {
    for (const char* name : kInputDirectoryNames) std::erase(names, name);
  }
  if (!names.empty()) throw Error("--output {} is not empty", output_directory.string());
}

void CopyDirectory(const fs::path& source, const fs::path& target) {
  FileSystem& file_system = GetPosixFileSystem();
  for (const std::string& name : file_system.ListDirectory(source)) {
    CreateDurableDirectory(file_system, target);
    if (fs::is_directory(source / name)) {
      CopyDirectory(source / name, target / name);
    } else if (!name.ends_with(".tmp") && !fs::exists(target / name)) {
      const Bytes content = ReadFilePrefix(file_system, source / name, SIZE_MAX);
      ReplaceFile(file_system, target / name, [&](File& file) { file.Write(0, content); });
    }
  }
}

// Replaces what CopyDirectory took from another source, which may be damaged or stale.
void CopyVerifiedInputs(const fs::path& source, const RunHistory& history, const fs::path& target) {
  InputRecord record = ReadInputRecord(source);
  const RunLineage lineage = GetLineage(history);
  // The first start assigns an earlier release's tokenizer to the runs that it does not name.
  std::erase_if(record.references, [&](const InputReference& reference) {
    return reference.kind == InputKind::kTokenizer &&
           std::ranges::count(lineage.earlier_keys, reference.owner) == 0;
  });
  WriteInputRecord(target, record);
  for (const auto& [digest, mixture] : ReadMixtureRecords(source)) {
    WriteMixtureRecord(target, digest, mixture);
  }
}

// Each source's log may have gaps.
void CopyCommits(const std::vector<StoreReader>& sources, const CommitRecord& origin,
                 Store& target) {
  CommitRecord last;
  while (last.step < origin.step) {
    std::vector<CommitRecord> records;
    for (const StoreReader& source : sources) {
      if (records.empty()) records = source.ReadCommits(last.step + 1, origin.step - last.step);
    }
    if (records.empty()) {
      throw Error("no commit log has an intact record of step {}; a start may restore it",
                  last.step + 1);
    }
    target.AppendCommits(records);
    last = records.back();
  }
  if (last != origin) throw Error("the commit logs disagree about step {}", origin.step);
}

void CopyCheckpoint(const std::vector<StoreReader>& sources, const CommitRecord& record,
                    size_t stage, Store& target) {
  const StateInfo name{.stage = Stage(static_cast<int>(stage)),
                       .step = record.step,
                       .digest = record.state_digests[stage]};
  std::string last_error;
  for (const StoreReader& source : sources) {
    Checkpoint contents;
    try {
      contents = ReadCheckpointFile(source.file_system(), source.GetCheckpointPath(name));
    } catch (const Error& error) {
      last_error = error.what();
      continue;
    }
    return target.SaveCheckpoint({contents.entry.info}, contents.state_bytes);
  }
  throw Error("no directory has an intact checkpoint of stage {} of step {}: {}", stage,
              record.step, last_error);
}

void WriteCopy(const fs::path& source_directory, const RunHistory& history,
               const CommitRecord& origin, const ForkPlan& plan, const fs::path& output_directory) {
  FileSystem& file_system = GetPosixFileSystem();
  const fs::path staging_directory = output_directory / kStagingDirectoryName;
  CreateDurableDirectory(file_system, staging_directory);
  for (const char* name : kInputDirectoryNames) fs::remove_all(output_directory / name);
  for (const auto& entry : fs::directory_iterator(staging_directory)) fs::remove_all(entry);
  CreatePrivateStateDirectory(staging_directory);

  std::vector<fs::path> directories = {source_directory};
  std::vector<StoreReader> sources;
  const int parent_index = history.back().parent_index;
  for (const fs::path& path : ListStateDirectories(file_system, source_directory)) {
    directories.push_back(path);
    if (GetCurrentRunIndex(ReadRunHistory(path)) < parent_index) continue;  // It missed that fork.
    sources.push_back(StoreReader(file_system, path).SelectRun(parent_index));
  }
  for (const fs::path& directory : directories) {
    for (const char* name : kInputDirectoryNames)
      CopyDirectory(directory / name, output_directory / name);
  }
  for (const fs::path& directory : directories) {
    CopyVerifiedInputs(directory, history, output_directory);
  }
  plan.WriteFileLists(output_directory);
  plan.WriteChatTemplate(output_directory, history);
  {
    Store store(file_system, staging_directory, history.front().run_id, history);
    store.Open(/*max_recent_commits=*/1);
    CopyCommits(sources, origin, store);
    for (size_t stage = 0; stage < origin.state_digests.size(); ++stage) {
      CopyCheckpoint(sources, origin, stage, store);
    }
  }
  ReplaceTextFile(file_system, staging_directory / kCopyMarkerName, "");
  file_system.RenameFile(staging_directory, output_directory / kTrainerStateDirectoryName);
  file_system.SyncDirectory(output_directory);
  ActivateRun(file_system, output_directory, history);
}

}  // namespace

ForkResult CopyFork(ForkRequest request, const fs::path& output_directory) {
  const fs::path& source = request.record_directory;
  CheckDirectoryIsCompatible(source);
  auto [history, commit, last_step] = SelectDirectoryCommit(request);
  if (!request.step) {
    PinInventory inventory = ReadOutputInventory(source);
    // A running source has committed those checkpoints by now.
    inventory.commit_steps = ReadOutputInventory(source).commit_steps;
    CheckLogHasLastStep(inventory, last_step);
  }
  // The source keeps its later forks, so the copy neither abandons nor repeats any.
  commit.run_index = FindComputingRun(history, commit.run_index, commit.record.step);
  if (request.step) history.resize(commit.run_index + 1);
  request.is_forced = true;
  ForkResult result;
  const ForkPlan plan(request, history, commit);
  plan.AppendFork(commit, last_step, result);
  CheckForkData(result.history, source);
  const RunHistory stored = ReadOutputHistory(output_directory);
  result.is_repeated =
      fs::weakly_canonical(fs::absolute(output_directory)) != fs::canonical(source) &&
      HasSameRuns(stored, result.history);
  if (result.is_repeated) return result;
  CheckOutputIsEmpty(source, output_directory);
  if (request.is_dry_run) return result;
  CreateDurableDirectory(GetPosixFileSystem(), fs::absolute(output_directory));
  const auto lock = GetPosixFileSystem().LockDirectory(output_directory);
  CheckOutputIsEmpty(source, output_directory);
  WriteCopy(source, result.history, commit.record, plan, fs::absolute(output_directory));
  return result;
}

void CheckCopyIsComplete(const fs::path& output_directory) {
  if (!GetPosixFileSystem().Exists(output_directory / kStagingDirectoryName)) return;
  throw Error("{} holds an incomplete fork; repeat `farpipe fork` with --output, or remove it",
              output_directory.string());
}

// A backup that spans the first `launch` has both the state directory and the workers' directories.
bool IsUnstartedCopy(const fs::path& output_directory) {
  return fs::exists(output_directory / kTrainerStateDirectoryName / kCopyMarkerName) &&
         (!fs::exists(output_directory / kResolvedConfigName) ||
          fs::exists(output_directory / kWorkersDirectoryName));
}

void AssignCopyToWorker(const fs::path& output_directory, const ClusterConfig& cluster) {
  FileSystem& file_system = GetPosixFileSystem();
  const fs::path workers_directory = output_directory / kWorkersDirectoryName;
  CreateDurableDirectory(file_system, workers_directory);
  // If a backup has that worker's directory too, the copy becomes the directory of a removed
  // worker, from which `launch` imports a commit that the others lack.
  fs::path target = workers_directory / cluster.workers.at(0).name;
  for (int index = 1; fs::exists(target) && !fs::is_empty(target); ++index) {
    target = workers_directory / fmt::format("fork-copy-{}", index);
  }
  file_system.RenameFile(output_directory / kTrainerStateDirectoryName, target);
  file_system.SyncDirectory(workers_directory);
  file_system.SyncDirectory(output_directory);
}

}  // namespace farpipe
