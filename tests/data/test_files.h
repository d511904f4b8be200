#pragma once

#include <gmock/gmock.h>

#include <filesystem>
#include <string>
#include <string_view>
#include <vector>

#include "base/text_file.h"
#include "data/data_pattern.h"
#include "data/shard_sequence.h"
#include "support/temporary_directory.h"

namespace farpipe {

class FileTest : public testing::Test {
 protected:
  std::string GetPath(std::string_view name) const { return directory_.path() / name; }

  std::string WriteFile(std::string_view name, std::string_view content) const {
    WriteTextFile(GetPath(name), content);
    return GetPath(name);
  }

  std::vector<int32_t> ReadAllTokens(std::string_view pattern) const {
    const ShardSequence stream(ExpandPattern(GetPath(pattern)));
    std::vector<int32_t> tokens(stream.token_count());
    stream.ReadTokens(0, tokens);
    return tokens;
  }

 private:
  TemporaryDirectory directory_;
};

// Matches a function that throws an Error whose message contains a match of `regex`.
inline auto ThrowsError(const std::string& regex) {
  return testing::ThrowsMessage<Error>(testing::ContainsRegex(regex));
}

}  // namespace farpipe
