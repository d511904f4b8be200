#include "data/data_file.h"

#include <fcntl.h>

#include <algorithm>

#include "data/read_only_file.h"
#include "data/remote_file.h"

namespace farpipe {

std::string DataFile::ReadPrefix(int64_t max_size_bytes) const {
  std::string prefix(std::min(max_size_bytes, size_bytes()), '\0');
  ReadBytes(0, std::as_writable_bytes(std::span(prefix)));
  return prefix;
}

std::shared_ptr<const DataFile> OpenDataFile(const std::filesystem::path& path) {
  if (IsS3Url(path.native())) return OpenRemoteFile(path);
  auto file = std::make_shared<const ReadOnlyFile>(path, O_NONBLOCK);  // A FIFO would block.
  if (!S_ISREG(file->status().st_mode)) throw Error("{} is not a regular file", file->name());
  return file;
}

bool DataPathExists(const std::filesystem::path& path) {
  std::error_code ignored;
  return IsS3Url(path.native()) ? FindRemoteObject(path).has_value() : exists(path, ignored);
}

bool IsDataDirectory(const std::filesystem::path& path) {
  std::error_code ignored;
  return IsS3Url(path.native()) ? *ListRemoteDirectory(path) != DirectoryListing()
                                : is_directory(path, ignored);
}

}  // namespace farpipe
