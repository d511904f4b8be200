#include "archive/archive_restore.h"

#include "archive/archive_retention.h"
#include "archive/directory_owner.h"
#include "archive/run_record_writer.h"
#include "base/log_output.h"
#include "config/run_definition.h"
#include "store/files.h"
#include "store/state_directories.h"
#include "store/store.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr const char* kRestoreMarkerName = "restoring";
// The store's own temporary names may be in use for the same state.
constexpr const char* kDownloadDirectoryName = "archive_download";

// Tells the other workers the outcome of reading the objects under `prefix`: the holders of a
// damaged step upload it again, and a replay begins at an earlier one.
void RecordReadResult(const ArchiveReader& archive, const StepKeys& keys, const std::string& prefix,
                      bool is_damaged) try {
  for (const ObjectInfo& object : archive.SelectObjects(prefix)) {
    const std::string key = keys.GetDamageKey(object);
    if (is_damaged) {
      archive.store().PutBytes(key, {});
    } else if (archive.FindObject(key) != nullptr) {
      archive.store().DeleteObject(key);
    }
  }
} catch (const Error&) {
  // A restore needs only the permission to read.
}

void ReadAndRecord(const ArchiveReader& archive, const StepKeys& keys, const std::string& prefix,
                   const std::function<void()>& read) {
  try {
    read();
  } catch (const DamageError&) {
    RecordReadResult(archive, keys, prefix, /*is_damaged=*/true);
    throw;
  }
  RecordReadResult(archive, keys, prefix, /*is_damaged=*/false);
}

bool HasIntactFile(FileSystem& file_system, const fs::path& path) try {
  if (!file_system.Exists(path)) return false;
  VerifyCheckpointFile(file_system, path, ReadCheckpointHeader(file_system, path));
  return true;
} catch (const DamageError&) {
  return false;
}

// Keeps an intact file. Returns the path.
fs::path DownloadCheckpoint(const ArchiveReader& archive, const ArchivedStep& step, Stage stage,
                            const StoreReader& target) {
  FileSystem& file_system = target.file_system();
  const CheckpointHeader& header = step.manifest.states.at(stage.value());
  fs::path path = target.SelectRun(step.id.run_index).GetCheckpointPath(header.entry.info);
  if (HasIntactFile(file_system, path)) return path;
  const fs::path directory = target.GetDirectory() / kDownloadDirectoryName;
  for (const std::string& name : file_system.ListDirectory(directory)) {
    file_system.RemoveFile(directory / name);
  }
  file_system.CreateDirectory(directory);
  file_system.RestrictDirectory(directory);
  std::optional<CheckpointWriter> writer;
  ReadAndRecord(archive, step.GetKeys(), step.GetKeys().GetStateKey(header.entry.info), [&] {
    archive.ReadState(step, stage, [&](uint64_t offset, const SharedBytes& block) {
      if (offset == 0) writer.emplace(header, StateOrigin::kReceived);
      writer->AppendBlock(file_system, directory / path.filename(), {&block, 1});
    });
  });
  file_system.RenameFile(directory / path.filename(), path);
  file_system.SyncDirectory(path.parent_path());
  file_system.RemoveFile(directory);
  return path;
}

void RestoreStep(const ArchiveReader& archive, const ArchivedStep& step,
                 const RestoreRequest& request, Store& store) {
  for (const Stage stage : request.stages) DownloadCheckpoint(archive, step, stage, store.reader());
  const bool is_in_lineage = IsInLine(request.history, step.id.run_index, step.id.step);
  if (is_in_lineage && store.commit_log().GetLastStep() >= step.id.step) return;
  ReadAndRecord(archive, step.GetKeys(), step.GetKeys().GetCommitsPrefix(), [&] {
    archive.ReadCommits(step, [&](const std::vector<CommitRecord>& records) {
      is_in_lineage ? store.AppendCommits(records)
                    : store.AddRunCommits(step.id.run_index, records);
    });
  });
}

// Returns nothing if all are damaged, and then sets `damage_report`.
std::optional<Step> RestoreNewestStep(const ArchiveReader& archive,
                                      const std::vector<const ArchivedStep*>& steps,
                                      const RestoreRequest& request, Store& store,
                                      std::string& damage_report) {
  for (auto step = steps.rbegin(); step != steps.rend(); ++step) {
    try {
      RestoreStep(archive, **step, request, store);
      return (*step)->id.step;
    } catch (const DamageError& error) {
      if (damage_report.empty()) damage_report = error.what();
      LogToStderr("farpipe: warning: cannot restore step {}: {}", (*step)->id.step, error.what());
    }
  }
  return std::nullopt;
}

// The run does not depend on them, and `status` names a pin that no worker has.
void RestorePermanentSteps(const ArchiveReader& archive, const RestoreRequest& request,
                           Store& store) {
  const PinSet pins = archive.ListPins();
  store.GetRetentionFiles().AddPins(pins);
  for (const StepId id : ListPermanentSteps(request.history, pins)) {
    const auto step = archive.steps().find(id);
    try {
      if (step != archive.steps().end()) RestoreStep(archive, step->second, request, store);
    } catch (const DamageError& error) {
      LogToStderr("farpipe: warning: cannot restore step {}: {}", id.step, error.what());
    }
  }
}

}  // namespace

