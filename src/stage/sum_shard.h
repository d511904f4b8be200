#pragma once

#include <compare>
#include <cstddef>
#include <cstdint>

#include "base/fields.h"

namespace farpipe {

// The blocks of one segment of a sum whose index is `index` modulo `count`. `segment_count` is that
// of the SumLayout, or 1 for all segments. The default is the whole sum.
struct SumShard {
  uint8_t index = 0;
  uint8_t count = 1;
  uint8_t segment_index = 0;
  uint8_t segment_count = 1;
  FARPIPE_FIELDS(index, count, segment_index, segment_count)
  auto operator<=>(const SumShard&) const = default;

  bool IsValid() const { return index < count && segment_index < segment_count; }
  bool HasScalars() const { return index == 0 && segment_index == 0; }
  // Returns the shard that has the whole of this one's segment.
  SumShard GetSegment() const { return {0, 1, segment_index, segment_count}; }
  // Whether it has all blocks of `other`, whatever the layout.
  bool Contains(const SumShard& other) const {
    return (count == 1 || (index == other.index && count == other.count)) &&
           (segment_count == 1 || GetSegment() == other.GetSegment());
  }
  // Its approximate part of the sum's size.
  double EstimateShare() const { return 1.0 / count / segment_count; }
};

// Twelve balance a site's machines better, but cost more control traffic (journal/sharded-sums.md).
inline constexpr size_t kMaxSumShardCount = 6;
inline constexpr size_t kMaxSumSegmentCount = 24;

}  // namespace farpipe
