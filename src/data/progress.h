#pragma once

#include <chrono>
#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

namespace farpipe {

// Receives the name of the current phase and the bytes that it has processed. `total_bytes` is 0
// while it is unknown.
using ProgressCallback =
    std::function<void(std::string_view phase, int64_t processed_bytes, int64_t total_bytes)>;

// A ProgressCallback that prints a line to stderr at intervals.
class ProgressPrinter {
 public:
  // With `prints_phase_changes`, it also prints the name of each phase at its start.
  explicit ProgressPrinter(bool prints_phase_changes)
      : prints_phase_changes_(prints_phase_changes) {}

  void operator()(std::string_view phase, int64_t processed_bytes, int64_t total_bytes);

 private:
  using Clock = std::chrono::steady_clock;

  bool prints_phase_changes_;
  std::string phase_;
  Clock::time_point phase_start_;
  Clock::time_point last_line_time_;
};

}  // namespace farpipe
