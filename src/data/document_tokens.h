#pragma once

#include <optional>
#include <string>

#include "data/tokenizer_file.h"

namespace farpipe {

// Tokens that the user names, by their text. An empty start token stands for none.
struct GivenDocumentTokens {
  std::optional<std::string> start_token;
  std::optional<std::string> end_token;
};

// Returns the tokens that are not given from file.document_tokens, or else from the tokenizer's
// settings: the start token is the one that transformers puts before a text, and the end token the
// one at which its model stops. Throws Error if a tokenizer.json has no end token, if a named token
// does not exist, or if the settings are malformed.
DocumentTokens SelectDocumentTokens(const TokenizerFile& file,
                                    const GivenDocumentTokens& given = {});

}  // namespace farpipe
