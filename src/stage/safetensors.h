#pragma once

#include <filesystem>
#include <fstream>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "data/data_file.h"

namespace farpipe {

// A row-major tensor as the safetensors format stores it.
struct StoredTensor {
  std::string dtype;  // "F32", "BF16", "U8" and so on.
  std::vector<size_t> shape;
  SharedBytes bytes;  // Not necessarily aligned.
};

using TensorMap = std::map<std::string, StoredTensor>;

// A tensor whose bytes are still in their file, which another process may change.
struct FileTensor {
  std::string dtype;
  std::vector<size_t> shape;
  std::shared_ptr<const DataFile> file;
  size_t offset_bytes = 0;
  size_t size_bytes = 0;

  // Throws Error if the file cannot be read, or has become shorter.
  StoredTensor ReadContent() const;
};

using FileTensorMap = std::map<std::string, FileTensor>;

// Reads the header. Throws Error if it is malformed or a tensor lies outside the file.
FileTensorMap OpenSafetensors(const std::filesystem::path& path);

// Writes a file in place, from start to end, so that only one tensor need be in memory. Methods
// throw Error if a write fails.
class SafetensorsWriter {
 public:
  struct Entry {
    std::string name;
    std::string dtype;
    std::vector<size_t> shape;
    size_t size_bytes = 0;
  };

  SafetensorsWriter(std::filesystem::path path, std::vector<Entry> entries);

  // The tensors must come in the order of the entries.
  void AppendTensor(const std::string& name, ByteSpan bytes);
  // Syncs the file, after the last tensor.
  void Finish();

 private:
  void ThrowIfFailed() const;

  std::filesystem::path path_;
  std::vector<Entry> entries_;
  size_t written_count_ = 0;
  std::ofstream file_;
};

// The same for tensors that are all in memory.
void WriteSafetensors(const std::filesystem::path& path, const TensorMap& tensors);

// Converts an F64, F32, BF16 or F16 tensor of `values.size()` elements. Throws Error otherwise.
void ReadFloats(const StoredTensor& tensor, std::span<float> values);

}  // namespace farpipe
