#pragma once

#include <string_view>

namespace farpipe {

enum class FileSignature { kNone, kGzip, kZstd, kParquet, kLfsPointer, kOther };

struct RecognizedFormat {
  FileSignature signature = FileSignature::kNone;
  std::string_view description;  // such as "a gzip file"
};

// Recognizes common binary formats by the first bytes of a file, of which 32 suffice.
RecognizedFormat RecognizeFormat(std::string_view prefix);

}  // namespace farpipe
