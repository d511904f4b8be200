#pragma once

#include <ctime>

namespace farpipe {

inline double ReadClockSeconds(clockid_t clock) {
  timespec time{};
  clock_gettime(clock, &time);
  return static_cast<double>(time.tv_sec) + static_cast<double>(time.tv_nsec) * 1e-9;
}

inline double GetThreadCpuSeconds() { return ReadClockSeconds(CLOCK_THREAD_CPUTIME_ID); }

}  // namespace farpipe
