#pragma once

// A row kernel that reads or writes a block in memory waits for it, while a matrix product leaves
// the memory idle. So a task names what it will touch next, and its thread's products load
// that into L2 meanwhile. This never changes a result.

#include <array>
#include <cstddef>
#include <cstdint>
#include <span>

#include "kernels/matrix.h"

namespace farpipe {

inline constexpr size_t kCacheLineBytes = 64;

// Starts to load `rows` into L2 at once. For a few rows that the hardware would not prefetch.
template <typename T>
[[gnu::always_inline]] inline void PrefetchRows(MatrixView<T> rows) {
  for (size_t row = 0; row < rows.row_count; ++row) {
    for (size_t i = 0; i < rows.column_count; i += kCacheLineBytes / sizeof(T)) {
      __builtin_prefetch(&rows(row, i), 0, 2);
    }
  }
}

// A product prefetches `address` and adds `stride_bytes`. It may pass `end` by a few lines.
struct PrefetchCursor {
  const char* address;
  size_t stride_bytes;
  const char* end;
};

// The ranges that one thread has yet to prefetch. They are never dereferenced, so they may dangle.
class PrefetchQueue {
 public:
  // Does nothing if the queue is full, or if `range` is too large to stay in L2 until its use.
  void Push(std::span<const std::byte> range);
  // `rows` is contiguous.
  template <typename T>
  void Push(MatrixView<T> rows) {
    Push(std::as_bytes(std::span(rows.data, rows.row_count * rows.stride)));
  }

  // The position in the current range.
  PrefetchCursor& cursor() { return cursor_; }
  // Starts the next range. Without one, returns a cursor that never advances or ends.
  PrefetchCursor PopRange();

 private:
  static constexpr size_t kCapacity = 64;
  static constexpr size_t kMaxRangeBytes = size_t{384} << 10;
  static constexpr std::array<char, 2> kIdleBytes{};
  static constexpr PrefetchCursor kIdleCursor{&kIdleBytes[0], 0, &kIdleBytes[1]};

  PrefetchCursor cursor_ = kIdleCursor;
  std::array<std::span<const std::byte>, kCapacity> ranges_;
  size_t pushed_count_ = 0;
  size_t popped_count_ = 0;
};

// Returns the calling thread's queue.
PrefetchQueue& GetPrefetchQueue();

}  // namespace farpipe
