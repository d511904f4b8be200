#pragma once

#include <cstddef>
#include <cstdint>
#include <deque>
#include <map>
#include <mutex>
#include <thread>

namespace farpipe {

// Allocates blocks from huge pages, and keeps released ones mapped, because the operating system
// clears every page that it maps. A step's phases use different block sizes, so adjacent released
// blocks are merged and split again (journal/kernel-memory.md). Thread-safe.
class BlockCache {
 public:
  // The mapped bytes may exceed the peak of used bytes by an eighth plus kMinSlackBytes, up to
  // kMaxSlackBytes.
  static constexpr size_t kMinSlackBytes = size_t{32} << 20;
  static constexpr size_t kMaxSlackBytes = size_t{256} << 20;
  static constexpr size_t kPageBytes = 4096;

  BlockCache() = default;
  // Every block must have been released.
  ~BlockCache();

  // `size_bytes` is a positive multiple of kPageBytes. Throws std::bad_alloc.
  void* AcquireBlock(size_t size_bytes);
  void ReleaseBlock(void* address, size_t size_bytes);

  size_t GetMappedBytes() const;
  size_t GetUsedBytes() const;
  // From now on, released blocks stay mapped only while the mapped bytes are within `limit_bytes`.
  void SetMappedLimit(size_t limit_bytes);

 private:
  struct Block {
    char* address;
    size_t size_bytes;
    std::thread::id releasing_thread;
  };
  using Ranges = std::map<char*, size_t>;  // The size in bytes, by address.

  char* TakeReleasedBlock(size_t size_bytes);
  char* SplitFreeRange(size_t size_bytes, size_t max_mapped_bytes);
  // Both return the range after merging it with its neighbors.
  Ranges::iterator AddFreeRange(char* address, size_t size_bytes);
  Ranges::iterator FreeOldestBlock();
  void UnmapExcessPages(size_t max_mapped_bytes);
  void UnmapFreePages(size_t page_bytes, size_t max_mapped_bytes);

  mutable std::mutex mutex_;
  std::deque<Block> released_blocks_;  // Most recent first.
  Ranges free_ranges_;
  size_t mapped_bytes_ = 0;
  size_t used_bytes_ = 0;
  size_t peak_used_bytes_ = 0;
  size_t mapped_limit_bytes_ = SIZE_MAX;
};

// The cache of this process's Buffers.
BlockCache& GetBlockCache();

}  // namespace farpipe
