#include "data/tokenizer.h"

#include "base/loadable_module.h"
#include "data/document_tokens.h"
#include "data/json_tokenizer.h"
#include "data/tokenizer_module.h"

namespace farpipe {
namespace {

const TokenizerModule& LoadModule() {
  return *static_cast<const TokenizerModule*>(
      LoadModuleSymbol("libfarpipe_tokenizer.so", FARPIPE_TOKENIZER_SYMBOL, "tokenizer"));
}

}  // namespace

std::unique_ptr<Tokenizer> LoadTokenizer(const std::filesystem::path& path) {
  return LoadTokenizer(ReadTokenizerFile(path));
}

std::unique_ptr<Tokenizer> LoadTokenizer(const TokenizerFile& file) {
  return file.IsJson() ? LoadJsonTokenizer(file)
                       : LoadModule().load_tokenizer(file, ListSpecialTokens(file));
}

std::unique_ptr<Tokenizer> TrainTokenizer(const std::vector<std::string>& samples, int vocab_size,
                                          bool adds_leading_space) {
  return LoadModule().train_tokenizer(samples, vocab_size, adds_leading_space);
}

}  // namespace farpipe
