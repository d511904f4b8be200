// A migration links or copies each file to its run's directory, syncs, writes the records, raises
// the metadata's format version, and only then removes the old names. Every step may be repeated.

#include "store/migration.h"

#include <algorithm>

#include "base/serialize.h"
#include "store/event_log.h"
#include "store/files.h"
#include "store/legacy_layout.h"
#include "store/legacy_mixture_check.h"
#include "store/retention_files.h"
#include "store/run_events.h"
#include "store/run_record_file.h"
#include "store/segment_copies.h"
#include "store/state_directories.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;
using NameFilter = std::function<bool(const std::string&)>;

bool IsCheckpointName(const std::string& name) { return ParseCheckpointFileSuffix(name) == ""; }

bool IsEventLogName(const std::string& name) {
  return name.starts_with("events.") && name.ends_with(".jsonl");
}

// The files that describe one run, and that its directory has too.
bool IsRunFileName(const std::string& name) {
  return name == kCommitsName || name == kSummaryName || name == kResolvedConfigName ||
         name == RetentionFiles::kFinishedName;
}

bool IsPinStepName(const std::string& name) {
  return name.find_first_not_of("0123456789") == std::string::npos;
}

class Migration {
 public:
  Migration(FileSystem& file_system, const fs::path& directory, RunHistory history)
      : file_system_(file_system), directory_(directory), history_(std::move(history)) {}

  void Run() {
    MergeStoredHistory();
    layout_ = ReadLegacyLayout(file_system_, directory_, history_);
    const std::optional<StoreMetadata> metadata = ReadMetadata();
    bool has_store = metadata || HasLegacyStore(file_system_, directory_);
    for (const RunStore& store : layout_.stores) {
      has_store |= HasLegacyStore(file_system_, store.directory);
    }
    if (!metadata) CheckStoredRunId();
    const std::vector<RunDirectory> runs = ListRunDirectories(file_system_, directory_);
    for (const RunDirectory& run : runs) {
      for (const std::string& name :
           file_system_.ListDirectory(run.path / kTensorBoardDirectoryName)) {
        curve_names_.insert(name);
        PrepareDirectory(run.path / kTensorBoardDirectoryName);
      }
      for (const fs::path& path :
           ListFiles(run.path / kCheckpointDirectoryName, IsCheckpointName)) {
        checkpoint_names_.insert(path.filename());
      }
    }

    for (const CheckpointFile& file : StoreReader(file_system_, directory_, history_)
                                          .IncludeLegacyStores()
                                          .ListAllCheckpointFiles()) {
      listed_checkpoints_.emplace(file.path.filename(), file.run_index);
    }

    for (const RunStore& store : layout_.stores) {
      CopyCommits(store);
      WriteSegmentCopies(GetTarget(store.run_index));
      LinkCheckpoints(store);
      if (store.directory != directory_) CopyEarlierReports(store);
    }
    // Once the directory has a later run, the top-level reports are derived from that one.
    if (layout_.top_level_index && std::ranges::none_of(runs, [&](const RunDirectory& run) {
          return run.has_record_file && run.run_index > *layout_.top_level_index;
        })) {
      CopyTopLevelReports(*layout_.top_level_index);
    }
    if (!layout_.top_level_index) LinkUnknownFilesToLost();
    RecordEventRun();
    RetentionFiles(file_system_, directory_)
        .AddPins(ReadLegacyPins(file_system_, directory_, history_));
    for (const fs::path& path : changed_directories_) file_system_.SyncDirectory(path);
    for (int index = 0; index < std::ssize(history_); ++index) {
      if (HasDefinition(index)) WriteRunRecord(file_system_, directory_, history_, index);
    }
    if (has_store) RaiseFormatVersion(metadata);
    RemoveLegacyFiles(has_store);
  }

 private:
  bool HasDefinition(int run_index) const { return !history_[run_index].definition.empty(); }

  fs::path GetTarget(int run_index) const {
    return GetRunDirectory(directory_, run_index, history_.at(run_index).run_id);
  }

  void MergeStoredHistory() {
    RunHistory stored;
    try {
      stored = ReadLegacyForks(file_system_, directory_);
    } catch (const DamageError&) {
      if (history_.size() < 2) throw;
    }
    CheckLegacyFilesAreNotMixed(file_system_, directory_);
    if (const auto run = ReadLegacyRun(file_system_, directory_, /*is_verified=*/true);
        run && stored.empty() &&
        std::ranges::count(history_, run->run_id, &RunRecord::run_id) == 0) {
      CheckRunId(run->run_id, history_.front().run_id, directory_.native());
    } else if (run && stored.empty() && run->run_id == history_.front().run_id) {
      stored = {*run};
    }
    for (size_t index = 0; index < stored.size(); ++index) {
      if (index == history_.size()) history_.push_back(stored[index]);
      if (stored[index].run_id != history_[index].run_id) {
        throw IncompatibilityError("{} belongs to run {}, which is not an earlier run of {}",
                                   directory_.string(), stored.back().run_id.ToHex(),
                                   history_.back().run_id.ToHex());
      }
      if (history_[index].definition.empty()) history_[index] = stored[index];
      history_[index].is_legacy_fork |= stored[index].is_legacy_fork;
    }
  }

