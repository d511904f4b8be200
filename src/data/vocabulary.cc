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
    tokens_.emplace(GetSize(), Token{piece.text, piece.type == kControl || piece.type == kUnknown});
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
    tokens_[token.at("id")] = {token.at("content"), true};
  }
}

int32_t Vocabulary::FindId(std::string_view text) const {
  const auto found =
      std::ranges::find_if(tokens_, [&](const auto& entry) { return entry.second.text == text; });
  return found == tokens_.end() ? -1 : found->first;
}

bool Vocabulary::IsCompatibleWith(const Vocabulary& other) const {
  return IsSubsetOf(other) && other.IsSubsetOf(*this);
}

bool Vocabulary::IsSubsetOf(const Vocabulary& other) const {
  return std::ranges::all_of(tokens_, [&](const auto& entry) {
    const auto& [id, token] = entry;
    return token.is_special || other.IsSpecial(id) ||
           (other.tokens_.contains(id) &&
            RestoreSpaces(other.tokens_.at(id).text) == RestoreSpaces(token.text));
  });
}

}  // namespace farpipe
