#include "store/state_directories.h"

#include <algorithm>

#include "store/files.h"
#include "store/run_record_file.h"
#include "store/store_reader.h"

namespace farpipe {

std::vector<std::filesystem::path> ListStateDirectories(FileSystem& file_system,
                                                        const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths = {directory, directory / kTrainerStateDirectoryName};
  for (const std::string& name : file_system.ListDirectory(directory / kWorkersDirectoryName)) {
    paths.push_back(directory / kWorkersDirectoryName / name);
  }
  const auto has_store = [&](const std::filesystem::path& path) {
    return file_system.Exists(path / kCommitDirectoryName) ||
           file_system.Exists(path / kCheckpointDirectoryName);
  };
  // A copy may have omitted the empty checkpoints/ at the top level.
  std::erase_if(paths, [&](const std::filesystem::path& path) {
    return !has_store(path) && (!file_system.Exists(path / kRunsDirectoryName) ||
                                std::ranges::none_of(ListRunDirectories(file_system, path),
                                                     has_store, &RunDirectory::path));
  });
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
