#include "data/document_tokens.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "data/sentencepiece_model.h"
#include "data/vocabulary.h"

namespace farpipe {
namespace {

using Json = nlohmann::json;

Json ParseSourceFile(const TokenizerFile& file, const char* name) {
  return file.source_files.contains(name) ? Json::parse(file.source_files.at(name))
                                          : Json::object();
}

// A special token of tokenizer_config.json is its text, or a table with the text.
std::string ReadSpecialToken(const Json& config, const char* key) {
  const Json token = config.value(key, Json());
  if (token.is_null()) return {};
  return token.is_object() ? token.at("content") : token;
}

int32_t FindRequiredId(const TokenizerFile& file, const Vocabulary& vocabulary,
                       const std::string& token) {
  const int32_t id = vocabulary.FindId(token);
  if (id < 0) throw Error("{} has no token \"{}\"", file.name, token);
  return id;
}

// Returns the token that the post-processor of a tokenizer.json puts before a text, or -1.
int32_t FindPrependedId(const Json& processor) {
  if (!processor.is_object()) return -1;
  for (const Json& step : processor.value("processors", Json::array())) {
    if (const int32_t id = FindPrependedId(step); id >= 0) return id;
  }
  if (processor.contains("cls")) return processor["cls"].at(1);
  if (!processor.contains("single") || !processor["single"].at(0).contains("SpecialToken")) {
    return -1;
  }
  const std::string token = processor["single"][0]["SpecialToken"].at("id");
  return processor.at("special_tokens").at(token).at("ids").at(0);
}

int32_t FindStartId(const TokenizerFile& file, const Vocabulary& vocabulary) {
  const Json rules = ParseSourceFile(file, kTokenizerJsonFileName);
  if (const int32_t id = FindPrependedId(rules.value("post_processor", Json())); id >= 0) return id;
  const Json config = ParseSourceFile(file, kTokenizerConfigFileName);
  const bool is_llama_default =
      rules.empty() && config.value("tokenizer_class", "").starts_with("Llama");
  if (config.value("add_bos_token", Json(is_llama_default)) != true) return -1;
  return vocabulary.FindId(config.contains("bos_token") ? ReadSpecialToken(config, "bos_token")
                                                        : "<s>");
}

int32_t FindEndId(const TokenizerFile& file, const Vocabulary& vocabulary) {
  if (!file.IsJson()) {
    const int32_t id = vocabulary.FindId(SentencePieceModel(file.content).end_piece);
    return vocabulary.IsSpecial(id) ? id : -1;
  }
  // eos_token_id is an ID or a list. A config class's default may name an ordinary token.
  for (const Json& id : ParseSourceFile(file, kModelConfigFileName).value("eos_token_id", Json())) {
    if (vocabulary.IsSpecial(id)) return id;
  }
  const std::string token =
      file.config.empty() ? "" : ReadSpecialToken(Json::parse(file.config), "eos_token");
  if (token.empty()) {
    throw Error(
        "{} does not say which token ends a document; pass --end-token, or put a {} with "
        "eos_token beside it",
        file.name, kTokenizerConfigFileName);
  }
  return FindRequiredId(file, vocabulary, token);
}

}  // namespace

DocumentTokens SelectDocumentTokens(const TokenizerFile& file,
                                    const GivenDocumentTokens& given) try {
  const Vocabulary vocabulary(file);
  const std::optional<DocumentTokens>& stored = file.document_tokens;
  DocumentTokens tokens{.parses_special_tokens = stored && stored->parses_special_tokens};
  if (given.end_token) {
    tokens.end_id = FindRequiredId(file, vocabulary, *given.end_token);
  } else {
    tokens.end_id = stored ? stored->end_id : FindEndId(file, vocabulary);
  }
  if (!given.start_token) {
    tokens.start_id = stored ? stored->start_id : FindStartId(file, vocabulary);
    // Each document already follows the end of the one before.
    if (tokens.start_id == tokens.end_id) tokens.start_id = -1;
  } else if (!given.start_token->empty()) {
    tokens.start_id = FindRequiredId(file, vocabulary, *given.start_token);
  }
  for (const int32_t id : {tokens.start_id, tokens.end_id}) {
    if (id < -1 || id >= vocabulary.GetSize()) {
      throw Error("{} has no token {}, which its settings name", file.name, id);
    }
  }
  return tokens;
} catch (const Json::exception& error) {
  throw Error("cannot read the start and end tokens from the settings beside {}: {:.200}",
              file.name, error.what());
}

}  // namespace farpipe
