#pragma once

#include <filesystem>
#include <map>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "data/read_only_file.h"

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
  std::shared_ptr<const ReadOnlyFile> file;
  size_t offset_bytes = 0;
  size_t size_bytes = 0;

  // Throws Error if the file cannot be read, or has become shorter.
  StoredTensor ReadContent() const;
};

using FileTensorMap = std::map<std::string, FileTensor>;

// Reads the header. Throws Error if it is malformed or a tensor lies outside the file.
FileTensorMap OpenSafetensors(const std::filesystem::path& path);

// Writes in place, and syncs the file.
void WriteSafetensors(const std::filesystem::path& path, const TensorMap& tensors);

// Converts an F64, F32, BF16 or F16 tensor of `values.size()` elements. Throws Error otherwise.
void ReadFloats(const StoredTensor& tensor, std::span<float> values);

}  // namespace farpipe
