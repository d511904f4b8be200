#include "fork/fork_copy.h"

#include <algorithm>
#include <array>

#include "base/url_check.h"
#include "data/mixture_record.h"
#include "data/tokenizer_record.h"
#include "fork/directory_fork.h"
#include "fork/layer_move.h"
#include "fork/released_branch.h"
#include "fork/run_selection.h"
#include "fork/source_archive.h"
#include "fork/stored_mixtures.h"
#include "stage/run_inputs.h"
#include "stage/state_info.h"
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
// What a run records about its data and its tokenizer.
constexpr std::array kInputDirectoryNames = {"inputs", "tokenizer", "data_sources"};

void CheckOutputIsOutside(const fs::path& source, const fs::path& output_directory) {
  const fs::path relative_path = fs::weakly_canonical(fs::absolute(output_directory))
                                     .lexically_relative(fs::canonical(source));
  if (*relative_path.begin() != "..") {
    throw Error("--output {} is inside {}, which must stay unchanged", output_directory.string(),
                source.string());
  }
}

void CheckOutputIsEmpty(const fs::path& source, const fs::path& output_directory) {
  CheckOutputIsOutside(source, output_directory);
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

// The run of a LayerMove has the tokenizer of the run at `source_index`.
void RecordMovedTokenizer(const RunHistory& history, int source_index, const fs::path& directory) {
  const std::vector<Digest> keys = GetLineage(history).earlier_keys;
  InputRecord record = ReadInputRecord(directory);
  std::optional<InputReference> reference =
      FindRunTokenizer(record, keys.at(source_index)).reference;
  if (!reference || reference->owner != keys.at(source_index)) return;
  reference->owner = keys.at(history.back().parent_index);
  record.references.insert(*reference);
  WriteInputRecord(directory, record);
}

// Copies the commits before `origin`. Each source's log may have gaps.
void CopyCommits(const std::vector<StoreReader>& sources, const CommitRecord& origin,
                 Store& target) {
  CommitRecord last;
  while (last.step + 1 < origin.step) {
    std::vector<CommitRecord> records;
    for (const StoreReader& source : sources) {
      if (records.empty()) records = source.ReadCommits(last.step + 1, origin.step - last.step - 1);
    }
    if (records.empty()) {
      throw Error("no commit log has an intact record of step {}; a start may restore it",
                  last.step + 1);
    }
    target.AppendCommits(records);
    last = records.back();
  }
  if (last.step > Step(0) && ComputeCommitDigest(last) != origin.parent_digest) {
    throw Error("the commit logs disagree about step {}", last.step);
  }
}

std::vector<StoreReader> OpenSources(const fs::path& source_directory, int run_index) {
  std::vector<StoreReader> sources;
  for (const fs::path& path : ListStateDirectories(GetPosixFileSystem(), source_directory)) {
    if (GetCurrentRunIndex(ReadRunHistory(path)) < run_index) continue;  // It missed that fork.
    sources.push_back(StoreReader(GetPosixFileSystem(), path).SelectRun(run_index));
  }
  return sources;
}

SharedBytes ReadState(const std::vector<StoreReader>& sources, const CommitRecord& record,
                      size_t stage) {
  const StateInfo name{.stage = Stage(static_cast<int>(stage)),
                       .step = record.step,
                       .digest = record.state_digests[stage]};
  std::string last_error;
  for (const StoreReader& source : sources) {
    try {
      return ReadCheckpointFile(source.file_system(), source.GetCheckpointPath(name)).state_bytes;
    } catch (const Error& error) {
      last_error = error.what();
    }
  }
  throw Error("no directory has an intact checkpoint of stage {} of step {}: {}", stage,
              record.step, last_error);
}

// The commit that a copy starts from.
struct CopyOrigin {
  int source_index = 0;  // Of the source's run that computed the step.
  CommitRecord record;
  std::function<void(Store&)> copy_earlier_commits;
  LayerMove::StateReader read_state;
};

CopyOrigin OpenStoredOrigin(const fs::path& source_directory, const RunCommit& commit) {
  const std::vector<StoreReader> sources = OpenSources(source_directory, commit.run_index);
  return {commit.run_index, commit.record, std::bind_front(CopyCommits, sources, commit.record),
          std::bind_front(ReadState, sources, commit.record)};
}

CopyOrigin OpenArchivedOrigin(const SourceArchive& archive, const RunCommit& commit) {
  const ArchiveReader& reader = archive.reader();
  const ArchivedStep& step = archive.GetStep(commit.record);
  const auto copy_earlier_commits = [&reader, &step](Store& target) {
    reader.ReadCommits(step, [&](std::vector<CommitRecord> records) {
      std::erase(records, step.manifest.commit);
      if (!records.empty()) target.AppendCommits(records);
    });
  };
  return {commit.run_index, commit.record, copy_earlier_commits, [&reader, &step](size_t stage) {
            return reader.LoadState(step, Stage(static_cast<int>(stage)));
          }};
}

void WriteCopy(const fs::path& source_directory, const RunHistory& history,
               const CopyOrigin& origin, const ForkPlan& plan, const fs::path& output_directory) {
  FileSystem& file_system = GetPosixFileSystem();
  const fs::path staging_directory = output_directory / kStagingDirectoryName;
  CreateDurableDirectory(file_system, staging_directory);
  for (const char* name : kInputDirectoryNames) fs::remove_all(output_directory / name);
  for (const auto& entry : fs::directory_iterator(staging_directory)) fs::remove_all(entry);
  CreatePrivateStateDirectory(staging_directory);

  std::vector<fs::path> directories = ListStateDirectories(file_system, source_directory);
  directories.insert(directories.begin(), source_directory);
  for (const fs::path& directory : directories) {
    for (const char* name : kInputDirectoryNames)
      CopyDirectory(directory / name, output_directory / name);
  }
  for (const fs::path& directory : directories) {
    CopyVerifiedInputs(directory, history, output_directory);
  }
  if (origin.source_index != history.back().parent_index)
    RecordMovedTokenizer(history, origin.source_index, output_directory);
  plan.WriteFileLists(output_directory);
  plan.WriteChatTemplate(output_directory, history);
  {
    Store store(file_system, staging_directory, history.front().run_id, history);
    store.Open(/*max_recent_commits=*/1);
    origin.copy_earlier_commits(store);
    store.AppendCommits({origin.record});
    for (size_t stage = 0; stage < origin.record.state_digests.size(); ++stage) {
      const SharedBytes state = origin.read_state(stage);
      const StateInfo info = ParseStateInfo(state.span());
      FARPIPE_CHECK(info.digest == origin.record.state_digests[stage]);
      store.SaveCheckpoint({info}, state);
    }
  }
  ReplaceTextFile(file_system, staging_directory / kCopyMarkerName, "");
  file_system.RenameFile(staging_directory, output_directory / kTrainerStateDirectoryName);
  file_system.SyncDirectory(output_directory);
  ActivateRun(file_system, output_directory, history);
}

ForkResult CreateBranch(ForkRequest request, const DirectoryCommit& selected,
                        const std::function<CopyOrigin(const RunCommit&)>& open_origin,
                        const fs::path& output_directory) {
  const fs::path& source = request.record_directory;
  auto [history, commit, last_step] = selected;
  // The source keeps its later forks, so the copy neither abandons nor repeats any.
  commit.run_index = FindComputingRun(history, commit.run_index, commit.record.step);
  if (request.step) history.resize(commit.run_index + 1);
  request.is_forced = true;
  ForkResult result;
  ForkPlan plan(request, history, commit);
  CopyOrigin origin = open_origin(commit);
  if (const auto layers = plan.FindNewLayers(commit.run_index)) {
    const LayerMove move(plan.history(), commit, *layers, origin.read_state);
    plan.AddMovedRun(move.run());
    origin.record = move.ComputeCommit();
    origin.read_state = std::bind_front(&LayerMove::ComputeState, move);
    commit = {GetCurrentRunIndex(plan.history()), origin.record};
  }
  plan.AppendFork(commit, last_step, result);
  result.history.back().is_side_branch = true;
  if (commit.run_index != origin.source_index) {
    result.notes.push_back(fmt::format("run {} has step {} with the new model.layers_per_stage",
                                       result.history.at(commit.run_index).run_id.ToHex(),
                                       commit.record.step));
  }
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
  WriteCopy(source, result.history, origin, plan, fs::absolute(output_directory));
  return result;
}

}  // namespace

