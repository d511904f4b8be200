#include "store/lock_file.h"

#include <fcntl.h>
#include <sys/stat.h>

#include "store/file_system.h"

namespace farpipe {
namespace {

// Every client of a server sees the same inode number. Some protocols have 32-bit offsets.
struct flock CreateLockRange(const std::filesystem::path& directory, int16_t type) {
  struct stat status {};
  if (stat(directory.c_str(), &status) != 0) throw FileError("stat", directory, errno);
  return {.l_type = type,
          .l_whence = SEEK_SET,
          .l_start = static_cast<off_t>(status.st_ino % INT32_MAX),
          .l_len = 1};
}

}  // namespace

FileDescriptor LockDirectoryByte(const std::filesystem::path& directory,
                                 const std::filesystem::path& path, int flags) {
  struct flock range = CreateLockRange(directory, F_WRLCK);
  int descriptor = open(path.c_str(), O_RDWR | flags);
  if (descriptor < 0 && errno != ENOENT) {
    // A read-only disk must still be served. A read lock conflicts with every write lock too.
    range.l_type = F_RDLCK;
    descriptor = open(path.c_str(), O_RDONLY | flags);
  }
  if (descriptor < 0 && errno == ENOENT) return {};
  if (descriptor < 0) throw FileError("open", path, errno);
  FileDescriptor file(descriptor);
  if (fcntl(descriptor, F_OFD_SETLK, &range) == 0) return file;
  if (errno == EAGAIN || errno == EACCES) throw DirectoryInUseError(directory);
  // The file system has no lock service, as NFS without lockd. The directory's flock remains.
  if (errno == ENOLCK || errno == ENOSYS || errno == EOPNOTSUPP) return {};
  throw FileError("lock", path, errno);
}

bool IsDirectoryByteLocked(const std::filesystem::path& directory,
                           const std::filesystem::path& path) try {
  const FileDescriptor file(open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct flock range = CreateLockRange(directory, F_WRLCK);
  return file.get() >= 0 && fcntl(file.get(), F_OFD_GETLK, &range) == 0 && range.l_type != F_UNLCK;
} catch (const FileError&) {
  return false;
}

}  // namespace farpipe
