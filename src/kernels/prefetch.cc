#include "kernels/prefetch.h"

namespace farpipe {

void PrefetchQueue::Push(std::span<const std::byte> range) {
  if (range.empty() || range.size() > kMaxRangeBytes || pushed_count_ - popped_count_ == kCapacity)
    return;
  ranges_[pushed_count_++ % kCapacity] = range;
  if (cursor_.stride_bytes == 0) cursor_ = PopRange();
}

PrefetchCursor PrefetchQueue::PopRange() {
  if (popped_count_ == pushed_count_) return kIdleCursor;
  const std::span<const std::byte> range = ranges_[popped_count_++ % kCapacity];
  const auto* const begin = reinterpret_cast<const char*>(range.data());
  return {begin, kCacheLineBytes, begin + range.size()};
}

PrefetchQueue& GetPrefetchQueue() {
  static constinit thread_local PrefetchQueue queue;
  return queue;
}

}  // namespace farpipe
