#include "data/json_tokenizer.h"

#include <cstring>

#include "base/error.h"
#include "data/object_pool.h"
#include "data/python_client.h"

namespace farpipe {
namespace {

std::vector<int32_t> UnpackTokens(std::string_view bytes) {
  std::vector<int32_t> tokens(bytes.size() / sizeof(int32_t));
  if (!tokens.empty()) std::memcpy(tokens.data(), bytes.data(), bytes.size());
  return tokens;
}

// A continuation is encoded after a context, whose tokens are then dropped.
std::string_view SelectContext(const TokenizerInput& input) {
  if (input.starts_document) return "";
  return input.context.empty() ? kContinuationContext : input.context;
}

class JsonTokenizer : public Tokenizer {
 public:
  JsonTokenizer(TokenizerFile file, std::optional<std::string> parsing_rules)
      : file_(std::move(file)), parsing_rules_(std::move(parsing_rules)) {
    auto client = std::make_unique<PythonClient>();
    vocab_size_ = std::stoi(LoadInClient(*client).at(0));
    clients_.ReturnObject(std::move(client));
  }

  int GetVocabSize() const override { return vocab_size_; }
  const TokenizerFile& GetFile() const override { return file_; }

  std::vector<std::vector<int32_t>> EncodeBatch(
      std::span<const TokenizerInput> inputs) const override {
    if (!inputs.empty() && !inputs.front().answer_ranges.empty()) return EncodeChats(inputs);
    std::vector<std::string> texts;
    for (const TokenizerInput& input : inputs) {
      if (!input.starts_document) texts.emplace_back(SelectContext(input));
      texts.emplace_back(SelectContext(input)).append(input.text);
    }
    const std::vector<std::string> results =
        CallIdleClient("encode_texts", {texts.begin(), texts.end()}, "encode text");
    std::vector<std::vector<int32_t>> tokens;
    size_t index = 0;
    for (const TokenizerInput& input : inputs) {
      const std::string context = input.starts_document ? "" : results.at(index++);
      const std::string_view result = results.at(index++);
      if (result.starts_with(context)) {
        tokens.push_back(UnpackTokens(result.substr(context.size())));
      } else if (input.context.empty()) {
        throw Error("{} has no token boundary before \"{:.40}\"; divide that document", file_.name,
                    input.text);
      } else {
        const TokenizerInput without_context{input.text, false};
        tokens.push_back(EncodeBatch({&without_context, 1}).front());
      }
    }
    return tokens;
  }

  std::string Decode(std::span<const int32_t> tokens) const override {
    return CallIdleClient("decode_tokens", {AsText(AsBytes(tokens))}, "decode tokens").at(0);
  }

 private:
  std::vector<std::vector<int32_t>> EncodeChats(std::span<const TokenizerInput> inputs) const {
    std::vector<std::vector<int32_t>> tokens;
    for (const TokenizerInput& input : inputs) {
      tokens.push_back(UnpackTokens(
          CallIdleClient("encode_chat", {input.text, input.answer_ranges}, "encode a chat").at(0)));
    }
    return tokens;
  }

  std::vector<std::string> LoadInClient(PythonClient& client) const {
    const bool parses_special_tokens = parsing_rules_ || file_.ParsesSpecialTokens();
    return client.CallFunction("load_tokenizer",
                               {parsing_rules_ ? *parsing_rules_ : file_.content,
                                parses_special_tokens ? "token" : "text"},
                               "load " + file_.name);
  }

  std::vector<std::string> CallIdleClient(std::string_view name,
                                          const std::vector<std::string_view>& arguments,
                                          std::string_view operation) const {
    std::unique_ptr<PythonClient> client = clients_.TakeObject();
    if (!client) {
      client = std::make_unique<PythonClient>();
      LoadInClient(*client);
    }
    std::vector<std::string> results = client->CallFunction(name, arguments, operation);
    clients_.ReturnObject(std::move(client));
    return results;
  }

  TokenizerFile file_;
  std::optional<std::string> parsing_rules_;
  int vocab_size_ = 0;
  mutable ObjectPool<PythonClient> clients_;
};

}  // namespace

std::unique_ptr<Tokenizer> LoadJsonTokenizer(TokenizerFile file) {
  return std::make_unique<JsonTokenizer>(std::move(file), std::nullopt);
}

std::unique_ptr<Tokenizer> LoadParsingTokenizer(TokenizerFile file, std::string rules) {
  return std::make_unique<JsonTokenizer>(std::move(file), std::move(rules));
}

}  // namespace farpipe
