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
  namespace fs = std::filesystem;
  FileSystem& file_system = GetPosixFileSystem();
  const StoreReader reader(file_system, directory);
  std::error_code ignored;  // The file system may have no permissions, or another owner.
  CreateDurableDirectory(file_system, reader.GetDirectory());
  if (file_system.ListDirectory(directory).empty()) {
    fs::permissions(directory, fs::perms::others_all, fs::perm_options::remove, ignored);
  }
  file_system.CreateDirectory(reader.GetCheckpointDirectory());
  fs::permissions(reader.GetCheckpointDirectory(), fs::perms::others_all, fs::perm_options::remove,
                  ignored);
}

}  // namespace farpipe
