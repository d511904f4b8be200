#pragma once

#include <sys/stat.h>

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>

#include "data/data_file.h"

namespace farpipe {

// An open file or directory, which stays readable if its path is removed or replaced. Thread-safe.
// Methods throw Error, naming the path.
class ReadOnlyFile final : public DataFile {
 public:
  // `flags` are added to O_RDONLY.
  explicit ReadOnlyFile(const std::filesystem::path& path, int flags = 0);
  ReadOnlyFile(const ReadOnlyFile&) = delete;
  ReadOnlyFile& operator=(const ReadOnlyFile&) = delete;
  ~ReadOnlyFile() override;

  const std::string& name() const override { return name_; }
  int descriptor() const { return descriptor_; }
  // As of the construction.
  const struct stat& status() const { return status_; }
  int64_t size_bytes() const override { return status_.st_size; }

  std::string GetFileId() const override;
  std::vector<int64_t> ListVersionValues() const override;
  void ReadRange(int64_t offset, std::span<std::byte> output, ReadMode mode) const override;
  // Makes the content durable; of a directory, its entries.
  void SyncContent() const;

 private:
  std::string name_;
  int descriptor_;
  struct stat status_ {};
};

}  // namespace farpipe
