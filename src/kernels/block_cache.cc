#include "kernels/block_cache.h"

#include <sanitizer/asan_interface.h>
#include <sys/mman.h>

#include <algorithm>
#include <cstdint>
#include <new>

#include "kernels/matrix.h"

namespace farpipe {
namespace {

constexpr size_t kHugePageBytes = size_t{2} << 20;

size_t GetPageOffset(const char* address, size_t page_bytes) {
  return reinterpret_cast<uintptr_t>(address) % page_bytes;
}

// Linux places a mapping below the previous one, so keeping the highest pages makes them adjacent.
char* MapHugePages(size_t size_bytes) {
  const size_t padding_bytes = kHugePageBytes - BlockCache::kPageBytes;
  void* mapping = mmap(nullptr, size_bytes + padding_bytes, PROT_READ | PROT_WRITE,
                       MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (mapping == MAP_FAILED) throw std::bad_alloc();
  char* const begin = static_cast<char*>(mapping);
  const size_t tail_bytes = GetPageOffset(begin + padding_bytes, kHugePageBytes);
  char* const pages = begin + padding_bytes - tail_bytes;
  if (pages != begin) munmap(begin, pages - begin);
  if (tail_bytes != 0) munmap(pages + size_bytes, tail_bytes);
  madvise(pages, size_bytes, MADV_HUGEPAGE);
  return pages;
}

}  // namespace

BlockCache& GetBlockCache() {
  static auto* cache = new BlockCache;  // Never destroyed: static objects may own buffers.
  return *cache;
}

BlockCache::~BlockCache() {
  while (!released_blocks_.empty()) FreeOldestBlock();
  UnmapFreePages(kPageBytes, 0);
}

void* BlockCache::AcquireBlock(size_t size_bytes) {
  const std::lock_guard lock(mutex_);
  const size_t peak_bytes = std::max(peak_used_bytes_, used_bytes_ + size_bytes);
  const size_t max_mapped_bytes = std::min(
      peak_bytes + std::min(peak_bytes / 8 + kMinSlackBytes, kMaxSlackBytes), mapped_limit_bytes_);
  char* address = TakeReleasedBlock(size_bytes);
  if (address == nullptr) address = SplitFreeRange(size_bytes, max_mapped_bytes);
  used_bytes_ += size_bytes;
  peak_used_bytes_ = peak_bytes;
  UnmapExcessPages(max_mapped_bytes);
  return address;
}

void BlockCache::ReleaseBlock(void* address, size_t size_bytes) {
  const std::lock_guard lock(mutex_);
  released_blocks_.push_front(
      {static_cast<char*>(address), size_bytes, std::this_thread::get_id()});
  used_bytes_ -= size_bytes;
}

size_t BlockCache::GetMappedBytes() const {
  const std::lock_guard lock(mutex_);
  return mapped_bytes_;
}

size_t BlockCache::GetUsedBytes() const {
  const std::lock_guard lock(mutex_);
  return used_bytes_;
}

void BlockCache::SetMappedLimit(size_t limit_bytes) {
  const std::lock_guard lock(mutex_);
  mapped_limit_bytes_ = limit_bytes;
  UnmapFreePages(kHugePageBytes, limit_bytes);
  while (mapped_bytes_ > limit_bytes && !released_blocks_.empty()) {
    FreeOldestBlock();
    UnmapFreePages(kHugePageBytes, limit_bytes);
  }
  UnmapExcessPages(limit_bytes);
}

// Prefers a block that this thread released, which is probably in this core's cache. Returns null
// if no released block has `size_bytes`.
char* BlockCache::TakeReleasedBlock(size_t size_bytes) {
  const auto has_size = [&](const Block& block) { return block.size_bytes == size_bytes; };
  const auto first = std::ranges::find_if(released_blocks_, has_size);
  if (first == released_blocks_.end()) return nullptr;
  const auto own = std::find_if(first, released_blocks_.end(),
                                [&, thread = std::this_thread::get_id()](const Block& block) {
                                  return has_size(block) && block.releasing_thread == thread;
                                });
  const auto match = own != released_blocks_.end() ? own : first;
  char* const address = match->address;
  released_blocks_.erase(match);
  return address;
}

// Returns the end of the smallest free range that is large enough. Maps more than
// `max_mapped_bytes` only if merging all released blocks leaves no such range.
char* BlockCache::SplitFreeRange(size_t size_bytes, size_t max_mapped_bytes) {
  auto best = free_ranges_.end();
  const auto consider_range = [&](Ranges::iterator range) {
    if (range->second < size_bytes) return;
    if (best == free_ranges_.end() || range->second < best->second) best = range;
  };
  for (auto range = free_ranges_.begin(); range != free_ranges_.end(); ++range) {
    consider_range(range);
  }
  const size_t mapping_bytes = RoundUp(size_bytes, kHugePageBytes);
  while (best == free_ranges_.end() && !released_blocks_.empty() &&
         mapped_bytes_ + mapping_bytes > max_mapped_bytes) {
    consider_range(FreeOldestBlock());
  }
  if (best == free_ranges_.end()) {
    best = AddFreeRange(MapHugePages(mapping_bytes), mapping_bytes);
    mapped_bytes_ += mapping_bytes;
  }
  best->second -= size_bytes;
  char* const address = best->first + best->second;
  if (best->second == 0) free_ranges_.erase(best);
  return address;
}

BlockCache::Ranges::iterator BlockCache::AddFreeRange(char* address, size_t size_bytes) {
  auto range = free_ranges_.emplace(address, size_bytes).first;
  const auto merge_with_next = [&](Ranges::iterator lower) {
    const auto upper = std::next(lower);
    if (upper == free_ranges_.end() || lower->first + lower->second != upper->first) return false;
    lower->second += upper->second;
    free_ranges_.erase(upper);
    return true;
  };
  merge_with_next(range);
  if (range == free_ranges_.begin()) return range;
  const auto previous = std::prev(range);
  return merge_with_next(previous) ? previous : range;
}

BlockCache::Ranges::iterator BlockCache::FreeOldestBlock() {
  const Block block = released_blocks_.back();
  released_blocks_.pop_back();
  return AddFreeRange(block.address, block.size_bytes);
}

// Unmapping a part of a huge page slows the accesses to its other parts, so that comes last.
void BlockCache::UnmapExcessPages(size_t max_mapped_bytes) {
  UnmapFreePages(kHugePageBytes, max_mapped_bytes);
  UnmapFreePages(kPageBytes, max_mapped_bytes);
}

// Unmaps whole pages of `page_bytes` from the free ranges until `max_mapped_bytes` remain.
void BlockCache::UnmapFreePages(size_t page_bytes, size_t max_mapped_bytes) {
  for (auto range = free_ranges_.begin();
       range != free_ranges_.end() && mapped_bytes_ > max_mapped_bytes;) {
    const auto [address, size_bytes] = *range;
    const size_t head_bytes =
        std::min(size_bytes, (page_bytes - GetPageOffset(address, page_bytes)) % page_bytes);
    const size_t unmapped_bytes = std::min((size_bytes - head_bytes) / page_bytes * page_bytes,
                                           RoundUp(mapped_bytes_ - max_mapped_bytes, page_bytes));
    if (unmapped_bytes == 0) {
      ++range;
      continue;
    }
    range = free_ranges_.erase(range);
    if (head_bytes > 0) free_ranges_.emplace(address, head_bytes);
    if (const size_t offset = head_bytes + unmapped_bytes; offset < size_bytes) {
      free_ranges_.emplace(address + offset, size_bytes - offset);
    }
    ASAN_UNPOISON_MEMORY_REGION(address + head_bytes, unmapped_bytes);
    munmap(address + head_bytes, unmapped_bytes);
    mapped_bytes_ -= unmapped_bytes;
  }
}

}  // namespace farpipe
