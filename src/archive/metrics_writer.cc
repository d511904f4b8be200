#include "archive/metrics_writer.h"

#include <algorithm>
#include <cstring>
#include <fstream>

#include "store/report_views.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr size_t kMaxPartBytes = size_t{4} << 20;
// A TFRecord has its size (u64), and a checksum (u32) of that and of its content.
constexpr size_t kRecordFrameBytes = 16;

// Returns the whole records from `offset`, or nothing if the file cannot be read.
std::string ReadRecords(const fs::path& path, int64_t offset) {
  std::ifstream file(path, std::ios::binary | std::ios::ate);
  std::string bytes(std::clamp<int64_t>(file.tellg() - offset, 0, kMaxPartBytes), '\0');
  bytes.resize(file.seekg(offset).read(bytes.data(), std::ssize(bytes)).gcount());
  size_t end = 0;
  while (bytes.size() - end >= kRecordFrameBytes) {
    uint64_t size_bytes = 0;
    std::memcpy(&size_bytes, &bytes[end], sizeof(size_bytes));
    if (size_bytes > bytes.size() - end - kRecordFrameBytes) break;
    end += kRecordFrameBytes + size_bytes;
  }
  bytes.resize(end);
  return bytes;
}

}  // namespace

MetricsWriter::MetricsWriter(fs::path directory, int run_index, const std::string& owner)
    : directory_(std::move(directory)),
      run_index_(run_index),
      prefix_(fmt::format("metrics/run{}/{}/", run_index, owner)) {}

bool MetricsWriter::IsFileOfRun(const std::string& name) const {
  return IsTensorBoardFileName(name) &&
         (run_index_ > 0 ? name.ends_with(GetTensorBoardFileSuffix(run_index_))
                         : name.find(".run") == std::string::npos);
}

void MetricsWriter::UploadNewRecords(ObjectStore& store,
                                     const std::function<void(size_t)>& on_block) {
  if (directory_.empty()) return;
  if (!uploaded_bytes_) {
    std::map<std::string, int64_t> sizes;
    for (const ObjectInfo& part : store.ListObjects(prefix_)) {
      const fs::path name = part.key.substr(prefix_.size());
      if (!name.has_extension()) continue;
      sizes[name.stem()] =
          std::strtoll(name.extension().c_str() + 1, nullptr, 10) + part.size_bytes;
    }
    uploaded_bytes_ = std::move(sizes);
  }
  std::error_code error;
  for (fs::directory_iterator entry(directory_, error), end; entry != end; entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!IsFileOfRun(name)) continue;
    int64_t& offset = (*uploaded_bytes_)[name];
    for (std::string part; !(part = ReadRecords(entry->path(), offset)).empty();) {
      store.PutBytes(fmt::format("{}{}.{:012}", prefix_, name, offset), AsBytes(part));
      offset += std::ssize(part);
      on_block(part.size());
    }
  }
}

}  // namespace farpipe