bool NeedsRestore(const fs::path& state_directory) try {
  const StoreReader reader(GetPosixFileSystem(), state_directory);
  return reader.file_system().Exists(state_directory / kRestoreMarkerName) ||
         !reader.ReadLastCommit();
} catch (const Error&) {
  return false;
}

void RequestRestore(const fs::path& state_directory) {
  ReplaceTextFile(GetPosixFileSystem(), state_directory / kRestoreMarkerName, "");
}

std::vector<fs::path> DownloadLaterStates(const std::string& location, const StoreReader& target,
                                          const std::set<Stage>& stages, Step replay_step,
                                          Step committed_step) {
  const RunHistory history = target.GetLayout()->history;
  ArchiveReader archive(location);
  archive.ListObjects();
  archive.ReadManifests(history);
  std::set<Step> steps = SelectLineageSteps(archive.ListIntactSteps(), history);
  steps.erase(steps.upper_bound(committed_step), steps.end());
  std::vector<fs::path> paths;
  if (steps.empty() || *steps.rbegin() <= replay_step) return paths;
  const ArchivedStep& step =
      archive.steps().at(IdentifyStep(history, GetCurrentRunIndex(history), *steps.rbegin()));
  for (const Stage stage : stages) {
    const StateInfo& info = step.manifest.states.at(stage.value()).entry.info;
    if (target.file_system().Exists(target.GetCheckpointPath(info))) continue;
    paths.push_back(DownloadCheckpoint(archive, step, stage, target));
  }
  return paths;
}

Step RestoreStateDirectory(ArchiveReader& archive, const RestoreRequest& request) {
  const RunHistory& history = request.history;
  archive.Refresh();
  CheckArchiveAcceptsRun(archive, history);
  const auto is_candidate = [&](StepId id) {
    return IsInLine(history, id.run_index, id.step) && id.step <= request.max_step;
  };
  std::vector<const ArchivedStep*> steps;
  for (const auto& [id, step] : archive.steps()) {
    if (is_candidate(id)) steps.push_back(&step);
  }
  std::string damage_report;
  for (const auto& [id, report] : archive.damaged_steps()) {
    if (!is_candidate(id) || (!steps.empty() && id.step < steps.back()->id.step)) continue;
    damage_report = report;
    LogToStderr("farpipe: warning: cannot restore step {}: {}", id.step, report);
  }
  if (steps.empty() && damage_report.empty()) return Step(0);

  FileSystem& file_system = GetPosixFileSystem();
  CreatePrivateStateDirectory(request.state_directory);
  Store store(file_system, request.state_directory, history.front().run_id, history);
  store.Open(/*max_recent_commits=*/1, /*first_required_step=*/Step(INT64_MAX));
  RequestRestore(request.state_directory);
  const std::optional<Step> step = RestoreNewestStep(archive, steps, request, store, damage_report);
  if (!step) {
    throw DamageError(
        "the archive {} has no intact step of the run: {}. Repair that object, or delete the "
        "step's manifest to compute the run again",
        archive.location(), damage_report);
  }
  RestorePermanentSteps(archive, request, store);
  WriteArchivedInputs(request.input_directory, archive.ReadInputs());
  // Without a policy, the next start would pin what it finds.
  RetentionFiles files = store.GetRetentionFiles();
  if (!files.HasPolicy()) files.ApplyPolicyChange({.policy = request.policy});
  // A new worker of a copy restores the origin of the copy's fork too.
  if (archive.run_ids().contains(GetCurrentRunIndex(history))) {
    RecordArchiveUse(request.state_directory, archive.location(), GetCurrentRunIndex(history),
                     /*is_new_archive=*/false);
  }
  AbandonRestore(request.state_directory);
  return *step;
}

void CheckOriginCommit(const RunHistory& history, const CommitRecord& commit) {
  for (int index = GetCurrentRunIndex(history); index > 0; index = history[index].parent_index) {
    if (history[index].fork_step != commit.step) continue;
    const std::string expected =
        ParseDefinition(history[index].definition).origin.fork.commit_digest;
    if (const std::string digest = ComputeCommitDigest(commit).ToHex(); digest != expected) {
      throw Error("step {} diverged: its replay has digest {}, but the fork {} starts from {}",
                  commit.step, digest, history[index].run_id.ToHex(), expected);
    }
  }
}

void AbandonRestore(const fs::path& state_directory) {
  FileSystem& file_system = GetPosixFileSystem();
  if (!file_system.Exists(state_directory / kRestoreMarkerName)) return;
  std::error_code ignored_error;  // The next download removes what is left.
  fs::remove_all(state_directory / kDownloadDirectoryName, ignored_error);
  file_system.RemoveFile(state_directory / kRestoreMarkerName);
  file_system.SyncDirectory(state_directory);
}

}  // namespace farpipe
