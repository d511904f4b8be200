#include "data/vocabulary.h"

#include <algorithm>
#include <nlohmann/json.hpp>

#include "base/error.h"
#include "data/sentencepiece_model.h"

namespace farpipe {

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
  const auto rules = nlohmann::json::parse(content);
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
