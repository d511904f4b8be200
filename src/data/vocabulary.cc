#include "data/vocabulary.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "data/sentencepiece_model.h"

namespace farpipe {

void RenumberAddedTokens(nlohmann::json& rules) {
  if (rules.value("added_tokens", nlohmann::json()).empty()) return;
  const nlohmann::json& entries = rules.at("model").at("vocab");
  std::map<std::string, size_t> ids;  // of a unigram model's pieces, and of the new tokens
  for (size_t id = 0; entries.is_array() && id < entries.size(); ++id) ids[entries[id].at(0)] = id;
  size_t next_id = entries.size();
  auto& tokens = rules["added_tokens"].get_ref<nlohmann::json::array_t&>();
  std::erase_if(tokens, [](const nlohmann::json& token) {
    return token.at("content").get<std::string>().empty();
  });
  for (nlohmann::json& token : tokens) {
    const std::string text = token.at("content");
    if (entries.contains(text)) {
      token["id"] = entries[text];
      continue;
    }
    if (ids.emplace(text, next_id).second) ++next_id;
    token["id"] = ids.at(text);
  }
}

Vocabulary::Vocabulary(const TokenizerFile& file) try {
  if (file.IsJson()) {
    ReadJson(file.content);
    return;
  }
  using enum SentencePieceModel::PieceType;
  for (const SentencePieceModel::Piece& piece : SentencePieceModel(file.content).pieces) {
    const bool is_special = piece.type == kControl || piece.type == kUnknown;
    tokens_.emplace(GetSize(),
                    Token{piece.text, is_special, is_special || piece.type == kUserDefined});
  }
} catch (const nlohmann::json::exception& error) {
  throw Error("{} is not a tokenizer.json: {:.200}", file.name, error.what());
} catch (const protozero::exception&) {
  throw Error("{} is not a SentencePiece model or a tokenizer.json", file.name);
}

void Vocabulary::ReadJson(const std::string& content) {
  auto rules = nlohmann::json::parse(content);
  RenumberAddedTokens(rules);
  const nlohmann::json& entries = rules.at("model").at("vocab");
  for (const auto& entry : entries.items()) {
    if (entries.is_array()) {  // A unigram model lists [text, score] in the order of the IDs.
      tokens_.emplace(GetSize(), Token{entry.value().at(0)});
    } else {
      tokens_[entry.value()] = {entry.key()};
    }
  }
  for (const nlohmann::json& token : rules.value("added_tokens", nlohmann::json::array())) {
    tokens_[token.at("id")] = {token.at("content"), token.value("special", true), true};
  }
}

int32_t Vocabulary::FindId(std::string_view text) const {
  const auto found =
      std::ranges::find_if(tokens_, [&](const auto& entry) { return entry.second.text == text; });
  return found == tokens_.end() ? -1 : found->first;
}

std::vector<int32_t> Vocabulary::ListMissingIds(const Vocabulary& other) const {
  std::vector<int32_t> ids;
  for (const auto& [id, token] : tokens_) {
    if (!other.tokens_.contains(id) ||
        RestoreSpaces(other.GetText(id)) != RestoreSpaces(token.text)) {
      ids.push_back(id);
    }
  }
  return ids;
}

}  // namespace farpipe
