#pragma once

// The files that say which run a directory holds (docs/formats.md).

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "config/run_history.h"
#include "store/store_reader.h"

namespace farpipe {

inline constexpr const char* kIdentityName = "identity.json";  // Of a worker.
inline constexpr const char* kForksName = "forks.json";
// A second copy, because nothing else says which run the checkpoints belong to.
inline constexpr const char* kForksBackupName = "forks.backup.json";
// The history that an unfinished SwitchToFork leads to.
inline constexpr const char* kPendingForksName = "forks.pending.json";

// Returns the run in a worker's identity file, or nothing if the file is missing or damaged.
std::optional<RunRecord> ReadIdentity(const std::filesystem::path& directory,
                                      FileSystem& file_system = GetPosixFileSystem());
// Durable. `run` has a data digest.
void WriteIdentity(const std::filesystem::path& directory, const RunRecord& run);

// Returns the run in kRunBackupName, or nothing if the file is missing or damaged, or if the user
// has removed the run's other reports.
std::optional<RunRecord> ReadRunBackup(const std::filesystem::path& directory,
                                       FileSystem& file_system = GetPosixFileSystem());
// Durable.
void WriteRunBackup(const std::filesystem::path& directory, const RunRecord& run);

// Returns the runs of an output directory or a state directory, including a pending fork; none if
// no intact file records one. Throws Error if the record of its forks is damaged.
RunHistory ReadRunHistory(const std::filesystem::path& directory,
                          FileSystem& file_system = GetPosixFileSystem());
// Throws IncompatibilityError if both copies of that record name a newer format version.
void CheckHistoryFormat(const std::filesystem::path& directory);
// Returns the run that the identity file or run.json describes, if either is intact.
std::optional<RunRecord> ReadDescribedRun(const std::filesystem::path& directory,
                                          FileSystem& file_system = GetPosixFileSystem());
// Returns the last index of that run in `history`.
std::optional<int> FindDescribedRun(const std::filesystem::path& directory,
                                    const RunHistory& history);
// Durably makes `history` the pending one of `directory`.
void WritePendingHistory(const std::filesystem::path& directory, const RunHistory& history,
                         FileSystem& file_system = GetPosixFileSystem());
// Durably ends a switch to `history`.
void RecordHistory(FileSystem& file_system, const std::filesystem::path& directory,
                   const RunHistory& history);
// Returns the forks that RecordHistory has marked in `directory`, as run IDs by index. A marker has
// both in its name, so it survives a backup of another fork that is copied over the directory.
std::multimap<int, Digest> ListForkMarkers(const std::filesystem::path& directory,
                                           FileSystem& file_system = GetPosixFileSystem());
// Whether RecordHistory has completed, and its files are intact.
bool IsHistoryRecorded(FileSystem& file_system, const std::filesystem::path& directory,
                       const RunHistory& history);

// Returns FormatForkArguments of the commands that have resumed the directory's run, the latest
// last; none if the file is missing or damaged.
std::vector<std::string> ReadForkArguments(const std::filesystem::path& directory);
// Durably makes `arguments` the latest of them.
void RecordForkArguments(const std::filesystem::path& directory, const std::string& arguments);

// Returns the runs of the last completed switch; none before the first. Throws like ReadRunHistory.
RunHistory ReadRecordedHistory(const std::filesystem::path& directory);
// Returns the index of the run that the directory's commits and checkpoints belong to.
int ReadCurrentRunIndex(const std::filesystem::path& directory,
                        FileSystem& file_system = GetPosixFileSystem());
// Where a directory keeps what it held for an earlier run. The user may remove it.
std::filesystem::path GetParentDirectory(const std::filesystem::path& directory, int run_index);
// Where it keeps that run's pinned checkpoints that are not in the current run's line.
std::filesystem::path GetPinnedDirectory(const std::filesystem::path& directory, int run_index);
// Where it links that run's checkpoints and commits until a switch is complete, so that the switch
// does not depend on the parent's directory.
std::filesystem::path GetSwitchDirectory(const std::filesystem::path& directory, int run_index);
// Returns all three for each of the first `run_count` runs, with its index. They may not exist.
std::vector<std::pair<int, StoreReader>> ListEarlierStores(const StoreReader& store, int run_count);

}  // namespace farpipe
