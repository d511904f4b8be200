#include "data/added_tokens.h"

#include <algorithm>
#include <map>
#include <nlohmann/json.hpp>
#include <vector>

#include "base/error.h"
#include "data/document_tokens.h"
#include "data/vocabulary.h"

namespace farpipe {
namespace {

using Json = nlohmann::json;

constexpr const char* kDecoderKey = "added_tokens_decoder";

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

// Returns the special tokens that `config` names, in the order in which transformers adds them.
std::vector<Json> ListNamedTokens(const Json& config, const Vocabulary& vocabulary) {
  std::vector<Json> tokens;
  for (const std::string key : {"bos_token", "eos_token", "unk_token", "sep_token", "pad_token",
                                "cls_token", "mask_token"}) {
    // The model has no embedding for one that the vocabulary lacks, such as a class's default.
    if (vocabulary.FindId(ReadSpecialToken(config, key.c_str())) < 0) continue;
    tokens.push_back(CreateAddedToken(config[key], /*is_special=*/true));
  }
  for (const Json& token :
       config.value("extra_special_tokens", config.value("additional_special_tokens", Json()))) {
    tokens.push_back(CreateAddedToken(token, /*is_special=*/true));
  }
  return tokens;
}

}  // namespace

std::string MergeAddedTokens(const std::string& content, const TokenizerFile& file) try {
  const Vocabulary vocabulary({kTokenizerJsonFileName, content});
  const Json config = ParseEffectiveConfig(file);
  const std::vector<Json> named_tokens = ListNamedTokens(config, vocabulary);
  Json rules = Json::parse(content);
  const Json original_tokens = rules.value("added_tokens", Json::array());
  Json tokens = original_tokens;
  int32_t next_id = vocabulary.GetSize();
  const auto add_token = [&](Json token, bool replaces_flags) {
    const std::string text = token["content"];
    if (text.empty()) return;
    const auto known = std::ranges::find_if(
        tokens, [&](const Json& other) { return other.at("content") == text; });
    if (known == tokens.end()) {
      const int32_t id = vocabulary.FindId(text);
      token["id"] = id >= 0 ? id : next_id++;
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
  if (config.contains(kDecoderKey)) {
    for (const auto& entry : config[kDecoderKey].items()) {
      listed_tokens.emplace(Json::parse(entry.key()).get<int64_t>(),
                            CreateAddedToken(entry.value(), /*is_special=*/false));
    }
  } else {
    const Json ids = ParseSourceFile(file, "added_tokens.json");
    for (const auto& entry : ids.items()) {
      listed_tokens.emplace(entry.value().get<int64_t>(),
                            CreateAddedToken(entry.key(), is_named(entry.key())));
    }
  }
  for (const auto& [id, token] : listed_tokens) add_token(token, config.contains(kDecoderKey));
  for (const Json& token : named_tokens) add_token(token, /*replaces_flags=*/false);
  if (tokens == original_tokens) return content;
  std::sort(tokens.begin(), tokens.end(),
            [](const Json& left, const Json& right) { return left.at("id") < right.at("id"); });
  rules["added_tokens"] = std::move(tokens);
  return rules.dump() + "\n";
} catch (const Json::exception& error) {
  throw Error("the settings beside {} are malformed: {:.200}", file.name, error.what());
}

void RestorePreparedContent(std::optional<Digest> data_digest, TokenizerFile& file) {
  if (!data_digest || !file.IsJson() || file.ComputeContentDigest() == data_digest) return;
  std::string content = MergeAddedTokens(file.content, file);
  if (ComputeDigest(AsBytes(content)) == data_digest) file.content = std::move(content);
}

void CheckAddedTokensAreKnown(const TokenizerFile& data, const TokenizerFile& run) {
  const auto source = run.source_files.find(kTokenizerJsonFileName);
  if (source == run.source_files.end()) return;
  const std::string content = MergeAddedTokens(source->second, run);
  if (content == source->second && data.IsJson()) return;
  const Vocabulary vocabulary({source->first, content});
  const Vocabulary data_vocabulary(data);
  // A SentencePiece model also lacks the added tokens of the tokenizer.json beside it.
  const Vocabulary base =
      data.IsJson() ? Vocabulary({source->first, source->second}) : data_vocabulary;
  for (const int32_t id : vocabulary.ListMissingIds(base)) {
    if (!vocabulary.IsAdded(id) || data_vocabulary.FindId(vocabulary.GetText(id)) == id ||
        (vocabulary.IsSpecial(id) && !data.ParsesSpecialTokens())) {
      continue;
    }
    throw Error(
        "the run's tokenizer settings add \"{}\" as token {}, which {} lacks; prepare the data "
        "again, with the tokenizer.json in the original directory of those settings",
        vocabulary.GetText(id), id, data.name);
  }
}

}  // namespace farpipe
