#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

#include "base/fields.h"

namespace farpipe {

// The blocks of a sum whose index is `index` modulo `count`. Shard 0 also has the sum's scalars.
// The default is the whole sum.
struct SumShard {
  uint8_t index = 0;
  uint8_t count = 1;
  FARPIPE_FIELDS(index, count)
  auto operator<=>(const SumShard&) const = default;

  bool IsValid() const { return index < count; }
  bool ContainsBlock(size_t block) const { return block % count == index; }
  // How many of a sum's `block_count` blocks it has.
  size_t CountBlocks(size_t block_count) const { return (block_count + count - 1 - index) / count; }
  // Returns the index in the sum of its block at `position`.
  size_t GetBlock(size_t position) const { return index + position * count; }
};

// Twelve balance a site's machines better, but cost more control traffic (journal/sharded-sums.md).
inline constexpr size_t kMaxSumShardCount = 6;

}  // namespace farpipe
