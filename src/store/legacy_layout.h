#pragma once

// Reads the directories of releases 0.1.0 to 0.3.1, and writes nothing. They keep the current run's
// files at the top level, and those of run N in parents/N, pinned/N and switch/N.

#include <filesystem>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "config/run_history.h"
#include "store/file_system.h"
#include "store/pins.h"
#include "store/store_reader.h"

namespace farpipe {

inline constexpr const char* kLegacyForksName = "forks.json";
inline constexpr const char* kLegacyForksBackupName = "forks.backup.json";
// The history that an unfinished switch leads to.
inline constexpr const char* kLegacyPendingForksName = "forks.pending.json";
inline constexpr const char* kLegacyIdentityName = "identity.json";  // Of a worker.
inline constexpr const char* kLegacyRunBackupName = "run.backup.json";
inline constexpr const char* kLegacyParentsName = "parents";
inline constexpr const char* kLegacyPinnedName = "pinned";
inline constexpr const char* kLegacySwitchName = "switch";

struct LegacyLayout {
  // The run that the top-level files belong to. Empty if they may be those of two runs.
  std::optional<int> top_level_index;
  bool is_switching = false;     // The earlier stores then have all that the top level had.
  int last_run_index = 0;        // Of the last run that the earlier release knew.
  std::vector<RunStore> stores;  // The top level first, if its run is known.
};

// Whether `directory` has a file that a migration replaces.
bool HasLegacyFiles(FileSystem& file_system, const std::filesystem::path& directory);
// Whether one of them records a run. It may be damaged.
bool HasLegacyRecord(FileSystem& file_system, const std::filesystem::path& directory);
// Whether the top level has commits, checkpoints or intact metadata.
bool HasLegacyStore(FileSystem& file_system, const std::filesystem::path& directory);

// Returns the forked history, including a pending fork, or else no run. Throws DamageError.
RunHistory ReadLegacyForks(FileSystem& file_system, const std::filesystem::path& directory);
// The same without a pending fork.
RunHistory ReadLegacySwitchedForks(FileSystem& file_system, const std::filesystem::path& directory);
// Returns the run that a worker's identity or the backup of run.json describes. Unless
// `is_verified`, it falls back to run.json, which has no checksum.
std::optional<RunRecord> ReadLegacyRun(FileSystem& file_system,
                                       const std::filesystem::path& directory, bool is_verified);
// Returns the last index of that run in `history`.
std::optional<int> FindLegacyRun(FileSystem& file_system, const std::filesystem::path& directory,
                                 const RunHistory& history);
// Returns the empty files with which release 0.3.1 marked a completed switch, by the fork's index.
std::multimap<int, std::string> ListLegacyMarkers(FileSystem& file_system,
                                                  const std::filesystem::path& directory);

// `history` is that of the directory, or a longer one. It stands in for damaged records.
LegacyLayout ReadLegacyLayout(FileSystem& file_system, const std::filesystem::path& directory,
                              const RunHistory& history);

// Returns the pins that a migration writes: those of release 0.2.0, which name no run and stay with
// a fork's parent, and one for each step that the directory keeps for an earlier run.
PinSet ReadLegacyPins(FileSystem& file_system, const std::filesystem::path& directory,
                      const RunHistory& history);

// Whether the absolute `path` is the store of an earlier run in a forked directory.
bool IsLegacyEarlierStore(FileSystem& file_system, const std::filesystem::path& path);

}  // namespace farpipe
