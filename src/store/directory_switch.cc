// No checkpoint or commit leaves the directory's store before GetSwitchDirectory durably has it,
// and every step may be repeated. The user may remove the parents' directories at any point.

#include "store/directory_switch.h"

#include <algorithm>

#include "store/files.h"
#include "store/report_prefix.h"
#include "store/retention_files.h"
#include "store/run_files.h"
#include "store/state_directories.h"
#include "store/store_reader.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

void LinkIfMissing(FileSystem& file_system, const fs::path& source, const fs::path& target) {
  if (file_system.Exists(source) && !file_system.Exists(target)) {
    file_system.LinkFile(source, target);
  }
}

using StepFilter = std::function<bool(Step)>;

// Goes by the files' names, so that a damaged header cannot hide a checkpoint from a later repair.
std::vector<fs::path> ListCheckpoints(const StoreReader& store, const StepFilter& is_selected) {
  std::vector<fs::path> paths = store.ListCheckpointPaths();
  std::erase_if(paths, [&](const fs::path& path) {
    return !is_selected(ParseCheckpointFileStep(path.filename().native()));
  });
  return paths;
}

// Omits the further links to files that the store of `directory` has found damaged. A name in lost/
// proves nothing by itself, because an intact copy may have replaced that file.
std::vector<fs::path> ListRestorableCheckpoints(const StoreReader& earlier,
                                                const fs::path& directory,
                                                const StepFilter& is_selected) {
  FileSystem& file_system = earlier.file_system();
  std::vector<fs::path> paths = ListCheckpoints(earlier, is_selected);
  std::erase_if(paths, [&](const fs::path& path) {
    if (!file_system.Exists(directory / kLostDirectoryName / path.filename())) return false;
    try {
      VerifyCheckpointFile(file_system, path, ReadCheckpointHeader(file_system, path));
    } catch (const DamageError&) {
      return true;
    } catch (const Error&) {
      // An I/O error may be transient, and must not block the switch.
    }
    return false;
  });
  return paths;
}

void LinkCheckpoints(const std::vector<fs::path>& paths, const StoreReader& target) {
  if (paths.empty()) return;
  FileSystem& file_system = target.file_system();
  const fs::path directory = target.GetCheckpointDirectory();
  CreateDurableDirectory(file_system, directory);
  file_system.RestrictDirectory(directory);
  for (const fs::path& path : paths) LinkIfMissing(file_system, path, directory / path.filename());
  file_system.SyncDirectory(directory);
}

void RemoveFiles(FileSystem& file_system, const fs::path& directory,
                 const std::vector<fs::path>& paths) {
  for (const fs::path& path : paths) file_system.RemoveFile(directory / path);
  if (file_system.Exists(directory)) file_system.SyncDirectory(directory);
}

void RemoveAllFiles(FileSystem& file_system, const fs::path& directory) {
  const std::vector<std::string> names = file_system.ListDirectory(directory);
  RemoveFiles(file_system, directory, {names.begin(), names.end()});
}

void CopyCommits(const StoreReader& source, const StoreReader& target, Step last_step) {
  FileSystem& file_system = target.file_system();
  CreateDurableDirectory(file_system, target.GetCommitDirectory());
  CommitLog(file_system, source.GetCommitDirectory())
      .CopyPrefix(last_step, target.GetCommitDirectory());
}

void LinkWholeStore(const StoreReader& source, const StoreReader& target) {
  LinkCheckpoints(source.ListCheckpointPaths(), target);
  CopyCommits(source, target, Step(INT64_MAX));
}

void RemoveSwitchDirectories(FileSystem& file_system, const fs::path& directory) {
  const fs::path root = GetSwitchDirectory(directory, 0).parent_path();
  if (!file_system.Exists(root)) return;
  for (const std::string& name : file_system.ListDirectory(root)) {
    const StoreReader store(file_system, root / name);
    for (const fs::path& path : {store.GetCheckpointDirectory(), store.GetCommitDirectory()}) {
      RemoveAllFiles(file_system, path);
      file_system.RemoveFile(path);
    }
    file_system.RemoveFile(store.GetDirectory());
  }
  RemoveFiles(file_system, directory, {root.filename()});
}

