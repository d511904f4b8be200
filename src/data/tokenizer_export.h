#pragma once

#include <filesystem>
#include <string_view>

#include "data/tokenizer.h"

namespace farpipe {

// Writes the files with which transformers' AutoTokenizer, for a model of `model_type`, gives a
// document the IDs of Tokenizer::Encode. With `prepends_end_token`, they follow the token that ends
// the document before.
void ExportTokenizer(const Tokenizer& tokenizer, std::string_view model_type,
                     bool prepends_end_token, const std::filesystem::path& directory);

}  // namespace farpipe
