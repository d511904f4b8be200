#pragma once

// The settings beside a tokenizer list its added tokens again, and can disagree with training.

#include "data/tokenizer_file.h"

namespace farpipe {

// Gives the lists in `files`, which include a tokenizer.json, the IDs that the libraries assign.
// Throws nlohmann::json::exception if they are malformed.
void RenumberListedTokens(FileContents& files);

// Removes each added token from the settings of `file` that its content encodes as text, so that no
// library finds it in a text. An unused token takes its ID if later ones remain. Does nothing
// without document_tokens, since another program than `prepare` encoded the data. Throws Error.
void RemoveUntrainedTokens(TokenizerFile& file);

}  // namespace farpipe
