#pragma once

#include <fmt/core.h>

#include <string>
#include <vector>

namespace farpipe {

// Counts all messages and keeps the first few.
struct MessageList {
  static constexpr size_t kMaxKeptCount = 50;

  template <typename... Args>
  void Add(fmt::format_string<Args...> format, Args&&... args) {
    if (count++ < kMaxKeptCount)
      messages.push_back(fmt::format(format, std::forward<Args>(args)...));
  }

  std::vector<std::string> messages;
  size_t count = 0;
};

struct VerificationFindings {
  MessageList violations;  // Evidence that a promise was broken or that a file was altered.
  MessageList notes;       // Evidence that is missing, and faults that the run has dealt with.
};

}  // namespace farpipe