Step ReadLastStep(const StoreReader& store) {
  return store.ReadLastCommit().value_or(CommitRecord()).step;
}

// Whether the line before the current run has the same commit of `step` as the log of the run at
// `run_index`. A repeated fork has the ID of the abandoned one, and computes the same states.
bool SharesCommit(const RunHistory& history, int run_index, Step step) {
  const auto find_run_id = [&](int index) {
    return history.at(FindComputingRun(history, index, step)).run_id;
  };
  return step <= history.back().fork_step &&
         find_run_id(run_index) == find_run_id(GetCurrentRunIndex(history));
}

// The store has what the line shares with the run at `store_index`. A fork that undoes a rollback
// needs more from the runs before it.
void LinkEarlierRunsOfLine(const StoreReader& store, int store_index, const RunHistory& history) {
  FileSystem& file_system = store.file_system();
  for (int index = 0; index < store_index; ++index) {
    const Step shared_step = GetLastSharedStep(history, index);
    const StoreReader parent(file_system, GetParentDirectory(store.GetDirectory(), index));
    const StoreReader target(file_system, GetSwitchDirectory(store.GetDirectory(), index));
    LinkCheckpoints(ListCheckpoints(parent, [&](Step step) { return step <= shared_step; }),
                    target);
    if (std::min(ReadLastStep(parent), shared_step) >
        std::max(ReadLastStep(target), GetLastSharedStep(history, store_index))) {
      CopyCommits(parent, target, shared_step);
    }
  }
}

class DirectorySwitch {
 public:
  DirectorySwitch(FileSystem& file_system, const fs::path& directory, DirectoryKind kind,
                  const RunHistory& history)
      : file_system_(file_system),
        store_(file_system, directory),
        // In an output directory, entries with the names of a store's are the user's.
        has_store_(kind == DirectoryKind::kState),
        history_(history) {}

  void SwitchRun() {
    const RunHistory stored = ReadRunHistory(directory_, file_system_);
    if (!HasSameRuns(history_, stored) && !ExtendsHistory(history_, stored)) {
      throw Error("{} belongs to run {}, which is not an earlier run of fork {}",
                  directory_.string(), stored.back().run_id.ToHex(),
                  history_.back().run_id.ToHex());
    }
    if (!IsHistoryRecorded(file_system_, directory_, history_)) EnterRun();
    if (!has_store_) return;
    if (file_system_.Exists(GetSwitchDirectory(directory_, 0).parent_path())) {
      UpdatePinnedDirectories(file_system_, directory_, history_);
    }
    RemoveSwitchDirectories(file_system_, directory_);
  }

 private:
  void EnterRun() {
    if (const int run_index = RecoverRunIndex(); run_index != GetCurrentRunIndex(history_)) {
      LeaveRun(run_index);
    }
    if (has_store_) RestoreCheckpoints();
    RestoreReports(file_system_, directory_, history_);
    RecordHistory(file_system_, directory_, history_);
  }

  // If only the pending history is intact, nothing says which run the store holds. Its files then
  // go to lost/, and it starts with what the parents' directories have.
  int RecoverRunIndex() {
    try {
      return ReadCurrentRunIndex(directory_, file_system_);
    } catch (const DamageError&) {
      if (!has_store_) throw;
    }
    const fs::path lost_directory = CreateLostDirectory(file_system_, directory_);
    for (const fs::path& source : {store_.GetCheckpointDirectory(), store_.GetCommitDirectory()}) {
      if (!file_system_.Exists(source)) continue;
      for (const std::string& name : file_system_.ListDirectory(source)) {
        file_system_.RenameFile(source / name, lost_directory / name);
      }
      file_system_.SyncDirectory(lost_directory);
      file_system_.SyncDirectory(source);
    }
    RemoveFiles(file_system_, directory_, {RetentionFiles::kFinishedName});
    RemoveFiles(file_system_, directory_, {kForksBackupName, kForksName});
    return 0;
  }

