#pragma once

#include <nlohmann/json.hpp>
#include <optional>
#include <string>

#include "data/document_tokens.h"

namespace farpipe {

struct TokenizerExportOptions {
  std::string model_type;
  TokenizerUse use;
};

struct ExportedTokenizer {
  FileContents files;
  nlohmann::json token_ids;  // For the model's config.json.
  // Whether llama.cpp would put a space before each text that training did not.
  bool needs_llama_cpp_override = false;
};

// Returns the files from which transformers' AutoTokenizer gives a document the IDs that it had in
// training. Source files change only as far as that needs. A `file` without content gives its
// source files unchanged. Throws Error.
ExportedTokenizer ExportTokenizer(const TokenizerFile& file, const TokenizerExportOptions& options);

// Returns the export's tokenizer.json, with the added tokens of its settings, if the export finds a
// special token in `prompt`. Throws Error.
std::optional<std::string> FindExportRulesForPrompt(const TokenizerFile& file,
                                                    const TokenizerUse& use,
                                                    std::string_view prompt);

}  // namespace farpipe
