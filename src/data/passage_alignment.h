#pragma once

#include "data/passage_splitter.h"
#include "data/tokenizer.h"

namespace farpipe {

// Moves the cut between two consecutive passages of a document forward to a boundary of two tokens,
// and sets next.context. A tokenizer that merges across spaces has none at the start of some words.
// All of next.text may move.
void AlignCutWithTokens(const Tokenizer& tokenizer, Passage& previous, Passage& next);

}  // namespace farpipe
