#include "store/legacy_mixture_check.h"

#include <algorithm>

#include "config/run_definition.h"
#include "stage/stage_state.h"
#include "store/files.h"
#include "store/legacy_layout.h"
#include "store/run_record_file.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

fs::path GetParentDirectory(const fs::path& directory, int run_index) {
  return directory / kLegacyParentsName / std::to_string(run_index);
}

// Returns the index of the last run whose files may be at the top level. A backup of an earlier
// fork replaces forks.json, but leaves the later fork's other files.
int FindLastWritingRun(FileSystem& file_system, const fs::path& directory,
                       const RunHistory& history) {
  const int run_index = GetCurrentRunIndex(history);
  // Release 0.3.0 and earlier wrote no marker. Only a later switch archives the current run.
  const bool is_archived =
      FindLegacyRun(file_system, GetParentDirectory(directory, run_index), history) == run_index;
  const auto markers = ListLegacyMarkers(file_system, directory);
  return std::max(is_archived ? run_index + 1 : run_index,
                  markers.empty() ? 0 : markers.rbegin()->first);
}

bool HasOtherFork(FileSystem& file_system, const fs::path& directory, const RunHistory& history) {
  return FindLastWritingRun(file_system, directory, history) > GetCurrentRunIndex(history) ||
         std::ranges::any_of(ListLegacyMarkers(file_system, directory), [&](const auto& marker) {
           const auto& [index, name] = marker;
           return index >= std::ssize(history) || !name.ends_with(history[index].run_id.ToHex());
         });
}

// A migration writes the records last, so runs/ then has all that the top level had at that time.
bool HasMigratedRuns(FileSystem& file_system, const fs::path& directory,
                     const RunHistory& history) {
  const int last_index = FindLastWritingRun(file_system, directory, history);
  return std::ranges::any_of(ListRunDirectories(file_system, directory), [&](const auto& run) {
    return run.run_index == last_index && run.has_record_file;
  });
}

// Until a migration has raised the version, an earlier release can go on committing at the top
// level.
bool HasRaisedFormatVersion(FileSystem& file_system, const fs::path& directory) try {
  const std::optional<StoreMetadata> metadata = StoreReader(file_system, directory).ReadMetadata();
  return metadata && ReadTextIfPresent(file_system, directory / kMetadataName) ==
                         AsText(EncodeStoreMetadata(*metadata));
} catch (const DamageError&) {
  return false;
}

std::optional<CommitRecord> ReadMigratedRecord(FileSystem& file_system, const fs::path& directory,
                                               const RunHistory& history, Step step) {
  const fs::path run_directory =
      GetRunDirectory(directory, GetCurrentRunIndex(history), history.back().run_id);
  const auto records = CommitLog(file_system, run_directory / kCommitDirectoryName).Read(step, 1);
  return records.empty() ? std::nullopt : std::optional(records[0]);
}

// Whether a checkpoint that the log commits from `first_step` on is that of an earlier run.
bool HasAbandonedState(FileSystem& file_system, const fs::path& directory,
                       const RunHistory& history, Step first_step) {
  const CommitLog log(file_system, directory / kCommitDirectoryName);
  for (const std::string& name : file_system.ListDirectory(directory / kCheckpointDirectoryName)) {
    if (ParseCheckpointFileSuffix(name) != "" || ParseCheckpointFileStep(name) < first_step)
      continue;
    const fs::path path = directory / kCheckpointDirectoryName / name;
    try {
      const StateInfo info = ReadCheckpointHeader(file_system, path).entry.info;
      const std::vector<CommitRecord> records = log.Read(info.step, 1);
      if (records.empty() || std::ranges::count(records[0].state_digests, info.digest) == 0)
        continue;
      return HasOtherDefinition(file_system, path, history.back());
    } catch (const Error&) {
      continue;  // It is damaged, or a running worker has deleted it.
    }
  }
  return false;
}

