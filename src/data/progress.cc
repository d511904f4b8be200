#include "data/progress.h"

#include <fmt/core.h>

#include "base/log_output.h"

namespace farpipe {

void ProgressPrinter::operator()(std::string_view phase, int64_t processed_bytes,
                                 int64_t total_bytes) {
  constexpr std::chrono::seconds kInterval{5};
  const Clock::time_point now = Clock::now();
  if (phase != phase_) {
    phase_ = phase;
    phase_start_ = last_line_time_ = now;
    if (prints_phase_changes_) LogToStderr("{}", phase);
  }
  if (now - last_line_time_ < kInterval || processed_bytes == 0) return;
  last_line_time_ = now;
  const double megabytes = static_cast<double>(processed_bytes) / 1e6;
  const double rate = megabytes / std::chrono::duration<double>(now - phase_start_).count();
  std::string line = fmt::format("{}: {:.0f} MB, {:.1f} MB/s", phase, megabytes, rate);
  if (total_bytes > 0) {
    line += fmt::format(", {}%, {:.0f} s left", 100 * processed_bytes / total_bytes,
                        static_cast<double>(total_bytes - processed_bytes) / 1e6 / rate);
  }
  LogToStderr("{}", line);
}

}  // namespace farpipe
