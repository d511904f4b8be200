#include "data/read_only_file.h"

#include <fcntl.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "base/error.h"

namespace farpipe {

ReadOnlyFile::ReadOnlyFile(const std::filesystem::path& path, int flags)
    : name_(path), descriptor_(open(path.c_str(), O_RDONLY | O_CLOEXEC | flags)) {
  if (descriptor_ < 0 || fstat(descriptor_, &status_) != 0) {
    const int error = errno;
    if (descriptor_ >= 0) close(descriptor_);
    throw FileReadError("cannot open {}: {}", name_, std::strerror(error));
  }
}

ReadOnlyFile::~ReadOnlyFile() { close(descriptor_); }

std::string ReadOnlyFile::GetFileId() const {
  return fmt::format("{}:{}", status_.st_dev, status_.st_ino);
}

std::vector<int64_t> ReadOnlyFile::ListVersionValues() const {
  return {static_cast<int64_t>(status_.st_ino),
          status_.st_size,
          status_.st_mtim.tv_sec,
          status_.st_mtim.tv_nsec,
          status_.st_ctim.tv_sec,
          status_.st_ctim.tv_nsec};
}

void ReadOnlyFile::ReadRange(int64_t offset, std::span<std::byte> output, ReadMode /*mode*/) const {
  while (!output.empty()) {
    const ssize_t size = pread(descriptor_, output.data(), output.size(), offset);
    if (size < 0 && errno == EINTR) continue;
    if (size < 0) throw FileReadError("cannot read {}: {}", name_, std::strerror(errno));
    if (size == 0) {
      throw Error("{} is truncated: expected at least {} bytes", name_,
                  offset + std::ssize(output));
    }
    offset += size;
    output = output.subspan(size);
  }
}

void ReadOnlyFile::SyncContent() const {
  if (fsync(descriptor_) != 0) throw Error("cannot sync {}: {}", name_, std::strerror(errno));
}

}  // namespace farpipe