  // An interrupted switch of release 0.2.0 has left the metadata with the parent.
  std::optional<StoreMetadata> ReadMetadata() const {
    if (!file_system_.Exists(directory_ / kCommitDirectoryName) &&
        !file_system_.Exists(directory_ / kCheckpointDirectoryName)) {
      return std::nullopt;
    }
    std::vector<fs::path> paths = {directory_ / kMetadataName, directory_ / kFindingsName};
    for (auto store = layout_.stores.rbegin(); store != layout_.stores.rend(); ++store) {
      paths.push_back(store->directory / kMetadataName);
    }
    for (const fs::path& path : paths) {
      try {
        std::optional<StoreMetadata> metadata =
            StoreReader(file_system_, directory_).ReadMetadata(path);
        if (!metadata) continue;
        CheckRunId(metadata->run_id, history_.front().run_id, directory_.native());
        return metadata;
      } catch (const DamageError&) {
        continue;
      }
    }
    return std::nullopt;
  }

  void CheckStoredRunId() const {
    const Digest run_id = history_.front().run_id;
    for (const CommitRecord& record :
         CommitLog(file_system_, directory_ / kCommitDirectoryName).Read(Step(1), 1)) {
      return CheckRunId(record.parent_digest, run_id, directory_.native());
    }
    for (const fs::path& path :
         ListFiles(directory_ / kCheckpointDirectoryName, IsCheckpointName)) {
      try {
        return CheckRunId(ReadCheckpointHeader(file_system_, path).entry.info.run_id, run_id,
                          path.native());
      } catch (const DamageError&) {
        continue;
      }
    }
  }

  std::vector<fs::path> ListFiles(const fs::path& directory, const NameFilter& is_selected) const {
    std::vector<fs::path> paths;
    for (const std::string& name : file_system_.ListDirectory(directory)) {
      if (is_selected(name)) paths.push_back(directory / name);
    }
    return paths;
  }

  // The directory may stem from an attempt that failed before it synced.
  void PrepareDirectory(const fs::path& path) {
    if (path == directory_ || changed_directories_.contains(path)) return;
    PrepareDirectory(path.parent_path());
    CreateDurableDirectory(file_system_, path);
    if (path.filename() == kCheckpointDirectoryName) file_system_.RestrictDirectory(path);
    changed_directories_.insert(path);
  }

  // Returns false if `directory` has a file of that name already.
  bool LinkIfMissing(const fs::path& path, const fs::path& directory) {
    PrepareDirectory(directory);
    if (file_system_.Exists(directory / path.filename())) return false;
    file_system_.LinkFile(path, directory / path.filename());
    return true;
  }

  void LinkToLost(const fs::path& path) { LinkIfMissing(path, directory_ / kLostDirectoryName); }

  // A link also carries over a segment that is damaged, or unreadable for the moment.
  void CopyCommits(const RunStore& store) {
    const fs::path source = store.directory / kCommitDirectoryName;
    const fs::path target = GetTarget(store.run_index) / kCommitDirectoryName;
    bool needs_merge = false;
    for (const fs::path& path : ListFiles(source, CommitLog::IsLogFileName)) {
      if (LinkIfMissing(path, target)) continue;
      needs_merge = true;
      try {
        ReadFilePrefix(file_system_, path, SIZE_MAX);
      } catch (const UnreadableError&) {
        LinkToLost(path);
      }
    }
    if (!needs_merge) return;
    CommitLog(file_system_, target, directory_)
        .Insert(CommitLog(file_system_, source).ReadIntact(Step(1), Step(INT64_MAX)));
  }

  // Unlike CommitLog::RepairCopies, this is durable and reports errors, because no later start
  // repeats it for a finished or an earlier run. Records after a gap get no copy.
  void WriteSegmentCopies(const fs::path& run_directory) {
    const fs::path log_directory = run_directory / kCommitDirectoryName;
    const CommitLog log(file_system_, log_directory);
    const SegmentCopies copies(file_system_, log_directory);
    for (Step first_step(1);; first_step = first_step + CommitLog::kStepsPerSegment) {
      const std::vector<CommitRecord> records = log.Read(first_step, CommitLog::kStepsPerSegment);
      if (records.empty()) return;
      const Step last_step = records.back().step;
      const fs::path path = copies.GetPath(last_step);
      PrepareDirectory(path.parent_path());
      if (copies.ReadCopy(last_step).empty()) {
        Bytes bytes;
        for (const CommitRecord& record : records) {
          AppendStoredRecord(StoredRecordKind::kCommit, Serialize(record), bytes);
        }
        ReplaceFile(file_system_, path, [&](File& file) { file.Write(0, bytes); });
      }
      if (std::ssize(records) < CommitLog::kStepsPerSegment) return;
    }
  }

