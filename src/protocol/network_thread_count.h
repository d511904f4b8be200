#pragma once

#include <algorithm>

namespace farpipe {

// The threads on which a worker serves its bulk connections. A small machine has none, because two
// further wake-ups per frame would cost more than they gain. See journal/network-threads.md.
constexpr int CountNetworkThreads(int compute_thread_count) {
  constexpr int kMinComputeThreadCount = 8;
  constexpr int kMaxThreadCount = 6;
  return compute_thread_count < kMinComputeThreadCount
             ? 0
             : std::min(compute_thread_count / 2, kMaxThreadCount);
}

}  // namespace farpipe