  void LeaveRun(int run_index) {
    const fs::path parent_directory = GetParentDirectory(directory_, run_index);
    const bool is_archived = file_system_.Exists(parent_directory);
    if (is_archived && !file_system_.Exists(directory_ / kPendingForksName)) {
      throw Error("cannot move the files of the fork's parent to {}, which exists; move it away",
                  parent_directory.string());
    }
    if (has_store_) LinkEarlierRunsOfLine(store_, run_index, history_);
    WritePendingHistory(directory_, history_, file_system_);
    const fs::path switch_directory = GetSwitchDirectory(directory_, run_index);
    if (!has_store_ || !file_system_.Exists(switch_directory)) {
      if (!is_archived) ArchiveRun(parent_directory);
      file_system_.SyncDirectory(parent_directory.parent_path());
      // An earlier release may have changed the store of an archived run already.
      if (has_store_) {
        const StoreReader staging(file_system_, GetStagingDirectory(switch_directory));
        LinkWholeStore(is_archived ? StoreReader(file_system_, parent_directory) : store_, staging);
        file_system_.RenameFile(staging.GetDirectory(), switch_directory);
      }
    }
    if (has_store_) file_system_.SyncDirectory(switch_directory.parent_path());
    // An interrupted switch to an earlier fork may have restored these.
    RemoveAllFiles(file_system_, directory_ / kTensorBoardDirectoryName);
    RemoveFiles(file_system_, directory_, {kCommitsName});
    if (!has_store_) return;
    RetentionFiles(file_system_, directory_).MigratePins(run_index);
    RemoveFiles(
        file_system_, store_.GetCheckpointDirectory(),
        ListCheckpoints(store_, [&](Step step) { return !IsInLine(history_, run_index, step); }));
    RemoveAllFiles(file_system_, store_.GetCommitDirectory());
    RestoreCommitLog();
  }

  // The entries that describe one run, and not its line.
  std::vector<std::string> ListReportNames() const {
    std::vector<std::string> names = {kRunName, kRunBackupName, kCommitsName, kSummaryName,
                                      kTensorBoardDirectoryName};
    if (!has_store_) return names;
    names.insert(names.end(), {kIdentityName, RetentionFiles::kFinishedName});
    for (const std::string& name : file_system_.ListDirectory(directory_)) {
      if (name.starts_with("events.") && name.ends_with(".jsonl")) names.push_back(name);
    }
    return names;
  }

  // The parent's directory gets its name last, so its existence says that it is complete.
  void ArchiveRun(const fs::path& parent_directory) {
    const StoreReader staging(file_system_, GetStagingDirectory(parent_directory));
    const fs::path& staging_directory = staging.GetDirectory();
    CreateDurableDirectory(file_system_, staging_directory);
    const auto link_file = [&](const fs::path& name) {
      LinkIfMissing(file_system_, directory_ / name, staging_directory / name);
    };
    link_file(kResolvedConfigName);  // The workers of `launch` may be reading it.
    if (has_store_) {
      link_file(store_.GetMetadataPath().filename());
      link_file(RetentionFiles::kPolicyName);
      LinkWholeStore(store_, staging);
    }
    for (const std::string& name : ListReportNames()) {
      if (file_system_.Exists(directory_ / name)) {
        file_system_.RenameFile(directory_ / name, staging_directory / name);
      }
    }
    file_system_.SyncDirectory(staging_directory);
    file_system_.SyncDirectory(directory_);
    file_system_.RenameFile(staging_directory, parent_directory);
  }

  void RestoreCommitLog() {
    std::optional<StoreReader> longest;
    Step end_step;
    for (const auto& [run_index, earlier] :
         ListEarlierStores(store_, GetCurrentRunIndex(history_))) {
      const Step last_step =
          std::min(ReadLastStep(earlier), GetLastSharedStep(history_, run_index));
      if (last_step <= end_step) continue;
      end_step = last_step;
      longest.emplace(earlier);
    }
    if (longest) CopyCommits(*longest, store_, end_step);
  }

