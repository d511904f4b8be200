#include "data/document_tokens.h"

#include <nlohmann/json.hpp>

#include "base/error.h"
#include "data/sentencepiece_model.h"
#include "data/vocabulary.h"

namespace farpipe {
namespace {

using Json = nlohmann::json;

int32_t FindRequiredId(const TokenizerFile& file, const Vocabulary& vocabulary,
                       const std::string& token) {
  const int32_t id = vocabulary.FindId(token);
  if (id < 0) throw Error("{} has no token \"{}\"", file.name, token);
  return id;
}

int32_t FindStartId(const TokenizerFile& file, const Vocabulary& vocabulary) {
  const Json rules =
      file.IsJson() ? Json::parse(file.content) : ParseSourceFile(file, kTokenizerJsonFileName);
  if (const int32_t id = FindPrependedId(rules.value("post_processor", Json())); id >= 0) return id;
  const Json config = ParseEffectiveConfig(file);
  const bool is_llama_default =
      rules.empty() && config.value("tokenizer_class", "").starts_with("Llama");
  if (config.value("add_bos_token", Json(is_llama_default)) != true) return -1;
  return vocabulary.FindId(config.contains("bos_token") ? ReadSpecialToken(config, "bos_token")
                                                        : "<s>");
}

// Whether the settings of `file` declare `id` for a token that the libraries give another ID.
bool IsRenumbered(const TokenizerFile& file, const Vocabulary& vocabulary, int32_t id) {
  return std::ranges::any_of(ListDeclaredTokens(file), [&](const auto& declared) {
    if (declared.first != id) return false;
    const int32_t library_id = vocabulary.FindId(declared.second);
    return library_id >= 0 && library_id != id;
  });
}

int32_t FindEndId(const TokenizerFile& file, const Vocabulary& vocabulary) {
  // eos_token_id is an ID or a list. A config class's default may name an ordinary token.
  for (const Json& id : ParseSourceFile(file, kModelConfigFileName).value("eos_token_id", Json())) {
    if (vocabulary.IsAdded(id) && !IsRenumbered(file, vocabulary, id)) return id;
  }
  const std::string token = ReadSpecialToken(ParseEffectiveConfig(file), "eos_token");
  if (file.IsJson()) return token.empty() ? -1 : FindRequiredId(file, vocabulary, token);
  // The settings may name an added token, which only their tokenizer.json has.
  if (const int32_t id = vocabulary.FindId(token); id >= 0) return id;
  const int32_t id = vocabulary.FindId(SentencePieceModel(file.content).end_piece);
  return vocabulary.IsSpecial(id) ? id : -1;
}

// Without a start token, a plain document follows the token that ends the one before. A
// checkpoint's tokenizer says itself whether a prompt does too.
bool PrependsEndToken(const TokenizerFile& file, const DocumentTokens& tokens) {
  if (!HasTokenizerSettings(file.source_files)) return !tokens.parses_special_tokens;
  return FindStartId(file, Vocabulary(file)) == tokens.end_id ||
         ParseTokenizerConfig(file).value("special_tokens_pattern", Json()) == "bos";
}

// Whether the settings of `file` list `id` as an added token, which its own vocabulary may lack.
bool IsAddedBySettings(const TokenizerFile& file, int32_t id) {
  return ListDeclaredTokens(file).contains(id);
}

bool IsDeclaredByContent(const TokenizerFile& file, int32_t id) {
  return file.IsJson() &&
         IsAddedBySettings({.source_files = {{kTokenizerJsonFileName, file.content}}}, id);
}

}  // namespace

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

Json ParseTokenizerConfig(const TokenizerFile& file) {
  return file.source_files.contains(kTokenizerConfigFileName) || file.config.empty()
             ? ParseSourceFile(file, kTokenizerConfigFileName)
             : Json::parse(file.config);
}

Json ParseEffectiveConfig(const TokenizerFile& file) {
  Json config = ParseTokenizerConfig(file);
  if (!config.contains("added_tokens_decoder")) {
    config.update(ParseSourceFile(file, kSpecialTokensMapFileName));
  }
  return config;
}

std::multimap<int64_t, std::string> ListDeclaredTokens(const TokenizerFile& file) {
  std::multimap<int64_t, std::string> tokens;
  for (const Json& token :
       ParseSourceFile(file, kTokenizerJsonFileName).value("added_tokens", Json())) {
    tokens.emplace(token.at("id"), token.at("content"));
  }
  const Json decoder = ParseTokenizerConfig(file).value(kAddedTokensDecoderKey, Json::object());
  for (const auto& entry : decoder.items()) {
    tokens.emplace(Json::parse(entry.key()), ReadSpecialToken(decoder, entry.key().c_str()));
  }
  const Json ids = ParseSourceFile(file, kAddedTokensFileName);
  for (const auto& entry : ids.items()) tokens.emplace(entry.value(), entry.key());
  return tokens;
}

std::set<std::string> ListSpecialTokens(const TokenizerFile& file) try {
  const Json config = ParseEffectiveConfig(file);
  std::set<std::string> tokens;
  for (const char* key : {"bos_token", "eos_token", "pad_token"}) {
    tokens.insert(ReadSpecialToken(config, key));
  }
  for (const Json& list :
       {config.value("added_tokens_decoder", Json()),
        config.value("additional_special_tokens", Json()),
        config.value("extra_special_tokens", Json()),
        ParseSourceFile(file, kTokenizerJsonFileName).value("added_tokens", Json())}) {
    for (const Json& token : list) {
      if (token.is_object() && !token.value("special", true)) continue;
      tokens.insert((token.is_object() ? token.at("content") : token).get<std::string>());
    }
  }
  tokens.erase("");
  return tokens;
} catch (const Json::exception& error) {
  throw Error("the settings beside {} are malformed: {:.200}", file.name, error.what());
}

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
    // A corpus of release 0.3.1 may have a declared ID that the library does not assign.
    if (id < -1 || (id >= vocabulary.GetSize() && !(stored && IsDeclaredByContent(file, id)))) {
      throw Error("{} has no token {}, which its settings name", file.name, id);
    }
  }
  return tokens;
} catch (const Json::exception& error) {
  throw Error("cannot read the start and end tokens from the settings beside {}: {:.200}",
              file.name, error.what());
}

GenerationTokens SelectGenerationTokens(const TokenizerFile& file, const TokenizerUse& use) try {
  const DocumentTokens tokens = SelectDocumentTokens(file);
  GenerationTokens result{tokens.start_id,
                          file.document_tokens.value_or(DocumentTokens()).other_end_ids};
  if (tokens.start_id < 0 && !use.masks_documents && PrependsEndToken(file, tokens)) {
    result.first_id = tokens.end_id;
  }
  if (tokens.end_id >= 0) result.stop_ids.insert(tokens.end_id);
  if (!use.continues_checkpoint && !tokens.parses_special_tokens) return result;
  const Vocabulary vocabulary(file);
  for (const char* name : {kModelConfigFileName, kGenerationConfigFileName}) {
    const Json ids = ParseSourceFile(file, name).value("eos_token_id", Json());
    for (const Json& id : ids) {
      if (IsRenumbered(file, vocabulary, id)) continue;
      // A single ordinary token is a config class's default.
      if (ids.is_array() || vocabulary.IsAdded(id) || IsAddedBySettings(file, id)) {
        result.stop_ids.insert(id.get<int32_t>());
      }
    }
  }
  return result;
} catch (const Json::exception& error) {
  throw Error("the settings beside {} are malformed: {:.200}", file.name, error.what());
}

}  // namespace farpipe
