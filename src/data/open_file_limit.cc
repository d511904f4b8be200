#include "data/open_file_limit.h"

#include <atomic>

#include "base/descriptor_limit.h"
#include "data/remote_file.h"

namespace farpipe {
namespace {

// Has the attributes that the file had when it was first opened.
class ReopenedFile final : public DataFile {
 public:
  explicit ReopenedFile(const DataFile& file)
      : name_(file.name()),
        size_bytes_(file.size_bytes()),
        file_id_(file.GetFileId()),
        version_values_(file.ListVersionValues()) {}

  const std::string& name() const override { return name_; }
  int64_t size_bytes() const override { return size_bytes_; }
  std::string GetFileId() const override { return file_id_; }
  std::vector<int64_t> ListVersionValues() const override { return version_values_; }
  void ReadRange(int64_t offset, std::span<std::byte> output, ReadMode mode) const override {
    OpenDataFile(name_)->ReadRange(offset, output, mode);
  }

 private:
  const std::string name_;
  const int64_t size_bytes_;
  const std::string file_id_;
  const std::vector<int64_t> version_values_;
};

}  // namespace

std::shared_ptr<const DataFile> ApplyOpenFileLimit(std::shared_ptr<const DataFile> file) {
  static std::atomic<size_t> open_count = 0;
  if (IsS3Url(file->name())) return file;
  if (open_count++ >= GetMaxOpenTokenFileCount()) {
    --open_count;
    return std::make_shared<const ReopenedFile>(*file);
  }
  const DataFile* const pointer = file.get();
  return {pointer, [file = std::move(file)](const DataFile* /*pointer*/) { --open_count; }};
}

}  // namespace farpipe
