#pragma once

#include <cstdint>
#include <map>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>
#include <vector>

#include "data/tokenizer_file.h"

namespace farpipe {

// The tokenizers library ignores the IDs in the added_tokens of `rules`, a tokenizer.json. It
// numbers those that the model lacks in the order of the list, from the model's token count. This
// stores those IDs. Throws nlohmann::json::exception if `rules` is malformed.
void RenumberAddedTokens(nlohmann::json& rules);

// The tokens of a tokenizer, read without its library.
class Vocabulary {
 public:
  // Throws Error if `file` is not a tokenizer.
  explicit Vocabulary(const TokenizerFile& file);

  int GetSize() const { return tokens_.empty() ? 0 : tokens_.rbegin()->first + 1; }
  // Returns -1 if there is no such token.
  int32_t FindId(std::string_view text) const;
  bool Contains(int32_t id) const { return tokens_.contains(id); }
  const std::string& GetText(int32_t id) const { return tokens_.at(id).text; }
  bool IsSpecial(int32_t id) const { return tokens_.contains(id) && tokens_.at(id).is_special; }

  // Whether the token is special, or is matched as a whole before the rest of a text.
  bool IsAdded(int32_t id) const { return tokens_.contains(id) && tokens_.at(id).is_added; }

  // Returns the IDs of the tokens that `other` lacks or spells differently.
  std::vector<int32_t> ListMissingIds(const Vocabulary& other) const;

 private:
  struct Token {
    std::string text;
    bool is_special = false;
    bool is_added = false;
  };

  void ReadJson(const std::string& content);

  std::map<int32_t, Token> tokens_;
};

}  // namespace farpipe