  // An I/O error may be transient, and must not block the migration.
  bool IsDamaged(const fs::path& path) {
    const auto [result, is_new] = damage_results_.try_emplace(path, false);
    try {
      if (is_new)
        VerifyCheckpointFile(file_system_, path, ReadCheckpointHeader(file_system_, path));
    } catch (const DamageError&) {
      result->second = true;
    } catch (const FileError&) {
      return false;
    }
    return result->second;
  }

  void LinkCheckpoints(const RunStore& store) {
    for (const fs::path& path :
         ListFiles(store.directory / kCheckpointDirectoryName, IsCheckpointName)) {
      const fs::path name = path.filename();
      // The store has found another link to this file damaged.
      if (file_system_.Exists(directory_ / kLostDirectoryName / name) && IsDamaged(path)) continue;
      const Step step = ParseCheckpointFileStep(name.native());
      const int run_index = FindComputingRun(history_, store.run_index, step);
      // It is a leftover of another run, which may no longer have a file of that name.
      if (!listed_checkpoints_.contains({name, run_index})) {
        const auto listed = listed_checkpoints_.lower_bound({name, 0});
        if (listed == listed_checkpoints_.end() || listed->first != name) LinkToLost(path);
        continue;
      }
      const fs::path target = GetTarget(run_index) / kCheckpointDirectoryName;
      // In a restored backup, the links to one file have become separate copies.
      if (!LinkIfMissing(path, target) && IsDamaged(target / name) && !IsDamaged(path)) {
        file_system_.RemoveFile(target / name);
        damage_results_.erase(target / name);
        LinkIfMissing(path, target);
      }
      checkpoint_names_.insert(name);
    }
  }

  // A fork's tensorboard/ also has the shared part of each earlier run's files.
  void LinkCurves(const RunStore& store) {
    for (const fs::path& path :
         ListFiles(store.directory / kTensorBoardDirectoryName, IsTensorBoardFileName)) {
      if (curve_names_.insert(path.filename()).second) {
        LinkIfMissing(path, GetTarget(store.run_index) / kTensorBoardDirectoryName);
      }
    }
  }

  void CopyEarlierReports(const RunStore& store) {
    for (const fs::path& path : ListFiles(store.directory, IsEventLogName)) {
      LinkIfMissing(path, GetTarget(store.run_index));
    }
    CopyRunFiles(store);
    LinkCurves(store);
  }

  void CopyTopLevelReports(int run_index) {
    CopyRunFiles({run_index, directory_});
    if (run_index > 0) LinkCurves({run_index, directory_});
  }

  // Copies, because a top-level report is later rewritten for other runs.
  void CopyRunFiles(const RunStore& store) {
    for (const fs::path& path : ListFiles(store.directory, IsRunFileName)) {
      const fs::path target = GetTarget(store.run_index) / path.filename();
      PrepareDirectory(target.parent_path());
      if (file_system_.Exists(target)) continue;
      try {
        ReplaceTextFile(file_system_, target, ReadTextIfPresent(file_system_, path).value_or(""));
      } catch (const UnreadableError&) {
        LinkToLost(path);
      }
    }
  }

  // The top-level event log continues, and its lines up to here name no run.
  void RecordEventRun() {
    const fs::path path = directory_ / kLegacyEventRunName;
    // An earlier attempt may have removed forks.json, and left the pending switch.
    const bool is_needed = file_system_.Exists(path)
                               ? !file_system_.Exists(directory_ / kLegacyPendingForksName)
                               : layout_.top_level_index != 0;
    if (!is_needed || !HasEventLog(file_system_, directory_)) return;
    ReplaceTextFile(file_system_, path,
                    fmt::format("{}\n", layout_.top_level_index.value_or(kUnknownRunIndex)));
  }

  // Nothing says which run these files belong to.
  void LinkUnknownFilesToLost() {
    for (const fs::path& path :
         ListFiles(directory_ / kCheckpointDirectoryName, IsCheckpointName)) {
      if (!checkpoint_names_.contains(path.filename())) LinkToLost(path);
    }
    if (layout_.is_switching) return;
    for (const fs::path& path :
         ListFiles(directory_ / kCommitDirectoryName, CommitLog::IsLogFileName)) {
      LinkToLost(path);
    }
  }

