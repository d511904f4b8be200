#include "fork/directory_check.h"

#include <algorithm>

#include "store/run_files.h"
#include "store/state_directories.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

void CheckStoreFormat(const fs::path& directory) {
  StoreReader(GetPosixFileSystem(), directory).ReadMetadata();
}

// A switch moves the description of the earlier run away, so only a restore brings it back. The
// commit log cannot show that, because its records do not name their run.
void CheckHasSingleRun(const fs::path& directory) {
  const RunHistory history = ReadRunHistory(directory);
  if (history.size() < 2 || fs::exists(directory / kPendingForksName)) return;
  const std::optional<int> index = FindDescribedRun(directory, history);
  if (!index || *index == GetCurrentRunIndex(history)) return;
  throw IncompatibilityError(
      "{} mixes two runs: its {} names the fork {}, but other files belong to the earlier run {}. "
      "Restore a backup only into an empty directory",
      directory.string(), kForksName, history.back().run_id.ToHex(),
      history[*index].run_id.ToHex());
}

// A backup of an earlier fork replaces kForksName too, but leaves the later fork's other files.
// The order of the reads tolerates a concurrent switch.
void CheckHasNoLaterFork(const fs::path& directory) {
  const std::multimap<int, Digest> markers = ListForkMarkers(directory);
  const RunHistory history = ReadRecordedHistory(directory);
  if (history.size() < 2) return;
  const int run_index = GetCurrentRunIndex(history);
  const bool has_foreign_marker = std::ranges::any_of(markers, [&](const auto& marker) {
    return marker.first > run_index || history[marker.first].run_id != marker.second;
  });
  // Release 0.3.0 and earlier wrote no marker. Only a later switch archives the current run.
  const std::optional<RunRecord> archived =
      ReadDescribedRun(GetParentDirectory(directory, run_index));
  const bool is_archived = archived && archived->run_id == history.back().run_id &&
                           !fs::exists(directory / kPendingForksName) &&
                           ReadCurrentRunIndex(directory) == run_index;
  if (!has_foreign_marker && !is_archived) return;
  throw IncompatibilityError(
      "{} mixes two runs: its {} ends with the fork {}, but other files belong to a fork that it "
      "does not list. Restore a backup only into an empty directory",
      directory.string(), kForksName, history.back().run_id.ToHex());
}

// Whether the log has no record that `record` continues, as after damage or a late join.
bool FollowsGap(const StoreReader& store, const CommitRecord& record) {
  const std::vector<CommitRecord> previous = store.ReadCommits(record.step - 1, 1);
  return previous.empty() || ComputeCommitDigest(previous.front()) != record.parent_digest;
}

// Throws if the log segment that begins at `first_step` is that of an abandoned line.
void CheckSegmentIsInLine(const fs::path& directory, const RunHistory& history, Step first_step) {
  const int run_index = GetCurrentRunIndex(history);
  const StoreReader store(GetPosixFileSystem(), directory);
  const std::vector<CommitRecord> records = store.ReadCommits(first_step, 1);
  if (records.empty() || !FollowsGap(store, records.front())) return;
  // A switch removes the marker of the fork that it leaves. The first run has no marker.
  const std::multimap<int, Digest> markers = ListForkMarkers(directory);
  for (int index = 0; index < run_index; ++index) {
    // A repeated fork has the ID of the abandoned one, and computes the same records.
    const Digest run_id = history[FindComputingRun(history, index, first_step)].run_id;
    if (run_id == history.back().run_id) continue;
    const StoreReader parent(GetPosixFileSystem(), GetParentDirectory(directory, index));
    const bool is_abandoned = parent.ReadLastCommit() ? parent.ReadCommits(first_step, 1) == records
                                                      : markers.contains(index);
    if (!is_abandoned) continue;
    if (fs::exists(directory / kPendingForksName) || ReadCurrentRunIndex(directory) != run_index) {
      return;
    }
    throw IncompatibilityError(
        "{} mixes two runs: its {} ends with the fork {} at step {}, but its commits from step {} "
        "belong to the earlier run {}. Update a backup only with a copy that also deletes files, "
        "such as `rsync -a --delete`",
        directory.string(), kForksName, history.back().run_id.ToHex(), history.back().fork_step,
        first_step, run_id.ToHex());
  }
}

// A backup that is updated without deletions keeps the log segments of an abandoned line after
// those of the current run. The order of the reads tolerates a concurrent switch.
void CheckHasNoAbandonedSegment(const fs::path& directory) {
  const RunHistory history = ReadRecordedHistory(directory);
  if (history.size() < 2) return;
  const std::optional<CommitRecord> last =
      StoreReader(GetPosixFileSystem(), directory).ReadLastCommit();
  if (!last) return;
  const Step shared_step = std::max(history.back().fork_step, Step(1));
  for (Step first_step = last->step - (last->step.value() - 1) % CommitLog::kStepsPerSegment;
       first_step > shared_step; first_step = first_step - CommitLog::kStepsPerSegment) {
    CheckSegmentIsInLine(directory, history, first_step);
  }
}

void RunCheck(void (*check)(const fs::path&), const fs::path& directory) try {
  check(directory);
} catch (const IncompatibilityError&) {
  throw;
} catch (const std::runtime_error&) {
  // The store repairs or reports damage and I/O errors.
}

}  // namespace

void CheckDirectoryIsNotMixed(const fs::path& directory) {
  RunCheck(CheckHasSingleRun, directory);
  RunCheck(CheckHasNoLaterFork, directory);
  RunCheck(CheckHasNoAbandonedSegment, directory);
}

void CheckDirectoryIsCompatible(const fs::path& directory) {
  std::set<fs::path> paths = {directory};
  for (const fs::path& path : ListStateDirectories(GetPosixFileSystem(), directory)) {
    RunCheck(CheckStoreFormat, path);
    paths.insert(path);
  }
  for (const fs::path& path : paths) {
    RunCheck(CheckHistoryFormat, path);
    CheckDirectoryIsNotMixed(path);
  }
}

}  // namespace farpipe
