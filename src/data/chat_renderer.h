#pragma once

#include <string>
#include <string_view>

#include "base/error.h"
#include "data/passage_splitter.h"
#include "data/python_client.h"
#include "data/tokenizer_file.h"

namespace farpipe {

// A record is no chat that the template can render.
class BadChatError : public Error {
 public:
  using Error::Error;
};

// Applies a tokenizer's chat template with Jinja, in a child process. One thread may use it at a
// time.
class ChatRenderer {
 public:
  // Throws Error if `tokenizer` has no valid template.
  explicit ChatRenderer(const TokenizerFile& tokenizer);

  // `record` is a JSON object with a list of messages in `field`. Returns the whole document.
  // Throws BadChatError, or Error if the child process fails.
  Passage RenderChat(std::string_view record, std::string_view field);

 private:
  PythonClient client_;
};

}  // namespace farpipe
