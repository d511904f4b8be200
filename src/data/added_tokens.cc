#include "data/added_tokens.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/command_line.h"
#include "base/error.h"
#include "data/document_tokens.h"
#include "data/tokenizer_merge.h"
#include "data/vocabulary.h"

namespace farpipe {
namespace {

using Json = nlohmann::json;
using OrderedJson = nlohmann::ordered_json;

constexpr const char* kExtraKey = "extra_special_tokens";
constexpr const char* kAdditionalKey = "additional_special_tokens";

// `value` is the token's text, or a table with the text and some of its flags.
Json CreateAddedToken(const Json& value, bool is_special) {
  const Json given = value.is_object() ? value : Json{{"content", value}};
  is_special |= given.value("special", false);
  Json token = {{"content", given.at("content").get<std::string>()},
                {"special", is_special},
                {"normalized", given.value("normalized", !is_special)}};
  for (const char* flag : {"single_word", "lstrip", "rstrip"}) {
    token[flag] = given.value(flag, false);
  }
  return token;
}

// Returns the special tokens that the settings of `file` name, in the order in which transformers
// adds them: the standard keys, the model's own keys in the order of the file, and the lists.
std::vector<Json> ListNamedTokens(const TokenizerFile& file) {
  const auto parse_source = [&](const char* name, const std::string& fallback) {
    const std::string& text =
        file.source_files.contains(name) ? file.source_files.at(name) : fallback;
    return OrderedJson::parse(text.empty() ? "{}" : text);
  };
  OrderedJson config = parse_source(kTokenizerConfigFileName, file.config);
  const OrderedJson token_map = config.contains(kAddedTokensDecoderKey)
                                    ? OrderedJson::object()
                                    : parse_source(kSpecialTokensMapFileName, "");
  const OrderedJson extra = config.value(kExtraKey, config.value(kAdditionalKey, OrderedJson()));
  const bool has_list =
      !extra.is_object() && (config.contains(kExtraKey) || config.contains(kAdditionalKey));
  config.update(token_map);

  std::vector<Json> tokens;
  const auto append_token = [&](const OrderedJson& value) {
    if (value.is_string() || value.contains("content")) {
      tokens.push_back(CreateAddedToken(Json::parse(value.dump()), /*is_special=*/true));
    }
  };
  for (const char* key : {"bos_token", "eos_token", "unk_token", "sep_token", "pad_token",
                          "cls_token", "mask_token"}) {
    append_token(config.value(key, OrderedJson()));
    config.erase(key);
  }
  for (const auto& entry : config.items()) {
    if (entry.key().ends_with("_token")) append_token(entry.value());
  }
  for (const OrderedJson& token : extra) append_token(token);
  // A list in tokenizer_config.json overrides the map's list under the deprecated key.
  const OrderedJson map_tokens = token_map.value(
      kExtraKey, has_list ? OrderedJson() : token_map.value(kAdditionalKey, OrderedJson()));
  for (const OrderedJson& token : map_tokens) append_token(token);
  return tokens;
}

}  // namespace

std::string SelectBaseRules(const TokenizerFile& file) {
  const auto source = file.source_files.find(kTokenizerJsonFileName);
  if (source != file.source_files.end()) return source->second;
  if (file.IsJson()) return file.content;
  const Vocabulary vocabulary(file);
  Json pieces = Json::array();
  for (int32_t id = 0; id < vocabulary.GetSize(); ++id) {
    pieces.push_back(Json::array({vocabulary.GetText(id)}));
  }
  const Json rules = {{"model", {{"vocab", std::move(pieces)}}}};
  return rules.dump(-1, ' ', false, Json::error_handler_t::replace);
}

std::string MergeAddedTokens(const std::string& content, const TokenizerFile& file) try {
  const Vocabulary vocabulary({kTokenizerJsonFileName, content});
  const Json config = ParseEffectiveConfig(file);
  const std::vector<Json> named_tokens = ListNamedTokens(file);
  Json rules = Json::parse(content);
  const Json original_tokens = rules.value("added_tokens", Json::array());
  RenumberAddedTokens(rules);
  Json tokens = rules.value("added_tokens", Json::array());
  const auto add_token = [&](Json token, bool replaces_flags) {
    const std::string text = token["content"];
    if (text.empty()) return;
    const auto known = std::ranges::find_if(
        tokens, [&](const Json& other) { return other.at("content") == text; });
    if (known == tokens.end()) {
      tokens.push_back(std::move(token));
    } else if (replaces_flags) {
      known->update(token);
    }
  };
  const auto is_named = [&](const Json& text) {
    return std::ranges::any_of(named_tokens,
                               [&](const Json& token) { return token["content"] == text; });
  };
  // The IDs of the settings only order the tokens.
  std::multimap<int64_t, Json> listed_tokens;
  if (config.contains(kAddedTokensDecoderKey)) {
    for (const auto& entry : config[kAddedTokensDecoderKey].items()) {
      listed_tokens.emplace(Json::parse(entry.key()).get<int64_t>(),
                            CreateAddedToken(entry.value(), /*is_special=*/false));
    }
  } else {
    const Json ids = ParseSourceFile(file, kAddedTokensFileName);
    for (const auto& entry : ids.items()) {
      listed_tokens.emplace(entry.value().get<int64_t>(),
                            CreateAddedToken(entry.key(), is_named(entry.key())));
    }
  }
  for (const auto& [id, token] : listed_tokens)
    add_token(token, config.contains(kAddedTokensDecoderKey));
  // An unknown bos_token or eos_token would mark every document with a token that the model has
  // never seen. It is added only if the ID of a later token depends on it.
  std::vector<Json> deferred_tokens;
  for (const Json& token : named_tokens) {
    const std::string text = token["content"];
    const auto has_text = [&](const Json& other) { return other.at("content") == text; };
    if (!text.empty() && vocabulary.FindId(text) < 0 && std::ranges::none_of(tokens, has_text)) {
      if (text == ReadSpecialToken(config, "bos_token") ||
          text == ReadSpecialToken(config, "eos_token")) {
        deferred_tokens.push_back(token);
        continue;
      }
      for (const Json& deferred : deferred_tokens) add_token(deferred, /*replaces_flags=*/false);
    }
    add_token(token, /*replaces_flags=*/false);
  }
  Json& merged_tokens = rules["added_tokens"] = std::move(tokens);
  RenumberAddedTokens(rules);
  if (merged_tokens == original_tokens) return content;
  std::sort(merged_tokens.begin(), merged_tokens.end(),
            [](const Json& left, const Json& right) { return left.at("id") < right.at("id"); });
  return rules.dump() + "\n";
} catch (const Json::exception& error) {
  throw Error("the settings beside {} are malformed: {:.200}", file.name, error.what());
}

void RestorePreparedContent(std::optional<Digest> data_digest, TokenizerFile& file) {
  if (!data_digest || !file.IsJson() || file.ComputeContentDigest() == data_digest) return;
  std::string content = MergeAddedTokens(file.content, file);
  if (ComputeDigest(AsBytes(content)) == data_digest) file.content = std::move(content);
}

bool FitsWithoutAddedTokens(const TokenizerFile& file, int vocab_size) {
  if (!file.IsJson() || file.content.empty()) return false;
  const Vocabulary vocabulary(file);
  for (int32_t id = vocab_size; id < vocabulary.GetSize(); ++id) {
    if (!vocabulary.IsAdded(id)) return false;
  }
  if (!file.source_files.contains(kTokenizerJsonFileName)) return !file.config.empty();
  return Vocabulary({kTokenizerJsonFileName, SelectBaseRules(file)}).GetSize() <= vocab_size;
}

std::string TruncateAddedTokens(const std::string& content, int vocab_size) {
  if (Vocabulary({kTokenizerJsonFileName, content}).GetSize() <= vocab_size) return content;
  Json rules = Json::parse(content);
  if (!rules.contains("added_tokens")) return content;
  RenumberAddedTokens(rules);
  std::erase_if(rules["added_tokens"].get_ref<Json::array_t&>(),
                [&](const Json& token) { return token.at("id") >= vocab_size; });
  return rules.dump();
}

void CheckLibraryIds(const TokenizerFile& file) try {
  if (!file.IsJson()) return;
  const Vocabulary vocabulary(file);
  const Json rules = Json::parse(file.content);
  const Json& entries = rules.at("model").at("vocab");
  for (const auto& entry : entries.items()) {
    if (entries.is_array()) break;
    const int32_t id = entry.value();
    if (!vocabulary.IsAdded(id) || vocabulary.GetText(id) == entry.key()) continue;
    throw Error(
        "the IDs of {} have a gap, so the tokenizers library gives \"{}\" and \"{}\" the same ID "
        "{}; add the missing IDs to its model.vocab",
        file.name, entry.key(), vocabulary.GetText(id), id);
  }
  const DocumentTokens tokens = file.document_tokens.value_or(DocumentTokens());
  for (const Json& token : rules.value("added_tokens", Json())) {
    const int32_t id = token.at("id");
    const std::string text = token.at("content");
    if ((id != tokens.start_id && id != tokens.end_id) || vocabulary.FindId(text) == id) continue;
    throw Error(
        "the corpus of {} delimits documents with token {} for \"{}\", which the tokenizers "
        "library reads as token {}; prepare it again with the original tokenizer",
        file.name, id, text, vocabulary.FindId(text));
  }
} catch (const Json::exception& error) {
  throw Error("{} is not a tokenizer.json: {:.200}", file.name, error.what());
}

void CheckAddedTokensAreKnown(const TokenizerFile& data, const TokenizerFile& run) {
  CheckLibraryIds(data);
  const bool has_json_source = run.source_files.contains(kTokenizerJsonFileName);
  if (!has_json_source && (run.IsJson() || run.source_files.empty())) return;
  const std::string base_rules = SelectBaseRules(run);
  const std::string content = MergeAddedTokens(base_rules, run);
  if (content == base_rules && data.IsJson()) return;
  const Vocabulary vocabulary({kTokenizerJsonFileName, content});
  const Vocabulary data_vocabulary(data);
  // A SentencePiece model also lacks the added tokens of the tokenizer.json beside it.
  const Vocabulary base = data.IsJson() || !has_json_source
                              ? Vocabulary({kTokenizerJsonFileName, base_rules})
                              : data_vocabulary;
  for (const int32_t id : vocabulary.ListMissingIds(base)) {
    if (!vocabulary.IsAdded(id) || data_vocabulary.FindId(vocabulary.GetText(id)) == id ||
        (vocabulary.IsSpecial(id) && !data.ParsesSpecialTokens())) {
      continue;
    }
    throw Error(
        "the run's tokenizer settings add \"{}\" as token {}, which {} lacks; prepare the data "
        "again, with the tokenizer.json in the original directory of those settings{}",
        vocabulary.GetText(id), id, data.name,
        has_json_source ? "" : ", after transformers' save_pretrained has written one");
  }
}

void CheckRunKeepsAddedTokens(const TokenizerFile& data, TokenizerFile run) {
  if (data.content == run.content) return;
  MergeCorpusSettings(data, run);
  const Vocabulary vocabulary(data);
  const Vocabulary exported({kTokenizerJsonFileName, MergeAddedTokens(SelectBaseRules(run), run)});
  const DocumentTokens tokens = data.document_tokens.value_or(DocumentTokens());
  std::vector<int32_t> ids = vocabulary.ListMissingIds(exported);
  std::erase_if(ids, [&](int32_t id) {
    return vocabulary.IsSpecial(id) && !tokens.parses_special_tokens && id != tokens.start_id &&
           id != tokens.end_id;
  });
  // Unless the run parses special tokens, `generate` encodes plain text with run.content.
  if (!run.ParsesSpecialTokens()) {
    for (const int32_t id : vocabulary.ListMissingIds(Vocabulary(run))) {
      if (!vocabulary.IsSpecial(id)) ids.push_back(id);
    }
  }
  for (const int32_t id : ids) {
    if (!vocabulary.IsAdded(id)) continue;
    throw Error(
        "{} adds \"{}\" as token {}, which the run's tokenizer lacks; prepare the data with "
        "{}, or start a new run in another directory",
        data.name, vocabulary.GetText(id), id, FormatShellCommand({"--tokenizer", run.name}));
  }
}

}  // namespace farpipe
