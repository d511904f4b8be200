#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <string>

#include "data/tokenizer_file.h"

namespace farpipe {

struct TokenizerExportOptions {
  std::string model_type;
  // The model continues a checkpoint, whose special tokens and generation settings still apply.
  bool continues_checkpoint = false;
  // In training, a document attended to the token that ends the document before.
  bool prepends_end_token = false;
};

// Writes the files for transformers' AutoTokenizer: the source files unchanged if there are any,
// and otherwise ones that give a document the IDs that it had in training. Returns the token IDs
// for the model's config.json. Throws Error.
nlohmann::json ExportTokenizer(const TokenizerFile& file, const TokenizerExportOptions& options,
                               const std::filesystem::path& directory);

}  // namespace farpipe
