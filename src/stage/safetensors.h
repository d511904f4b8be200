#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"

namespace farpipe {

// A row-major tensor as the safetensors format stores it.
struct StoredTensor {
  std::string dtype;  // "F32", "BF16", "U8" and so on.
  std::vector<size_t> shape;
  SharedBytes bytes;  // Not necessarily aligned.
};

using TensorMap = std::map<std::string, StoredTensor>;

// The tensors share the storage of `file`. Throws Error if the header is malformed or a tensor
// lies outside the file.
TensorMap ParseSafetensors(const SharedBytes& file);

// Replaces `path` once the new file is complete.
void WriteSafetensors(const std::filesystem::path& path, const TensorMap& tensors);

// Converts an F64, F32, BF16 or F16 tensor of `values.size()` elements. Throws Error otherwise.
void ReadFloats(const StoredTensor& tensor, std::span<float> values);

}  // namespace farpipe
