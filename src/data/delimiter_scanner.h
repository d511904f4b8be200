#pragma once

#include <string>
#include <vector>

#include "data/passage_splitter.h"
#include "data/tokenizer.h"

namespace farpipe {

// Finds the tokens that occur only at the boundaries of the documents of `prepare`.
class DelimiterScanner {
 public:
  DelimiterScanner(const Tokenizer& tokenizer, const DocumentTokens& tokens);

  // Whether a text can contain the start or end token. AddPassage must then see all passages.
  bool NeedsText() const { return !start_.text.empty() || !end_.text.empty(); }
  void AddPassage(const Passage& passage);

  // If neither the start nor the end token delimits the documents, the result's end_id is an unused
  // end-of-text token, which the caller appends to each document, or -1 if there is none.
  DocumentDelimiters SelectDelimiters() const;

 private:
  struct Candidate {
    int32_t id = -1;
    std::string text;  // empty if no text is encoded as this token
  };

  Candidate start_;
  Candidate end_;
  std::vector<Candidate> separators_;
};

}  // namespace farpipe
