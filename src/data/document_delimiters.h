#pragma once

// The tokens at which training.mask_documents may stop attention.

#include <string>
#include <vector>

#include "data/data_tokenizer.h"

namespace farpipe {

// Returns the delimiters that all the matching files share, or none unless `prepare` wrote them.
// Throws Error if the files cannot be opened, or if no token is known to delimit their documents.
DocumentDelimiters FindDocumentDelimiters(const std::vector<std::string>& train_patterns,
                                          const std::vector<std::string>& validation_patterns);

// Throws Error if a token of `configured` is known not to delimit the documents of `data`.
// `is_end_confirmed`: the user chose the end token, and a fork did not merely inherit it.
void CheckDocumentDelimiters(const DocumentDelimiters& configured, const DataTokenizer& data,
                             bool is_end_confirmed);

}  // namespace farpipe
