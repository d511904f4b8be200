#pragma once

#include <sys/types.h>

#include <cstdint>
#include <filesystem>

#include "data/tokenizer_file.h"
#include "inference/committed_step.h"

namespace farpipe {

enum class ExportType : uint8_t { kFp32, kBf16 };

// Writes the step's model as a Hugging Face transformers directory: a Llama, Qwen2 or Qwen3, or for
// a compressed run a subclass whose source is included. The directory must be missing or empty,
// and appears only when it is complete. `denied_modes` adds to the umask.
void ExportModel(const CommittedStep& step, const std::optional<TokenizerFile>& tokenizer,
                 ExportType type, const std::filesystem::path& output_directory,
                 mode_t denied_modes);

}  // namespace farpipe
