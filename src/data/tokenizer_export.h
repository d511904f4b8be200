#pragma once

#include <filesystem>
#include <nlohmann/json_fwd.hpp>
#include <optional>
#include <string>

#include "data/document_tokens.h"

namespace farpipe {

struct TokenizerExportOptions {
  std::string model_type;
  TokenizerUse use;
};

// Writes the files from which transformers' AutoTokenizer gives a document the IDs that it had in
// training. Source files change only as far as that needs. Returns the token IDs for the model's
// config.json. Throws Error.
nlohmann::json ExportTokenizer(const TokenizerFile& file, const TokenizerExportOptions& options,
                               const std::filesystem::path& directory);

// Returns the export's tokenizer.json, with the added tokens of its settings, if the export finds a
// special token in `prompt`. Throws Error.
std::optional<std::string> FindExportRulesForPrompt(const TokenizerFile& file,
                                                    const TokenizerUse& use,
                                                    std::string_view prompt);

}  // namespace farpipe
