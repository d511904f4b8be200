#pragma once

#include <fmt/format.h>

#include <string>
#include <string_view>

namespace farpipe {

// Returns the number of bytes of the control character that `text` starts with, or 0. These are the
// characters that a terminal interprets: C0 except newline and tab, DEL, and C1 in UTF-8.
size_t GetControlCharacterSize(std::string_view text);

// Replaces each byte of a control character by \xNN.
std::string EscapeControlCharacters(std::string_view text);

// fmt::print for a result that may contain paths, or text from files or peers.
template <typename... Args>
void PrintEscaped(fmt::format_string<Args...> format, Args&&... args) {
  fmt::print("{}", EscapeControlCharacters(fmt::format(format, std::forward<Args>(args)...)));
}

}  // namespace farpipe
