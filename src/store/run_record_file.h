#pragma once

// The immutable record in each run's directory, and the names of those directories.

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>
#include <vector>

#include "config/run_history.h"
#include "store/file_system.h"

namespace farpipe {

inline constexpr const char* kRunsDirectoryName = "runs";
inline constexpr const char* kRecordName = "record.json";
inline constexpr const char* kRecordBackupName = "record.backup.json";

// A rollback that is repeated has the ID of the abandoned fork, so the name has the index too.
std::filesystem::path GetRunDirectory(const std::filesystem::path& directory, int run_index,
                                      Digest run_id);

struct RunDirectory {
  int run_index = 0;
  Digest run_id;
  std::filesystem::path path;
  bool has_record_file = false;  // It may be damaged.
};

// Returns the run directories of an output directory or a state directory, by ascending index. It
// omits those that a crash has left without a complete file. Throws IncompatibilityError if two
// have one index.
std::vector<RunDirectory> ListRunDirectories(FileSystem& file_system,
                                             const std::filesystem::path& directory);

struct StoredRunRecord {
  RunRecord run;
  Digest previous_run_id;  // Of the run with the preceding index; zero for the original run.
};

// Returns nothing if neither copy is intact. Throws IncompatibilityError for a newer format
// version, and Error if a copy that may be intact cannot be read.
std::optional<StoredRunRecord> ReadRunRecord(FileSystem& file_system, const RunDirectory& run);

// Durably writes the record of the run at `run_index`. A record that exists keeps its fields, and
// gains those that were unknown. If it throws, it has tried to leave no new record.
void WriteRunRecord(FileSystem& file_system, const std::filesystem::path& directory,
                    const RunHistory& history, int run_index);

// Throws nlohmann::json::exception or Error.
RunRecord ParseRunRecord(const nlohmann::ordered_json& content);

// Returns the object in the file without its checksum, and without the fields of `trailer`, which
// follow those that the checksum covers. Returns nothing if the file is missing or damaged. Throws
// Error if it cannot be read.
std::optional<nlohmann::ordered_json> ReadChecksummedJson(FileSystem& file_system,
                                                          const std::filesystem::path& path,
                                                          const nlohmann::ordered_json& trailer);

}  // namespace farpipe
