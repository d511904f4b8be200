#pragma once

// What `prepare` can add to a tokenizer.json. The settings beside it change too, so that runs and
// their exports have the additions. Both functions throw Error.

#include <string>
#include <vector>

#include "data/tokenizer_file.h"

namespace farpipe {

// Gives each of `texts` that is not a token yet the next ID, and makes all of them special.
void AddSpecialTokens(const std::vector<std::string>& texts, TokenizerFile& file);

// Replaces all chat templates by the Jinja template `source`.
void SetChatTemplate(const std::string& source, TokenizerFile& file);

}  // namespace farpipe
