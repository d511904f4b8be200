#include "kernels/buffer.h"

#include <sanitizer/asan_interface.h>

#include <algorithm>
#include <bit>
#include <cstdint>

#include "kernels/block_cache.h"
#include "kernels/matrix.h"

namespace farpipe {
namespace {

constexpr size_t kAlignmentBytes = 64;
// malloc serves smaller blocks from its own caches, without system calls.
constexpr size_t kMinCachedBytes = size_t{32} << 10;
constexpr size_t kMaxSizeStepBytes = size_t{8} << 20;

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

// Eight size classes per power of two, but none wider than kMaxSizeStepBytes.
size_t ComputeBlockSize(size_t size_bytes) {
  if (size_bytes < kMinCachedBytes) return size_bytes + kAlignmentBytes;
  return RoundUp(size_bytes, std::min(std::bit_floor(size_bytes) / 8, kMaxSizeStepBytes));
}

void* AcquireBlock(size_t size_bytes) {
  if (size_bytes < kMinCachedBytes) return AllocateSmallBlock(size_bytes);
  void* block = GetBlockCache().AcquireBlock(ComputeBlockSize(size_bytes));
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
  GetBlockCache().ReleaseBlock(block, ComputeBlockSize(size_bytes));
}

}  // namespace farpipe
