#include "worker/console.h"

#include <cstdio>

#include "base/terminal_text.h"

namespace farpipe {

void Console::PrintLine(const std::string& text) {
  thread_.SubmitUnlessBacklogged(
      [line = EscapeControlCharacters(text) + "\n"] { std::fputs(line.c_str(), stderr); });
}

void Console::PrintWarning(const std::string& text) {
  constexpr size_t kMaxWarningsPerMinute = 200;
  const auto now = std::chrono::steady_clock::now();
  std::erase_if(warning_expiry_times_, [now](const auto& entry) { return entry.second <= now; });
  if (warning_expiry_times_.size() < kMaxWarningsPerMinute &&
      warning_expiry_times_.emplace(text, now + std::chrono::minutes(1)).second) {
    PrintLine("farpipe: warning: " + text);
  }
}

}  // namespace farpipe