// Whether a run that the history has abandoned computed the segment from `first_step`.
bool IsSegmentAbandoned(FileSystem& file_system, const fs::path& directory,
                        const RunHistory& history, Step first_step, bool is_migrated) {
  const CommitLog log(file_system, directory / kCommitDirectoryName);
  const std::vector<CommitRecord> records = log.Read(first_step, 1);
  const std::vector<CommitRecord> previous = log.Read(first_step - 1, 1);
  if (records.empty()) return false;
  if (!previous.empty() && ComputeCommitDigest(previous[0]) != records[0].parent_digest)
    return true;
  // The abandoned run continues the fork's origin too.
  if (!previous.empty() && previous[0].step > history.back().fork_step) return false;
  if (is_migrated) {
    const auto migrated = ReadMigratedRecord(file_system, directory, history, first_step);
    if (migrated || HasRaisedFormatVersion(file_system, directory)) return migrated != records[0];
  }
  // Damage can also leave a gap, so only other evidence decides.
  for (int index = 0; index < GetCurrentRunIndex(history); ++index) {
    // A repeated fork has the ID of the abandoned one, and computes the same records.
    const Digest run_id = history[FindComputingRun(history, index, first_step)].run_id;
    if (run_id == history.back().run_id) continue;
    const CommitLog parent(file_system,
                           GetParentDirectory(directory, index) / kCommitDirectoryName);
    // A switch removes the marker of the fork that it leaves. The first run has no marker.
    if (parent.ReadLast() ? parent.Read(first_step, 1) == records
                          : ListLegacyMarkers(file_system, directory).contains(index)) {
      return true;
    }
  }
  // The user may have removed parents/.
  return first_step > Step(ParseDefinition(history.back().definition).training.steps) ||
         HasAbandonedState(file_system, directory, history, first_step);
}

// Returns an empty string if the files are those of the last run of `history`.
std::string DescribeForeignFiles(FileSystem& file_system, const fs::path& directory,
                                 const RunHistory& history, bool is_migrated) {
  // A switch moves the description of the earlier run away, so only a restore brings it back.
  if (const std::optional<int> index = FindLegacyRun(file_system, directory, history);
      index && *index != GetCurrentRunIndex(history)) {
    return fmt::format("other files belong to the earlier run {}", history[*index].run_id.ToHex());
  }
  if (HasOtherFork(file_system, directory, history)) {
    return "other files belong to a fork that it does not list";
  }
  // A backup that is updated without deletions keeps the later segments of an abandoned run.
  const auto last = CommitLog(file_system, directory / kCommitDirectoryName).ReadLast();
  if (!last ||
      (is_migrated && ReadMigratedRecord(file_system, directory, history, last->step) == last))
    return "";
  for (Step step = CommitLog::GetSegmentStart(last->step);
       step > std::max(history.back().fork_step, Step(1));
       step = step - CommitLog::kStepsPerSegment) {
    if (IsSegmentAbandoned(file_system, directory, history, step, is_migrated)) {
      return fmt::format("its commits from step {} belong to an earlier run", step);
    }
  }
  return "";
}

}  // namespace

bool HasOtherDefinition(FileSystem& file_system, const fs::path& checkpoint_path,
                        const RunRecord& run) {
  const SharedBytes state = ReadCheckpointFile(file_system, checkpoint_path).state_bytes;
  return ListDefinition(ReadStateDefinition(state.span())) !=
         ListDefinition(ParseDefinition(run.definition));
}

void CheckLegacyFilesAreNotMixed(FileSystem& file_system, const fs::path& directory) try {
  const RunHistory history = ReadLegacySwitchedForks(file_system, directory);
  if (history.size() < 2 || HasMigratedRuns(file_system, directory, history)) return;
  const std::string description =
      DescribeForeignFiles(file_system, directory, history, /*is_migrated=*/false);
  // Read last, because a switch or a migration may have begun meanwhile. A migration writes its
  // records only after this check.
  if (description.empty() || file_system.Exists(directory / kLegacyPendingForksName) ||
      !HasSameRuns(ReadLegacySwitchedForks(file_system, directory), history) ||
      HasMigratedRuns(file_system, directory, history)) {
    return;
  }
  throw IncompatibilityError(
      "{} mixes two runs: its {} ends with the fork {}, but {}. Restore a backup of release 0.3.1 "
      "or earlier only into an empty directory",
      directory.string(), kLegacyForksName, history.back().run_id.ToHex(), description);
} catch (const DamageError&) {
  // The migration repairs or reports damage.
}

bool HasSupersededMixture(FileSystem& file_system, const fs::path& directory,
                          const RunHistory& history) try {
  return history.size() >= 2 && HasMigratedRuns(file_system, directory, history) &&
         !DescribeForeignFiles(file_system, directory, history, /*is_migrated=*/true).empty();
} catch (const DamageError&) {
  return false;
}

}  // namespace farpipe
