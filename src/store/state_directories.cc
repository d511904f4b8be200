#include "store/state_directories.h"

#include "store/files.h"
#include "store/store_reader.h"

namespace farpipe {

std::vector<std::filesystem::path> ListStateDirectories(FileSystem& file_system,
                                                        const std::filesystem::path& directory) {
  std::vector<std::filesystem::path> paths = {directory, directory / kTrainerStateDirectoryName};
  for (const std::string& name : file_system.ListDirectory(directory / kWorkersDirectoryName)) {
    paths.push_back(directory / kWorkersDirectoryName / name);
  }
  std::erase_if(paths, [&](const std::filesystem::path& path) {
    const StoreReader reader(file_system, path);
    return !file_system.Exists(reader.GetCommitDirectory()) &&
           !file_system.Exists(reader.GetCheckpointDirectory());
  });
  return paths;
}

void CreatePrivateStateDirectory(const std::filesystem::path& directory) {
  FileSystem& file_system = GetPosixFileSystem();
  const StoreReader reader(file_system, directory);
  CreateDurableDirectory(file_system, reader.GetDirectory());
  if (file_system.ListDirectory(directory).empty()) file_system.RestrictDirectory(directory);
  file_system.CreateDirectory(reader.GetCheckpointDirectory());
  file_system.RestrictDirectory(reader.GetCheckpointDirectory());
}

}  // namespace farpipe
