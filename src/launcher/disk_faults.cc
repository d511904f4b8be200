#include "launcher/disk_faults.h"

#include "launcher/local_worker.h"
#include "store/run_directory.h"
#include "store/store_reader.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

// The worker's output is kept, because it belongs to the launcher and not to the emulated disk.
void WipeDirectory(const fs::path& directory) {
  for (const std::string& name : GetPosixFileSystem().ListDirectory(directory)) {
    if (name != kWorkerOutputName) fs::remove_all(directory / name);
  }
}

void CopyDirectory(const fs::path& source, const fs::path& target) {
  WipeDirectory(target);
  fs::create_directories(target);
  for (const std::string& name : GetPosixFileSystem().ListDirectory(source)) {
    if (name != kWorkerOutputName) {
      fs::copy(source / name, target / name, fs::copy_options::recursive);
    }
  }
}

// Inverts the middle byte of each checkpoint and commit log file, or cuts the file there.
void DamageStore(const fs::path& directory, bool is_truncation) {
  FileSystem& file_system = GetPosixFileSystem();
  std::vector<fs::path> parents;
  for (const RunDirectory& run : ListRunDirectories(file_system, directory)) {
    parents.insert(parents.end(),
                   {run.path / kCheckpointDirectoryName, run.path / kCommitDirectoryName});
  }
  for (const fs::path& parent : parents) {
    for (const std::string& name : file_system.ListDirectory(parent)) {
      const std::unique_ptr<File> file = file_system.OpenFile(parent / name, OpenMode::kWrite);
      const uint64_t offset = file->GetSize() / 2;
      uint8_t byte = 0;
      if (is_truncation) {
        file->Truncate(offset);
      } else if (file->Read(offset, {&byte, 1}) == 1) {
        byte = ~byte;
        file->Write(offset, {&byte, 1});
      }
    }
  }
}

}  // namespace

void ApplyDiskFault(FaultAction action, const fs::path& state_directory,
                    const fs::path& backup_directory) {
  if (action == FaultAction::kWipeDisk) {
    WipeDirectory(state_directory);
  } else if (action == FaultAction::kBackupDisk) {
    CopyDirectory(state_directory, backup_directory);
  } else if (action == FaultAction::kRestoreDisk) {
    CopyDirectory(backup_directory, state_directory);
  } else {
    FARPIPE_CHECK(action == FaultAction::kCorruptDisk || action == FaultAction::kTruncateDisk);
    DamageStore(state_directory, action == FaultAction::kTruncateDisk);
  }
}

}  // namespace farpipe
