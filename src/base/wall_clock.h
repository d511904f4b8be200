#pragma once

#include <chrono>

namespace farpipe {

// For the `time` field of reports. No decision depends on the wall clock.
inline double GetUnixSeconds() {
  return std::chrono::duration<double>(std::chrono::system_clock::now().time_since_epoch()).count();
}

}  // namespace farpipe
