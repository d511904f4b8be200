#include "data/tokenizer.h"

#include <dlfcn.h>

#include "base/error.h"
#include "data/document_tokens.h"
#include "data/json_tokenizer.h"
#include "data/tokenizer_module.h"

namespace farpipe {
namespace {

const TokenizerModule& LoadModule() {
  void* handle = dlopen("libfarpipe_tokenizer.so", RTLD_NOW);
  if (handle == nullptr) {
    throw Error(
        "cannot load the tokenizer ({}); this command needs a complete farpipe installation",
        dlerror());
  }
  const void* module = dlsym(handle, FARPIPE_TOKENIZER_SYMBOL);
  if (module == nullptr) {
    throw Error(
        "the tokenizer library is from another release of farpipe than this executable ({}); "
        "install both from one release",
        dlerror());
  }
  return *static_cast<const TokenizerModule*>(module);
}

}  // namespace

std::unique_ptr<Tokenizer> LoadTokenizer(const std::filesystem::path& path) {
  return LoadTokenizer(ReadTokenizerFile(path));
}

std::unique_ptr<Tokenizer> LoadTokenizer(const TokenizerFile& file) {
  return file.IsJson() ? LoadJsonTokenizer(file)
                       : LoadModule().load_tokenizer(file, ListSpecialTokens(file));
}

std::unique_ptr<Tokenizer> TrainTokenizer(const std::vector<std::string>& samples, int vocab_size) {
  return LoadModule().train_tokenizer(samples, vocab_size);
}

}  // namespace farpipe
