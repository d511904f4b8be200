#pragma once

#include <chrono>
#include <string>

namespace farpipe {

// Selects BBR for the TCP socket `descriptor`. Returns the kernel's reason if it refuses, and
// otherwise an empty string.
std::string SelectBbr(int descriptor);

// BBR's bandwidth estimate is the maximum over 10 round trips. After a period of sparse messages,
// one low sample replaces it, and it then grows by only 25% per 8 round trips. This returns BBR to
// its startup phase, which doubles it in each, when a burst begins (journal/link-scheduling.md).
class BbrRestarter {
 public:
  using Clock = std::chrono::steady_clock;

  // Call when the socket `descriptor` refuses bytes, and again when it takes more.
  void OnBlocked(int descriptor, Clock::time_point now) const;
  void OnUnblocked(Clock::time_point now) { unblock_time_ = now; }

 private:
  Clock::time_point unblock_time_;
};

}  // namespace farpipe