  // Retention then deletes those that have expired.
  void RestoreCheckpoints() {
    RetentionFiles files(file_system_, directory_);
    for (const auto& [index, earlier] : ListEarlierStores(store_, GetCurrentRunIndex(history_))) {
      const int run_index = index;
      const auto is_in_line = [&](Step step) { return SharesCommit(history_, run_index, step); };
      LinkCheckpoints(ListRestorableCheckpoints(earlier, directory_, is_in_line), store_);
      // Release 0.2.0 moved these to the parent's directory.
      files.AddPins(RetentionFiles(file_system_, earlier.GetDirectory()).ReadPins(run_index));
      LinkIfMissing(file_system_, earlier.GetMetadataPath(), store_.GetMetadataPath());
    }
    // If the switch is repeated, LeaveRun removes the restored checkpoints again.
    UpdatePinnedDirectories(file_system_, directory_, history_, /*removes_others=*/false);
  }

  FileSystem& file_system_;
  const StoreReader store_;
  const fs::path& directory_ = store_.GetDirectory();
  const bool has_store_;
  const RunHistory& history_;
};

}  // namespace

fs::path GetStagingDirectory(const fs::path& directory) { return directory.string() + ".moving"; }

SwitchProgress ReadSwitchProgress(FileSystem& file_system, const fs::path& directory) {
  // In this order, a concurrent switch cannot make the index exceed the history.
  SwitchProgress progress{.store_index = ReadCurrentRunIndex(directory, file_system)};
  progress.history = ReadRunHistory(directory, file_system);
  progress.has_left_run =
      progress.store_index < GetCurrentRunIndex(progress.history) &&
      (file_system.Exists(GetSwitchDirectory(directory, progress.store_index)) ||
       file_system.Exists(GetParentDirectory(directory, progress.store_index)));
  return progress;
}

void RecordPendingFork(FileSystem& file_system, const fs::path& directory,
                       const RunHistory& history) {
  int store_index = 0;
  try {
    store_index = ReadCurrentRunIndex(directory, file_system);
  } catch (const DamageError&) {
    // The pending history lets SwitchToFork repair the directory.
  }
  if (store_index < GetCurrentRunIndex(history)) {
    LinkEarlierRunsOfLine(StoreReader(file_system, directory), store_index, history);
  }
  WritePendingHistory(directory, history, file_system);
}

void SwitchToFork(const fs::path& directory, DirectoryKind kind, const RunHistory& history,
                  FileSystem& file_system) {
  if (history.size() > 1) DirectorySwitch(file_system, directory, kind, history).SwitchRun();
}

void UpdatePinnedDirectories(FileSystem& file_system, const fs::path& directory,
                             const RunHistory& history, bool removes_others) {
  const PinSet pins = RetentionFiles(file_system, directory).ReadPins();
  for (int run_index = 0; run_index < GetCurrentRunIndex(history); ++run_index) {
    const std::set<Step> steps = ListAbandonedPins(pins, history, run_index);
    const StoreReader pinned(file_system, GetPinnedDirectory(directory, run_index));
    const auto is_pinned = [&](Step step) { return steps.contains(step); };
    if (removes_others) {
      RemoveFiles(file_system, pinned.GetCheckpointDirectory(),
                  ListCheckpoints(pinned, std::not_fn(is_pinned)));
    }
    for (const auto get_path : {GetSwitchDirectory, GetParentDirectory}) {
      const StoreReader source(file_system, get_path(directory, run_index));
      const std::vector<fs::path> paths = ListRestorableCheckpoints(source, directory, is_pinned);
      if (std::ranges::all_of(paths, [&](const fs::path& path) {
            return file_system.Exists(pinned.GetCheckpointDirectory() / path.filename());
          })) {
        continue;
      }
      Step last_step = *steps.rbegin();
      // An unreadable segment is linked only if the copy covers all of it.
      if (source.ReadCommits(last_step, 1).empty()) {
        last_step = last_step + CommitLog::kStepsPerSegment;
      }
      CopyCommits(source, pinned, last_step);
      LinkCheckpoints(paths, pinned);
    }
  }
}

}  // namespace farpipe
