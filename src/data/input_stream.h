#pragma once

#include <filesystem>
#include <memory>
#include <span>
#include <string>

#include "data/file_signature.h"

namespace farpipe {

// A sequential source of bytes. Methods throw Error, naming the input.
class InputStream {
 public:
  virtual ~InputStream() = default;

  // Returns the number of bytes read, which is 0 only at the end.
  virtual size_t ReadBytes(std::span<char> output) = 0;
};

// Opens a file or a pipe, or standard input for the path "-". Errors call it `name`.
std::unique_ptr<InputStream> OpenInputStream(const std::filesystem::path& path, std::string name);

// Returns the decompressed content of `prefix` followed by the rest of `input`. `signature` is
// kGzip or kZstd. Concatenated members are read in turn, and truncation is an error.
std::unique_ptr<InputStream> CreateDecompressor(FileSignature signature, std::string prefix,
                                                std::unique_ptr<InputStream> input,
                                                std::string name);

}  // namespace farpipe
