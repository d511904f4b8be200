#pragma once

#include <bitset>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "data/characters.h"
#include "data/sentencepiece_model.h"

namespace farpipe {

// Finds the positions that no token of a byte-pair model spans: those between two bytes that are
// adjacent in no piece. Encoding the words between them one by one gives the tokens of the text.
class WordSplitter {
 public:
  // Normalization and the scores of a unigram model reach across words.
  static bool SupportsModel(const SentencePieceModel& model) {
    return model.algorithm == SentencePieceModel::Algorithm::kBytePair && model.IsLossless() &&
           !model.treats_space_as_suffix;
  }

  explicit WordSplitter(const SentencePieceModel& model) {
    for (const SentencePieceModel::Piece& piece : model.pieces) {
      if (piece.type == SentencePieceModel::PieceType::kByte) continue;
      const std::string text = RestoreSpaces(piece.text);
      for (size_t i = 1; i < text.size(); ++i) is_joined_[GetPairIndex(text, i)] = true;
    }
  }

  size_t FindWordEnd(std::string_view text) const {
    size_t end = 1;
    while (end < text.size() &&
           (is_joined_[GetPairIndex(text, end)] || IsUtf8ContinuationByte(text[end]))) {
      ++end;
    }
    return end;
  }

 private:
  static size_t GetPairIndex(std::string_view text, size_t position) {
    return static_cast<uint8_t>(text[position - 1]) << 8 | static_cast<uint8_t>(text[position]);
  }

  std::bitset<1 << 16> is_joined_;
};

// The tokens of recently encoded words. One thread may use it at a time.
class WordCache {
 public:
  // On a miss, calls append_tokens(word, tokens).
  template <typename Function>
  void AppendWord(std::string_view word, std::vector<int32_t>& tokens,
                  const Function& append_tokens) {
    if (const auto entry = entries_.find(word); entry != entries_.end()) {
      tokens.insert(tokens.end(), entry->second.begin(), entry->second.end());
      return;
    }
    const ptrdiff_t start = std::ssize(tokens);
    append_tokens(word, tokens);
    if (word.size() > kMaxWordBytes) return;
    if (entries_.size() == kMaxEntries) entries_.clear();
    entries_.try_emplace(std::string(word), tokens.begin() + start, tokens.end());
  }

 private:
  static constexpr size_t kMaxWordBytes = 128;
  static constexpr size_t kMaxEntries = 1 << 17;

  struct Hash : std::hash<std::string_view> {
    using is_transparent = void;  // NOLINT(readability-identifier-naming)
  };

  std::unordered_map<std::string, std::vector<int32_t>, Hash, std::equal_to<>> entries_;
};

}  // namespace farpipe
