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
