#pragma once

#include <chrono>
#include <cstddef>
#include <fstream>

namespace farpipe {

// Measures the memory that this process cannot give back, and keeps the block cache's released
// blocks within the rest of the limit. Not thread-safe.
class MemoryMeter {
 public:
  // This part of the limit and kMinMarginBytes count as used: the heap grows between two samples.
  static constexpr size_t kMarginDivisor = 24;
  static constexpr size_t kMinMarginBytes = size_t{16} << 20;

  explicit MemoryMeter(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  size_t MeasureUsedBytes();

 private:
  using Clock = std::chrono::steady_clock;

  void SampleHeap(Clock::time_point now);
  // All that counts as used outside the block cache.
  size_t GetOtherBytes() const {
    return static_cast<size_t>(heap_bytes_) + limit_bytes_ / kMarginDivisor + kMinMarginBytes;
  }

  const size_t limit_bytes_;
  std::ifstream statistics_file_{"/proc/self/statm"};
  Clock::time_point sample_time_;
  // A decaying maximum of the resident bytes outside the block cache. A sample is too low while a
  // new block has untouched pages, and the heap may soon grow to an earlier peak again.
  double heap_bytes_ = 0;
};

}  // namespace farpipe
