#include "data/delimiter_scanner.h"

#include "data/vocabulary.h"

namespace farpipe {

DelimiterScanner::DelimiterScanner(const Tokenizer& tokenizer, const DocumentTokens& tokens) {
  const Vocabulary vocabulary(tokenizer.GetFile());
  const auto create_candidate = [&](int32_t id) -> Candidate {
    if (id < 0) return {};
    if (!vocabulary.IsSpecial(id)) return {id, tokenizer.Decode({&id, 1})};
    return {id, tokens.parses_special_tokens ? vocabulary.GetText(id) : ""};
  };
  start_ = create_candidate(tokens.start_id);
  end_ = create_candidate(tokens.end_id);
  if (!tokens.parses_special_tokens) return;
  for (const char* text : {"<|endoftext|>", "<|end_of_text|>", "</s>", "<eos>"}) {
    const int32_t id = vocabulary.FindId(text);
    if (vocabulary.IsSpecial(id) && id != tokens.start_id && id != tokens.end_id) {
      separators_.push_back(create_candidate(id));
    }
  }
  // It remains a candidate only for chats whose template never renders it.
  if (vocabulary.IsSpecial(tokens.start_id) && tokens.start_id != tokens.end_id)
    separators_.push_back(start_);
}

void DelimiterScanner::AddPassage(const Passage& passage) {
  const std::string_view text = passage.text;
  if (text.empty()) return;
  const auto occurs_in = [](const Candidate& candidate, std::string_view part) {
    return !candidate.text.empty() && part.find(candidate.text) != std::string_view::npos;
  };
  // A chat has only the start token that its template renders.
  if (!passage.answer_ranges.empty() && !text.starts_with(start_.text)) start_ = {};
  if (occurs_in(start_, text.substr(passage.starts_document ? 1 : 0))) start_ = {};
  if (occurs_in(end_, text.substr(0, text.size() - (passage.ends_document ? 1 : 0)))) end_ = {};
  std::erase_if(separators_,
                [&](const Candidate& separator) { return occurs_in(separator, text); });
}

DocumentDelimiters DelimiterScanner::SelectDelimiters() const {
  if (start_.id >= 0 || end_.id >= 0 || separators_.empty()) return {start_.id, end_.id};
  return {.end_id = separators_.front().id};
}

}  // namespace farpipe
