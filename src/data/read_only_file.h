#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>

#include "base/error.h"

namespace farpipe {

// The system could not open or read a file, so a later attempt may succeed.
class FileReadError : public Error {
 public:
  using Error::Error;
};

// An open file or directory, which stays readable if its path is removed or replaced. Thread-safe.
// Methods throw Error, naming the path.
class ReadOnlyFile {
 public:
  // `flags` are added to O_RDONLY.
  explicit ReadOnlyFile(const std::filesystem::path& path, int flags = 0);
  ReadOnlyFile(const ReadOnlyFile&) = delete;
  ReadOnlyFile& operator=(const ReadOnlyFile&) = delete;
  ~ReadOnlyFile();

  const std::string& name() const { return name_; }
  int descriptor() const { return descriptor_; }
  // As of the construction.
  const struct stat& status() const { return status_; }
  int64_t size_bytes() const { return status_.st_size; }

  // Fills all of `output`.
  void ReadBytes(int64_t offset, std::span<std::byte> output) const;
  // Returns the start of the file.
  std::string ReadPrefix(int64_t max_size_bytes) const;
  // Makes the content durable; of a directory, its entries.
  void SyncContent() const;

 private:
  std::string name_;
  int descriptor_;
  struct stat status_ {};
};

}  // namespace farpipe
