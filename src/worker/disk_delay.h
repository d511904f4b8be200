#pragma once

#include <unistd.h>

#include <chrono>
#include <thread>

namespace farpipe {

// Emulates a slow or hung disk for `launch --faults`. `descriptor` is -1, or a file that starts
// with the delay in seconds as a double. The launcher may change the delay during the wait.
inline void WaitForDiskDelay(int descriptor) {
  if (descriptor < 0) return;
  const auto start_time = std::chrono::steady_clock::now();
  for (double delay_seconds = 0; pread(descriptor, &delay_seconds, sizeof(delay_seconds), 0) > 0 &&
                                 std::chrono::steady_clock::now() - start_time <
                                     std::chrono::duration<double>(delay_seconds);) {
    std::this_thread::sleep_for(std::chrono::milliseconds(1));
  }
}

}  // namespace farpipe
