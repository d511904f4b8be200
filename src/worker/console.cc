#include "worker/console.h"

#include <cstdio>

#include "base/terminal_text.h"

namespace farpipe {

void Console::PrintLine(const std::string& text) {
  thread_.SubmitUnlessBacklogged(
      [line = EscapeControlCharacters(text) + "\n"] { std::fputs(line.c_str(), stderr); });
}

void Console::PrintWarning(const std::string& text, WarningKind kind) {
  constexpr size_t kMaxWarningsPerMinute = 200;
  const auto now = std::chrono::steady_clock::now();
  auto& expiry_times = warning_expiry_times_[kind];
  std::erase_if(expiry_times, [now](const auto& entry) { return entry.second <= now; });
  if (expiry_times.size() < kMaxWarningsPerMinute &&
      expiry_times.emplace(text, now + std::chrono::minutes(1)).second) {
    PrintLine("farpipe: warning: " + text);
  }
}

}  // namespace farpipe
