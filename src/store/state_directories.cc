#include "store/state_directories.h"

#include <algorithm>

#include "store/files.h"
#include "store/run_directory.h"
#include "store/run_record_file.h"
#include "store/store_reader.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

bool HasStore(FileSystem& file_system, const fs::path& directory) {
  const auto has_store = [&](const fs::path& path) {
    return file_system.Exists(path / kCommitDirectoryName) ||
           file_system.Exists(path / kCheckpointDirectoryName);
  };
  // A copy may have omitted the empty checkpoints/ at the top level.
  return has_store(directory) || (file_system.Exists(directory / kRunsDirectoryName) &&
                                  std::ranges::any_of(ListRunDirectories(file_system, directory),
                                                      has_store, &RunDirectory::path));
}

// An output directory has these, and so does the state directory of a worker that was started by
// hand.
bool HasRunReports(const fs::path& directory) {
  return fs::exists(directory / kRunName) || fs::exists(directory / kResolvedConfigName);
}

// `train` writes no address file, but a copy of a worker's directory may lack it too. Only a worker
// saves content in the metadata.
bool HasWorkerFiles(const fs::path& directory) try {
  if (fs::is_regular_file(directory / kAddressFileName)) return true;
  if (!fs::is_regular_file(directory / kMetadataName)) return false;
  const StoreReader reader(GetPosixFileSystem(), directory);
  return !reader.ReadMetadata().value_or(StoreMetadata()).content.empty();
} catch (const DamageError&) {
  return false;
}

}  // namespace

DirectoryKind ClassifyDirectory(const fs::path& directory) {
  FileSystem& file_system = GetPosixFileSystem();
  if (!fs::is_directory(directory)) return DirectoryKind::kOther;
  const bool has_store = HasStore(file_system, directory);
  if (has_store && HasWorkerFiles(directory)) return DirectoryKind::kWorkerState;
  const bool has_run = HasRunReports(directory) || HasStoredRun(directory);
  if (has_run && fs::is_directory(directory / kWorkersDirectoryName)) {
    return DirectoryKind::kLaunchOutput;
  }
  if (const fs::path state = directory / kTrainerStateDirectoryName; fs::is_directory(state)) {
    const DirectoryKind kind = ClassifyDirectory(state);
    if (kind == DirectoryKind::kTrainerState || (has_run && kind == DirectoryKind::kOther)) {
      return DirectoryKind::kTrainOutput;
    }
  }
  if (!has_store) return DirectoryKind::kOther;
  // The reports of `train` are beside its state directory.
  return HasRunReports(directory) ? DirectoryKind::kWorkerState : DirectoryKind::kTrainerState;
}

std::optional<fs::path> FindTrainOutput(const fs::path& directory) {
  const fs::path path = fs::weakly_canonical(directory);
  if (path.filename() != kTrainerStateDirectoryName ||
      ClassifyDirectory(path.parent_path()) != DirectoryKind::kTrainOutput) {
    return std::nullopt;
  }
  return path.parent_path();
}

std::vector<std::filesystem::path> ListStateDirectories(FileSystem& file_system,
                                                        const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths = {directory, directory / kTrainerStateDirectoryName};
  for (const std::string& name : file_system.ListDirectory(directory / kWorkersDirectoryName)) {
    paths.push_back(directory / kWorkersDirectoryName / name);
  }
  std::erase_if(paths, [&](const fs::path& path) { return !HasStore(file_system, path); });
  return paths;
}

void CreatePrivateStateDirectory(const std::filesystem::path& directory) {
  FileSystem& file_system = GetPosixFileSystem();
  const StoreReader reader(file_system, directory);
  CreateDurableDirectory(file_system, reader.GetDirectory());
  if (file_system.ListDirectory(directory).empty()) file_system.RestrictDirectory(directory);
  file_system.CreateDirectory(reader.GetDirectory() / kCheckpointDirectoryName);
  file_system.RestrictDirectory(reader.GetDirectory() / kCheckpointDirectoryName);
}

}  // namespace farpipe
