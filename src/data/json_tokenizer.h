#pragma once

#include "data/tokenizer.h"

namespace farpipe {

// Loads a tokenizer.json with the tokenizers library, in one Python process per calling thread.
std::unique_ptr<Tokenizer> LoadJsonTokenizer(TokenizerFile file);

// The same for `rules`, a tokenizer.json in which special tokens are parsed. GetFile returns
// `file`.
std::unique_ptr<Tokenizer> LoadParsingTokenizer(TokenizerFile file, std::string rules);

}  // namespace farpipe
