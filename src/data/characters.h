#pragma once

#include <cstddef>
#include <string_view>

namespace farpipe {

inline bool IsUtf8ContinuationByte(char byte) { return (byte & 0xc0) == 0x80; }

// Calls function(character) with the bytes of each character of the UTF-8 `text`.
template <typename Function>
void VisitCharacters(std::string_view text, const Function& function) {
  for (size_t start = 0, end = 0; start < text.size(); start = end) {
    for (++end; end < text.size() && IsUtf8ContinuationByte(text[end]);) ++end;
    function(text.substr(start, end - start));
  }
}

}  // namespace farpipe
