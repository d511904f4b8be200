#pragma once

#include <chrono>
#include <cstdint>
#include <string>

namespace farpipe {

// Selects BBR for the TCP socket `descriptor`. Returns the kernel's reason if it refuses, and
// otherwise an empty string.
std::string SelectBbr(int descriptor);

// What the kernel reports of a connection's BBR.
struct BbrState {
  uint64_t bytes_per_second = 0;
  std::chrono::microseconds min_round_trip_time{};
  bool is_in_startup = false;
};

// What the kernel reports of a connection before a burst. The counts are those of its lifetime.
struct SenderState {
  std::chrono::microseconds min_round_trip_time{};
  bool is_idle = false;  // Nothing is unacknowledged, and no loss is being repaired.
  uint32_t window_segment_count = 0;
  uint32_t sent_segment_count = 0;
  uint32_t retransmitted_segment_count = 0;
};

// BBR's bandwidth estimate is the maximum over 10 round trips. After a period of sparse messages,
// or a long repair of losses, one low sample replaces it, and it then grows by only 25% per 8 round
// trips. This returns BBR to its startup phase, which doubles it in each, when a burst begins or
// the estimate has collapsed (journal/link-scheduling.md).
class BbrRestarter {
 public:
  using Clock = std::chrono::steady_clock;

  // Call when the socket `descriptor` refuses bytes, and again when it takes more.
  void OnBlocked(int descriptor, Clock::time_point now);
  void OnUnblocked(Clock::time_point now) { unblock_time_ = now; }
  // The decision of OnBlocked, which does no I/O.
  bool DecideRestart(const BbrState& state, Clock::time_point now);

  // Call before writing a chunk. Sparse messages never show BBR a rate above one message per round
  // trip, so it spreads each over a round trip. A restart takes the rate from the window instead.
  void OnBurst(int descriptor, Clock::time_point now);
  // The decision of OnBurst, which does no I/O.
  bool DecideBurstRestart(const SenderState& state, Clock::time_point now);

 private:
  Clock::time_point unblock_time_;
  Clock::time_point next_check_time_;
  uint64_t peak_bytes_per_second_ = 0;  // Since the last restart.
  Clock::time_point next_burst_check_time_;
  SenderState last_idle_state_;
  Clock::time_point hold_end_time_;  // Of the bursts' restarts, after one has overflowed a queue.
};

}  // namespace farpipe
