#include "kernels/buffer.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <bit>
#include <cstdint>
#include <cstdlib>
#include <deque>
#include <mutex>
#include <new>
#include <thread>
#include <utility>

#include "kernels/matrix.h"

namespace farpipe {
namespace {

constexpr size_t kAlignmentBytes = 64;
constexpr size_t kHugePageBytes = size_t{2} << 20;
constexpr size_t kRegionBytes = 16 * kHugePageBytes;
// malloc serves smaller blocks from its own caches, without system calls.
constexpr size_t kMinCachedBytes = size_t{32} << 10;
// Used and cached bytes together may exceed the peak of used bytes by an eighth plus
// kMinCacheSlackBytes, up to kMaxCacheSlackBytes. A step's phases use different block sizes, so
// with less a worker maps memory again in every step (journal/scheduling.md).
constexpr size_t kMinCacheSlackBytes = size_t{32} << 20;
constexpr size_t kMaxCacheSlackBytes = size_t{256} << 20;

void* MapBlock(size_t size_bytes) {
  const size_t padding = size_bytes >= kHugePageBytes ? kHugePageBytes : 0;
  void* mapping = mmap(nullptr, size_bytes + padding, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  if (padding == 0) return mapping;
  const size_t offset = -reinterpret_cast<uintptr_t>(mapping) % kHugePageBytes;
  char* block = static_cast<char*>(mapping) + offset;
  if (offset != 0) munmap(mapping, offset);
  munmap(block + size_bytes, padding - offset);
  madvise(block, size_bytes, MADV_HUGEPAGE);
  return block;
}

// Released blocks, most recent first.
class BlockCache {
 public:
  void* Acquire(size_t size_bytes) {
    const std::lock_guard lock(mutex_);
    const auto match = FindBlock(size_bytes);
    void* address = nullptr;
    if (match != blocks_.end()) {
      address = match->address;
      blocks_.erase(match);
    } else {
      address = size_bytes < kHugePageBytes ? CarveBlock(size_bytes) : MapBlock(size_bytes);
      mapped_bytes_ += size_bytes;
    }
    used_bytes_ += size_bytes;
    peak_used_bytes_ = std::max(peak_used_bytes_, used_bytes_);
    const size_t slack_bytes =
        std::min(peak_used_bytes_ / 8 + kMinCacheSlackBytes, kMaxCacheSlackBytes);
    while (mapped_bytes_ > peak_used_bytes_ + slack_bytes) UnmapOldestBlock();
    return address;
  }

  void Release(void* address, size_t size_bytes) {
    const std::lock_guard lock(mutex_);
    blocks_.push_front({address, size_bytes, std::this_thread::get_id()});
    used_bytes_ -= size_bytes;
  }

 private:
  struct Block {
    void* address;
    size_t size_bytes;
    std::thread::id releasing_thread;
  };

  // Prefers a block that this thread released, which is probably in this core's cache.
  std::deque<Block>::iterator FindBlock(size_t size_bytes) {
    const auto has_size = [&](const Block& block) { return block.size_bytes == size_bytes; };
    const auto first = std::find_if(blocks_.begin(), blocks_.end(), has_size);
    const auto own = std::find_if(first, blocks_.end(),
                                  [&, thread = std::this_thread::get_id()](const Block& block) {
                                    return has_size(block) && block.releasing_thread == thread;
                                  });
    return own != blocks_.end() ? own : first;
  }

  // Small blocks share huge pages. Each can still be unmapped alone.
  void* CarveBlock(size_t size_bytes) {
    if (size_bytes > unused_.size()) {
      if (!unused_.empty()) munmap(unused_.data(), unused_.size());
      unused_ = {};
      unused_ = {static_cast<char*>(MapBlock(kRegionBytes)), kRegionBytes};
    }
    return std::exchange(unused_, unused_.subspan(size_bytes)).data();
  }

  void UnmapOldestBlock() {
    const Block& block = blocks_.back();
    ASAN_UNPOISON_MEMORY_REGION(block.address, block.size_bytes);
    munmap(block.address, block.size_bytes);
    mapped_bytes_ -= block.size_bytes;
    blocks_.pop_back();
  }

  std::mutex mutex_;
  std::deque<Block> blocks_;
  std::span<char> unused_;  // The rest of the region that CarveBlock takes from.
  size_t mapped_bytes_ = 0;
  size_t used_bytes_ = 0;
  size_t peak_used_bytes_ = 0;
};

BlockCache& GetBlockCache() {
  static auto* cache = new BlockCache;  // Never destroyed: static objects may own buffers.
  return *cache;
}

// Over-allocates from malloc, which is several times faster than aligned_alloc. The byte before the
// block holds its offset.
void* AllocateSmallBlock(size_t size_bytes) {
  // An empty block must still point into its allocation, or LeakSanitizer reports a leak.
  auto* allocation = new uint8_t[std::max<size_t>(size_bytes, 1) + kAlignmentBytes];
  const size_t offset = kAlignmentBytes - reinterpret_cast<uintptr_t>(allocation) % kAlignmentBytes;
  allocation[offset - 1] = static_cast<uint8_t>(offset);
  return allocation + offset;
}

}  // namespace

// Eight size classes per power of two.
size_t ComputeBlockSize(size_t size_bytes) {
  if (size_bytes < kMinCachedBytes) return size_bytes + kAlignmentBytes;
  return RoundUp(size_bytes, std::bit_floor(size_bytes) / 8);
}

void* AcquireBlock(size_t size_bytes) {
  if (size_bytes < kMinCachedBytes) return AllocateSmallBlock(size_bytes);
  void* block = GetBlockCache().Acquire(ComputeBlockSize(size_bytes));
  ASAN_UNPOISON_MEMORY_REGION(block, size_bytes);
  return block;
}

void ReleaseBlock(void* block, size_t size_bytes) {
  if (size_bytes < kMinCachedBytes) {
    auto* bytes = static_cast<uint8_t*>(block);
    delete[](bytes - bytes[-1]);
    return;
  }
  ASAN_POISON_MEMORY_REGION(block, ComputeBlockSize(size_bytes));
  GetBlockCache().Release(block, ComputeBlockSize(size_bytes));
}

}  // namespace farpipe
