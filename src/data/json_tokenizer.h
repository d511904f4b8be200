#pragma once

#include "data/tokenizer.h"

namespace farpipe {

// Loads a tokenizer.json with the tokenizers library, in one Python process per calling thread.
std::unique_ptr<Tokenizer> LoadJsonTokenizer(TokenizerFile file);

}  // namespace farpipe
