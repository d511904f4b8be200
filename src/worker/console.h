#pragma once

#include <chrono>
#include <map>
#include <string>

#include "base/job_thread.h"

namespace farpipe {

// A worker's messages on standard error. Never blocks, and belongs to the event loop's thread.
class Console {
 public:
  // Each has its own limit of warnings per minute, so that none hides those of another.
  enum class WarningKind : uint8_t { kGeneral, kFailedDial, kAnonymousClient };

  void PrintLine(const std::string& text);
  // Prints nothing if the same text was printed in the last minute.
  void PrintWarning(const std::string& text, WarningKind kind = WarningKind::kGeneral);
  void Flush(std::chrono::steady_clock::time_point deadline) { thread_.WaitUntilIdle(deadline); }

 private:
  std::map<WarningKind, std::map<std::string, std::chrono::steady_clock::time_point>>
      warning_expiry_times_;
  JobThread thread_{"console"};
};

}  // namespace farpipe