  // Earlier releases read the metadata of each directory that has checkpoints/, and then refuse it.
  void RaiseFormatVersion(const std::optional<StoreMetadata>& metadata) {
    CreateDurableDirectory(file_system_, directory_ / kCheckpointDirectoryName);
    const std::string text = std::string(
        AsText(EncodeStoreMetadata(metadata.value_or(StoreMetadata{history_.front().run_id}))));
    try {
      // The store may be open in this process, if its own files were migrated before.
      if (ReadTextIfPresent(file_system_, directory_ / kMetadataName) == text) {
        return file_system_.SyncDirectory(directory_);
      }
    } catch (const UnreadableError&) {
      // Store::Open treats it as damaged too.
    }
    ReplaceTextFile(file_system_, directory_ / kMetadataName, text);
  }

  void RemoveFiles(const fs::path& directory, const NameFilter& is_selected) {
    // A crash of the earlier release may have left the temporary file of one.
    const std::vector<fs::path> paths = ListFiles(directory, [&](const std::string& name) {
      return is_selected(name) ||
             (name.ends_with(kTemporaryExtension) && is_selected(fs::path(name).stem()));
    });
    for (const fs::path& path : paths) file_system_.RemoveFile(path);
    if (file_system_.Exists(directory)) file_system_.SyncDirectory(directory);
  }

  // Files with other names belong to the user, and keep their directory.
  void RemoveDirectory(const fs::path& directory, const NameFilter& is_selected) {
    if (!file_system_.Exists(directory)) return;
    RemoveFiles(directory, is_selected);
    if (!file_system_.ListDirectory(directory).empty()) return;
    file_system_.RemoveFile(directory);
    file_system_.SyncDirectory(directory.parent_path());
  }

  // The records go last: without them, the remaining files would count as those of the first run.
  void RemoveLegacyFiles(bool has_store) {
    const auto is_checkpoint_file = [](const std::string& name) {
      const std::optional<std::string_view> suffix = ParseCheckpointFileSuffix(name);
      return suffix == "" || suffix == kReceivedExtension;
    };
    if (has_store) {
      RemoveFiles(directory_ / kPinDirectoryName, IsPinStepName);
      RemoveFiles(directory_,
                  [](const auto& name) { return name == RetentionFiles::kFinishedName; });
      RemoveFiles(directory_ / kCheckpointDirectoryName, is_checkpoint_file);
      RemoveDirectory(directory_ / kCommitDirectoryName, CommitLog::IsLogFileName);
    }
    for (const RunStore& store : layout_.stores) {
      if (store.directory == directory_) continue;
      RemoveDirectory(store.directory / kCheckpointDirectoryName, is_checkpoint_file);
      RemoveDirectory(store.directory / kTensorBoardDirectoryName, IsTensorBoardFileName);
      RemoveDirectory(store.directory / kPinDirectoryName, IsPinStepName);
      RemoveDirectory(store.directory / kCommitDirectoryName, CommitLog::IsLogFileName);
      RemoveDirectory(store.directory, [](const std::string& name) {
        return IsRunFileName(name) || IsEventLogName(name) || name == kRunName ||
               name == kLegacyRunBackupName || name == kLegacyIdentityName ||
               name == kMetadataName || name == RetentionFiles::kPolicyName;
      });
    }
    if (layout_.last_run_index > 0) {
      for (const char* name : {kLegacyParentsName, kLegacyPinnedName, kLegacySwitchName}) {
        RemoveDirectory(directory_ / name, [](const std::string& /*name*/) { return false; });
      }
    }
    if (!HasDefinition(0)) return;
    std::set<std::string> names = {kLegacyIdentityName, kLegacyRunBackupName,
                                   "fork_arguments.json"};
    for (const auto& [index, name] : ListLegacyMarkers(file_system_, directory_))
      names.insert(name);
    RemoveFiles(directory_, [&](const std::string& name) { return names.contains(name); });
    RemoveFiles(directory_, [](const std::string& name) {
      return name == kLegacyForksName || name == kLegacyForksBackupName ||
             name == kLegacyPendingForksName;
    });
  }

  FileSystem& file_system_;
  const fs::path directory_;
  RunHistory history_;
  LegacyLayout layout_;
  std::set<fs::path> changed_directories_;
  std::set<fs::path> checkpoint_names_;
  std::set<std::pair<fs::path, int>> listed_checkpoints_;  // The name and the run's index.
  std::set<fs::path> curve_names_;
  std::map<fs::path, bool> damage_results_;
};

}  // namespace

void MigrateDirectory(FileSystem& file_system, const fs::path& directory, RunHistory history) {
  if (HasLegacyFiles(file_system, directory)) {
    Migration(file_system, directory, std::move(history)).Run();
  }
}

}  // namespace farpipe
