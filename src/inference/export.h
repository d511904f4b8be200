#pragma once

#include <cstdint>
#include <filesystem>

#include "data/tokenizer.h"
#include "inference/committed_step.h"

namespace farpipe {

enum class ExportType : uint8_t { kFp32, kBf16 };

// Writes the step's model as a Hugging Face transformers directory: a Llama, Qwen2 or Qwen3, or for
// a compressed run a subclass whose source is included. `tokenizer` may be null. The directory must
// be missing or empty, and appears only when it is complete.
void ExportModel(const CommittedStep& step, const Tokenizer* tokenizer, ExportType type,
                 const std::filesystem::path& output_directory);

}  // namespace farpipe