ForkResult CopyFork(const ForkRequest& request, const fs::path& output_directory) {
  const fs::path& source = request.record_directory;
  CheckDirectoryIsCompatible(source);
  const DirectoryCommit selected = SelectDirectoryCommit(request);
  if (!request.step) {
    PinInventory inventory = ReadOutputInventory(source);
    // A running source has committed those checkpoints by now.
    inventory.commit_steps = ReadOutputInventory(source).commit_steps;
    CheckLogHasLastStep(inventory, selected.last_step);
  }
  return CreateBranch(request, selected, std::bind_front(OpenStoredOrigin, source),
                      output_directory);
}

ForkResult CopyArchivedFork(ForkRequest request, const std::string& location,
                            const fs::path& output_directory) {
  if (!IsS3Url(location)) CheckOutputIsOutside(location, output_directory);
  const SourceArchive archive(location);
  request.record_directory = archive.record_directory();
  RunHistory history = archive.reader().history();
  AddRecordedMixtures(archive.record_directory(), history);
  const CheckpointInventory inventory = archive.reader().CreateInventory();
  Step last_step = history.back().fork_step;
  for (const CommitRecord& record : inventory.commits) last_step = std::max(last_step, record.step);
  const RunCommit commit = SelectForkCommit(request, StepCatalog({inventory}), last_step);
  return CreateBranch(request, {history, commit, last_step},
                      std::bind_front(OpenArchivedOrigin, std::cref(archive)), output_directory);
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
  // Workers serve and archive only the inputs in their own directories.
  WriteInputRecord(output_directory / kTrainerStateDirectoryName,
                   ReadInputRecord(output_directory));
  file_system.RenameFile(output_directory / kTrainerStateDirectoryName, target);
  file_system.SyncDirectory(workers_directory);
  file_system.SyncDirectory(output_directory);
}

}  // namespace farpipe
