#pragma once

#include <filesystem>

#include "data/tokenizer.h"
#include "inference/committed_step.h"

namespace farpipe {

// Writes the step's model as a Hugging Face transformers directory: a LlamaForCausalLM, or for a
// compressed run a subclass whose source is included. `tokenizer` may be null. The directory must
// be missing or empty, and appears only when it is complete.
void ExportModel(const CommittedStep& step, const Tokenizer* tokenizer,
                 const std::filesystem::path& output_directory);

}  // namespace farpipe
