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
void CheckDocumentDelimiters(const DocumentDelimiters& configured, const DataTokenizer& data);

}  // namespace farpipe
