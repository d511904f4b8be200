#include "base/terminal_text.h"

namespace farpipe {

size_t GetControlCharacterSize(std::string_view text) {
  if (text.empty()) return 0;
  const auto first = static_cast<unsigned char>(text[0]);
  if ((first < 0x20 && first != '\n' && first != '\t') || first == 0x7f) return 1;
  const bool is_c1 =
      first == 0xc2 && text.size() > 1 && (static_cast<unsigned char>(text[1]) & 0xe0) == 0x80;
  return is_c1 ? 2 : 0;
}

std::string EscapeControlCharacters(std::string_view text) {
  std::string escaped;
  while (!text.empty()) {
    const size_t size = GetControlCharacterSize(text);
    for (const char byte : text.substr(0, size)) {
      escaped += fmt::format("\\x{:02x}", static_cast<unsigned char>(byte));
    }
    if (size == 0) escaped += text.front();
    text.remove_prefix(size == 0 ? 1 : size);
  }
  return escaped;
}

}  // namespace farpipe
