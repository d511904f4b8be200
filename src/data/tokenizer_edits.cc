#include "data/tokenizer_edits.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "data/document_tokens.h"
#include "data/vocabulary.h"

namespace farpipe {
namespace {

using Json = nlohmann::json;
// The order of the keys decides the IDs of some added tokens.
using OrderedJson = nlohmann::ordered_json;

OrderedJson ParseConfig(const TokenizerFile& file) {
  const auto source = file.source_files.find(kTokenizerConfigFileName);
  const std::string& text = source != file.source_files.end() ? source->second : file.config;
  return OrderedJson::parse(text.empty() ? "{}" : text);
}

void StoreConfig(const OrderedJson& config, TokenizerFile& file) {
  file.config = config.dump(2) + "\n";
  if (!file.source_files.empty()) file.source_files[kTokenizerConfigFileName] = file.config;
}

// llama.cpp's converter reads the added tokens of a SentencePiece model only from these lists.
void ListInSettings(Json token, TokenizerFile& file) {
  const int32_t id = token.at("id");
  token.erase("id");
  OrderedJson config = ParseConfig(file);
  // With that key, transformers would ignore special_tokens_map.json and added_tokens.json.
  if (config.contains(kAddedTokensDecoderKey) ||
      !(file.source_files.contains(kSpecialTokensMapFileName) ||
        file.source_files.contains(kAddedTokensFileName))) {
    config[kAddedTokensDecoderKey][std::to_string(id)] = token;
    StoreConfig(config, file);
  } else {
    Json ids = ParseSourceFile(file, kAddedTokensFileName);
    ids[token.at("content")] = id;
    file.source_files[kAddedTokensFileName] = ids.dump(2) + "\n";
  }
}

}  // namespace

void AddSpecialTokens(const std::vector<std::string>& texts, TokenizerFile& file) try {
  const Vocabulary vocabulary(file);
  Json rules = Json::parse(file.content);
  Json& tokens = rules["added_tokens"];
  const auto find_token = [&](const std::string& text) {
    return std::find_if(tokens.begin(), tokens.end(),
                        [&](const Json& token) { return token.at("content") == text; });
  };
  bool has_changed = false;
  for (const std::string& text : texts) {
    if (text.empty()) throw Error("--add-special-token needs a token's text, but it is empty");
    if (vocabulary.IsSpecial(vocabulary.FindId(text))) continue;
    if (const auto known = find_token(text); known != tokens.end()) {
      (*known)["special"] = true;
    } else {
      tokens.push_back({{"id", 0},
                        {"content", text},
                        {"special", true},
                        {"normalized", false},
                        {"single_word", false},
                        {"lstrip", false},
                        {"rstrip", false}});
    }
    RenumberAddedTokens(rules);
    ListInSettings(*find_token(text), file);
    has_changed = true;
  }
  if (!has_changed) return;
  file.content = rules.dump() + "\n";
  if (!file.source_files.empty()) file.source_files[kTokenizerJsonFileName] = file.content;
} catch (const Json::exception& error) {
  throw Error("cannot add special tokens to {}: {:.200}", file.name, error.what());
}

void SetChatTemplate(const std::string& source, TokenizerFile& file) try {
  std::erase_if(file.source_files, [](const auto& entry) {
    return entry.first.ends_with(".jinja") || entry.first == "chat_template.json";
  });
  OrderedJson config = ParseConfig(file);
  config["chat_template"] = source;
  StoreConfig(config, file);
} catch (const Json::exception& error) {
  throw Error("cannot add the chat template to {}: {:.200}", file.name, error.what());
}

}  // namespace farpipe
