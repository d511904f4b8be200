#pragma once

#include <cstdint>
#include <filesystem>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/error.h"

namespace farpipe {

// The system could not open or read a file, so a later attempt may succeed.
class FileReadError : public Error {
 public:
  using Error::Error;
};

// How a file in a bucket is read. A local file ignores it.
enum class ReadMode : uint8_t {
  kCached,      // As kConfirmed, through the cache, and waits for the end of an outage.
  kConfirmed,   // The bytes are those of the version that was opened.
  kUnverified,  // The caller compares them with a digest.
};

// An open input file, on a disk or in a bucket. Thread-safe. Methods throw Error, naming the file.
class DataFile {
 public:
  virtual ~DataFile() = default;

  // Its path or URL.
  virtual const std::string& name() const = 0;
  virtual int64_t size_bytes() const = 0;
  // Equal for all names of one file.
  virtual std::string GetFileId() const = 0;
  // Returns values that any write changes.
  virtual std::vector<int64_t> ListVersionValues() const = 0;
  // Fills all of `output`.
  virtual void ReadRange(int64_t offset, std::span<std::byte> output, ReadMode mode) const = 0;
  // Announces that all of the file will be read.
  virtual void PrefetchContent() const {}

  void ReadBytes(int64_t offset, std::span<std::byte> output) const {
    ReadRange(offset, output, ReadMode::kCached);
  }
  // Returns the start of the file.
  std::string ReadPrefix(int64_t max_size_bytes) const;
};

// Each `path` may be an s3:// URL.

// Throws Error unless `path` is a regular file or an object.
std::shared_ptr<const DataFile> OpenDataFile(const std::filesystem::path& path);
// A local path that cannot be examined does not exist. A bucket that cannot be listed is an error.
bool DataPathExists(const std::filesystem::path& path);
bool IsDataDirectory(const std::filesystem::path& path);

}  // namespace farpipe
