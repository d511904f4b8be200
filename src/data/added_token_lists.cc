#include "data/added_token_lists.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "data/added_tokens.h"
#include "data/document_tokens.h"
#include "data/vocabulary.h"

namespace farpipe {
namespace {

using Json = nlohmann::json;

// Returns the added tokens that transformers gives `file`, in the format of tokenizer.json.
Json ListAddedTokens(const TokenizerFile& file) {
  return Json::parse(MergeAddedTokens(SelectBaseRules(file), file))
      .value("added_tokens", Json::array());
}

// Stores `value` wherever `file` has the settings called `name`.
void ReplaceSettings(const char* name, const Json& value, TokenizerFile& file) {
  const std::string text = value.dump(2) + "\n";
  if (file.source_files.contains(name)) file.source_files[name] = text;
  if (name == std::string_view(kTokenizerConfigFileName) && !file.config.empty())
    file.config = text;
}

// Makes `tokens` the content of every list of added tokens.
void ReplaceTokenLists(const Json& tokens, TokenizerFile& file) {
  Json config = ParseEffectiveConfig(file);
  Json& decoder = config[kAddedTokensDecoderKey] = Json::object();
  for (Json token : tokens) {
    const std::string id = token.at("id").dump();
    token.erase("id");
    decoder[id] = token;
  }
  ReplaceSettings(kTokenizerConfigFileName, config, file);
  Json rules = ParseSourceFile(file, kTokenizerJsonFileName);
  rules["added_tokens"] = tokens;
  ReplaceSettings(kTokenizerJsonFileName, rules, file);
  // The decoder replaces these.
  file.source_files.erase(kAddedTokensFileName);
  file.source_files.erase(kSpecialTokensMapFileName);
}

// Removes the values of `settings` that name one of `texts` as a special token.
void RemoveTokenNames(const std::set<std::string>& texts, Json& settings) {
  const auto is_removed = [&](const Json& value) {
    const Json& text = value.contains("content") ? value["content"] : value;
    return text.is_string() && texts.contains(text.get<std::string>());
  };
  const auto remove_values = [&](Json& container) {
    for (auto value = container.begin(); value != container.end();) {
      value = is_removed(*value) ? container.erase(value) : std::next(value);
    }
  };
  remove_values(settings);
  for (const char* key : {"additional_special_tokens", "extra_special_tokens"}) {
    if (settings.contains(key)) remove_values(settings[key]);
  }
}

}  // namespace

void RenumberListedTokens(FileContents& files) {
  TokenizerFile file{.name = kTokenizerJsonFileName, .source_files = files};
  const Json tokens = ListAddedTokens(file);
  std::map<std::string, int64_t> ids;
  for (const Json& token : tokens) ids[token.at("content")] = token.at("id");
  if (std::ranges::any_of(ListDeclaredTokens(file), [&](const auto& declared) {
        return ids.contains(declared.second) && ids.at(declared.second) != declared.first;
      })) {
    ReplaceTokenLists(tokens, file);
    files = std::move(file.source_files);
  }
}

void RemoveUntrainedTokens(TokenizerFile& file) try {
  if (!file.document_tokens || (file.source_files.empty() && file.config.empty())) return;
  const Vocabulary trained(file);
  const DocumentTokens document_tokens = *file.document_tokens;
  // Plain text spells out special tokens on purpose.
  const auto is_untrained = [&](const Json& token) {
    const int32_t id = token.at("id");
    return !trained.IsAdded(id) && id != document_tokens.start_id && id != document_tokens.end_id &&
           (file.ParsesSpecialTokens() || !token.value("special", true));
  };
  Json tokens = Json::array();
  std::set<std::string> removed_texts;
  size_t kept_count = 0;
  for (Json token : ListAddedTokens(file)) {
    if (!is_untrained(token)) {
      tokens.push_back(token);
      kept_count = tokens.size();
      continue;
    }
    const std::string text = token.at("content");
    removed_texts.insert(text);
    if (trained.FindId(text) >= 0) continue;
    token["content"] = fmt::format("<|unused_{}|>", token["id"].dump());
    token["special"] = true;
    tokens.push_back(token);
  }
  if (removed_texts.empty()) return;
  tokens.get_ref<Json::array_t&>().resize(kept_count);
  ReplaceTokenLists(tokens, file);
  Json config = ParseTokenizerConfig(file);
  RemoveTokenNames(removed_texts, config);
  ReplaceSettings(kTokenizerConfigFileName, config, file);
} catch (const Json::exception& error) {
  throw Error("the settings beside {} are malformed: {:.200}", file.name, error.what());
}

}  // namespace farpipe
