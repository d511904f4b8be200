#include "data/passage_splitter.h"

#include <utf8.h>

#include "base/digest.h"

namespace farpipe {
namespace {

constexpr size_t kUsualPassageBytes = 32 << 10;
// Also the hashed prefix, by which a document of any size can be assigned before it ends.
constexpr size_t kMaxPassageBytes = 1 << 20;

// Returns whether a normalizing tokenizer may turn the character into a space, or remove it.
bool MayBeWhitespace(uint32_t code_point) {
  return code_point <= ' ' || (code_point >= 0x7f && code_point <= 0xa0) || code_point == 0x1680 ||
         (code_point >= 0x2000 && code_point <= 0x206f) || code_point == 0x2581 ||
         code_point == 0x3000 || code_point == 0xfeff || code_point == 0xfffd;
}

// Tokenizers may strip whitespace from the end of a text, which would join two words.
bool FollowsWord(std::string_view text, size_t position) {
  const char* end = text.data() + position;
  return !MayBeWhitespace(utf8::unchecked::prior(end));
}

// Returns the size of the first passage of `text`, which either is longer than kMaxPassageBytes or
// ends the document.
size_t FindCut(std::string_view text) {
  if (text.size() <= kUsualPassageBytes) return text.size();
  const auto starts_word = [&](size_t cut) { return text[cut] == ' ' && FollowsWord(text, cut); };
  for (size_t cut = kUsualPassageBytes; cut > kUsualPassageBytes / 2; --cut) {
    if (starts_word(cut)) return cut;
  }
  for (size_t cut = kUsualPassageBytes; cut < std::min(text.size(), kMaxPassageBytes); ++cut) {
    if (starts_word(cut)) return cut;
  }
  if (text.size() <= kMaxPassageBytes) return text.size();
  for (size_t cut = kMaxPassageBytes; cut > kMaxPassageBytes / 2; --cut) {
    if (text[cut] == '\n' && FollowsWord(text, cut)) return cut;
  }
  const char* cut = text.data() + kMaxPassageBytes + 1;
  do {
    utf8::unchecked::prior(cut);
  } while (!FollowsWord(text, cut - text.data()) && cut > text.data() + kMaxPassageBytes / 2);
  return cut - text.data();
}

}  // namespace

void PassageSplitter::AppendText(std::string_view text) {
  for (size_t end = text.find('\r'); end != std::string_view::npos; end = text.find('\r')) {
    pending_.append(text.substr(0, end));
    text.remove_prefix(end + 1);
    if (!text.starts_with('\n')) pending_ += '\n';
  }
  pending_.append(text);
  if (pending_.size() > 4 * kMaxPassageBytes) EmitPassages(kMaxPassageBytes);
}

void PassageSplitter::EndDocument() { EmitPassages(0); }

void PassageSplitter::EmitPassages(size_t kept_bytes) {
  std::string_view rest = pending_;
  if (starts_document_) {
    document_hash_ = ComputeDigest(AsBytes(rest.substr(0, kMaxPassageBytes))).low;
  }
  while (rest.size() > kept_bytes) {
    const std::string_view text = rest.substr(0, FindCut(rest));
    rest.remove_prefix(text.size());
    visit_({std::string(text), document_hash_, starts_document_, rest.empty()});
    starts_document_ = rest.empty();
  }
  pending_.erase(0, pending_.size() - rest.size());
}

}  // namespace farpipe
