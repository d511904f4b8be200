#pragma once

// The files that say which run a directory holds (docs/formats.md).

#include <filesystem>
#include <optional>
#include <string>

#include "config/run_history.h"

namespace farpipe {

inline constexpr const char* kIdentityName = "identity.json";  // Of a worker.
inline constexpr const char* kForksName = "forks.json";
// The history that an unfinished SwitchToFork leads to.
inline constexpr const char* kPendingForksName = "forks.pending.json";

// Returns the run in a worker's identity file, or nothing if the file is missing or damaged.
std::optional<RunRecord> ReadIdentity(const std::filesystem::path& directory);
// Durable. `run` has a data digest.
void WriteIdentity(const std::filesystem::path& directory, const RunRecord& run);

// Returns the runs of an output directory or a state directory, including a pending fork; none if
// no intact file records one. Throws Error if the record of its forks is damaged.
RunHistory ReadRunHistory(const std::filesystem::path& directory);
// Durably makes `history` the pending one of `directory`.
void WritePendingHistory(const std::filesystem::path& directory, const RunHistory& history);

// Returns the index of the run that the directory's commits and checkpoints belong to.
int ReadCurrentRunIndex(const std::filesystem::path& directory);
// Where a directory keeps the files of an earlier run.
std::filesystem::path GetParentDirectory(const std::filesystem::path& directory, int run_index);

}  // namespace farpipe
