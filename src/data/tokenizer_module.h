#pragma once

#include "data/tokenizer.h"

namespace farpipe {

// Debian ships SentencePiece only as a shared library. The code that calls it is a module that is
// loaded on first use, so that the executable alone suffices for every command that reads no text.
struct TokenizerModule {
  std::unique_ptr<Tokenizer> (*load_tokenizer)(const TokenizerFile&,
                                               const std::set<std::string>& special_tokens);
  decltype(&TrainTokenizer) train_tokenizer;
};

// The module's only exported symbol. Its name has the release, because the layouts of the types
// that the two sides share differ between releases.
extern "C" __attribute__((visibility("default")))
const TokenizerModule kFarpipeTokenizerModule asm(FARPIPE_TOKENIZER_SYMBOL);

}  // namespace farpipe
