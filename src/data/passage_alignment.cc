#include "data/passage_alignment.h"

#include <algorithm>

#include "data/characters.h"

namespace farpipe {
namespace {

constexpr size_t kContextBytes = 256;  // On each side of the cut.

size_t RoundUpToCharacter(std::string_view text, size_t position) {
  while (position < text.size() && IsUtf8ContinuationByte(text[position])) ++position;
  return std::min(position, text.size());
}

}  // namespace

void AlignCutWithTokens(const Tokenizer& tokenizer, Passage& previous, Passage& next) {
  const size_t start = previous.text.size() - std::min(previous.text.size(), kContextBytes);
  next.context = previous.text.substr(RoundUpToCharacter(previous.text, start));
  const std::vector<int32_t> uncut_tokens = tokenizer.Encode(
      next.context + next.text.substr(0, RoundUpToCharacter(next.text, kContextBytes)));
  for (size_t size = 0; size <= std::min(next.text.size(), kContextBytes / 2); ++size) {
    if (RoundUpToCharacter(next.text, size) != size) continue;
    const std::string moved_text = next.text.substr(0, size);
    const std::vector<int32_t> tokens = tokenizer.Encode(next.context + moved_text);
    if (std::ranges::mismatch(tokens, uncut_tokens).in1 != tokens.end()) continue;
    previous.text += moved_text;
    next.context += moved_text;
    next.text.erase(0, size);
    return;
  }
}

}  // namespace farpipe
