#pragma once

#include <filesystem>
#include <optional>
#include <vector>

#include "store/file_system.h"

namespace farpipe {

// The entries of an output directory that several commands use (docs/formats.md).
inline constexpr const char* kTrainerStateDirectoryName = "state";  // Of `train`.
inline constexpr const char* kWorkersDirectoryName = "workers";     // Of `launch`.
inline constexpr const char* kSecretName = "secret";                // Of `launch`.
// A worker that was started by hand writes these to its state directory.
inline constexpr const char* kRunName = "run.json";
inline constexpr int kRunReportFormatVersion = 1;
inline constexpr const char* kCommitsName = "commits.jsonl";
inline constexpr const char* kSummaryName = "summary.json";
inline constexpr const char* kTensorBoardDirectoryName = "tensorboard";
// Every setting of the last invocation, in the format of ReadConfig.
inline constexpr const char* kResolvedConfigName = "resolved_config.toml";

// The file of a state directory that holds the address at which its worker can be reached locally.
inline constexpr const char* kAddressFileName = "address";

enum class DirectoryKind : uint8_t {
  kOther,  // Also the parent of state directories of workers that were started by hand.
  kTrainOutput,
  kLaunchOutput,
  kTrainerState,  // Also a side branch that no worker has opened yet.
  kWorkerState,
};

// Decides by the content, because a worker's --state-dir may have any name.
DirectoryKind ClassifyDirectory(const std::filesystem::path& directory);

// Returns the output directory of `train` whose state directory is `directory`, if there is one.
std::optional<std::filesystem::path> FindTrainOutput(const std::filesystem::path& directory);

inline bool IsTensorBoardFileName(const std::string& name) {
  return name.starts_with("events.out.tfevents.") && !name.ends_with(".tmp");
}

// Returns `directory` if it is a state directory, or those inside it if it is the output directory
// of `train` or `launch`. Otherwise returns none.
std::vector<std::filesystem::path> ListStateDirectories(FileSystem& file_system,
                                                        const std::filesystem::path& directory);

// Creates a state directory whose checkpoints only its owner and group can read. Other users also
// lose access to `directory` itself if it is new or empty; otherwise it may hold the user's files.
void CreatePrivateStateDirectory(const std::filesystem::path& directory);

}  // namespace farpipe
