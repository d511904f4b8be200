#include "kernels/block_cache.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <span>
#include <vector>

#include "base/random.h"

namespace farpipe {
namespace {

constexpr size_t kMebibyte = size_t{1} << 20;

// A block with `marker` in the first byte of each page.
class MarkedBlock {
 public:
  MarkedBlock(BlockCache& cache, size_t size_bytes, char marker)
      : bytes_(static_cast<char*>(cache.AcquireBlock(size_bytes)), size_bytes), marker_(marker) {
    for (size_t i = 0; i < size_bytes; i += BlockCache::kPageBytes) {
      cleared_bytes_ += bytes_[i] == 0 ? BlockCache::kPageBytes : 0;
      bytes_[i] = marker;
    }
  }

  size_t size_bytes() const { return bytes_.size(); }
  // The bytes that were newly mapped.
  size_t cleared_bytes() const { return cleared_bytes_; }

  void CheckAndRelease(BlockCache& cache) const {
    for (size_t i = 0; i < bytes_.size(); i += BlockCache::kPageBytes) {
      ASSERT_EQ(bytes_[i], marker_);
    }
    cache.ReleaseBlock(bytes_.data(), bytes_.size());
  }

 private:
  std::span<char> bytes_;
  char marker_;
  size_t cleared_bytes_ = 0;
};

TEST(BlockCacheTest, ReusesMemoryForOtherBlockSizes) {
  constexpr size_t kPhaseBytes = 120 * kMebibyte;
  BlockCache cache;
  size_t cleared_bytes = 0;
  for (const size_t size_bytes : {2 * kMebibyte, kMebibyte / 2, 10 * kMebibyte, 3 * kMebibyte}) {
    std::vector<MarkedBlock> blocks;
    while (blocks.size() * size_bytes < kPhaseBytes) {
      cleared_bytes += blocks.emplace_back(cache, size_bytes, 1).cleared_bytes();
    }
    for (const MarkedBlock& block : blocks) block.CheckAndRelease(cache);
  }
  EXPECT_LT(cleared_bytes, 2 * kPhaseBytes);
}

TEST(BlockCacheTest, KeepsBlocksDisjointAndMappedBytesBounded) {
  const RandomStream random = {1};
  BlockCache cache;
  std::vector<MarkedBlock> blocks;
  size_t used_bytes = 0;
  size_t peak_bytes = 0;
  for (size_t i = 0; i < 2000; ++i) {
    if (used_bytes > 64 * kMebibyte) {
      std::swap(blocks[random.GetBelow(3 * i, blocks.size())], blocks.back());
      blocks.back().CheckAndRelease(cache);
      used_bytes -= blocks.back().size_bytes();
      blocks.pop_back();
      continue;
    }
    const size_t page_count = 1 + random.GetBelow(3 * i + 1, 8 << random.GetBelow(3 * i + 2, 11));
    blocks.emplace_back(cache, page_count * BlockCache::kPageBytes, static_cast<char>(i % 127 + 1));
    used_bytes += blocks.back().size_bytes();
    peak_bytes = std::max(peak_bytes, used_bytes);
    ASSERT_LE(cache.GetMappedBytes(), peak_bytes + peak_bytes / 8 + BlockCache::kMinSlackBytes);
  }
  for (const MarkedBlock& block : blocks) block.CheckAndRelease(cache);
}

TEST(BlockCacheTest, UnmapsFragmentsOfHugePagesAtTheLimit) {
  constexpr size_t kBlockCount = 256;
  constexpr size_t kPeakBytes = kBlockCount * kMebibyte / 2;
  BlockCache cache;
  std::vector<MarkedBlock> blocks;
  while (blocks.size() < kBlockCount) blocks.emplace_back(cache, kMebibyte / 2, 1);
  for (size_t i = 0; i < kBlockCount; i += 2) blocks[i].CheckAndRelease(cache);
  const MarkedBlock large(cache, kPeakBytes / 2, 2);
  EXPECT_LE(cache.GetMappedBytes(), kPeakBytes + kPeakBytes / 8 + BlockCache::kMinSlackBytes);
  large.CheckAndRelease(cache);
  for (size_t i = 1; i < kBlockCount; i += 2) blocks[i].CheckAndRelease(cache);
}

}  // namespace
}  // namespace farpipe
