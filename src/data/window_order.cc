#include "data/window_order.h"

#include <algorithm>
#include <bit>
#include <utility>

#include "base/error.h"
#include "base/random.h"

namespace farpipe {
namespace {

constexpr uint64_t kWindowOrderPurpose = 0x64617461;  // "data"

// Returns the image of `index` under the permutation of [0, count) that `key` selects: a Feistel
// network on the enclosing power of four, applied until the result is in range.
uint64_t PermuteIndex(uint64_t index, uint64_t count, const RandomStream& key) {
  constexpr uint64_t kRoundCount = 8;
  const int half_bits = static_cast<int>(std::bit_width(count) + 1) / 2;
  const uint64_t half_mask = (uint64_t{1} << half_bits) - 1;
  do {
    uint64_t left = index >> half_bits;
    uint64_t right = index & half_mask;
    for (uint64_t round = 0; round < kRoundCount; ++round) {
      left = std::exchange(right, left ^ (key.GetBits(right * kRoundCount + round) & half_mask));
    }
    index = (left << half_bits) | right;
  } while (index >= count);
  return index;
}

uint64_t CountReadRows(const SourceExtension& extension, int sequence_length) {
  return (extension.token_count + sequence_length - 1) / sequence_length;
}

// The windows of the source before the last of `extensions` that the run had never read.
uint64_t CountRemainingWindows(std::span<const SourceExtension> extensions, int sequence_length) {
  const uint64_t window_count =
      extensions.size() == 1
          ? CountWindows(extensions.back().size_tokens, sequence_length)
          : CountUnreadWindows(extensions.first(extensions.size() - 1), sequence_length);
  return window_count - std::min(window_count, CountReadRows(extensions.back(), sequence_length));
}

// `index` is below CountUnreadWindows. The remaining windows come first, then the added ones.
int64_t LocateUnreadWindow(std::span<const SourceExtension> extensions, uint64_t index,
                           int sequence_length, uint64_t seed) {
  const SourceExtension& last = extensions.back();
  const uint64_t remaining_count = CountRemainingWindows(extensions, sequence_length);
  if (index < remaining_count) {
    const SourceRow row{.order_key = last.order_key,
                        .row_index = CountReadRows(last, sequence_length) + index,
                        .extensions = extensions.first(extensions.size() - 1)};
    int64_t position = LocateWindow(row, last.size_tokens, sequence_length, seed);
    for (const TokenRange& range : last.added_ranges) {
      if (range.start <= position) position += range.token_count;
    }
    return position;
  }
  index -= remaining_count;
  for (const TokenRange& range : last.added_ranges) {
    const uint64_t window_count = CountWindows(range.token_count, sequence_length);
    if (index < window_count) return range.start + static_cast<int64_t>(index) * sequence_length;
    index -= window_count;
  }
  throw Error("the unread windows of a source end {} rows early", index + 1);
}

}  // namespace

uint64_t CountWindows(int64_t size_tokens, int sequence_length) {
  return (size_tokens - 1) / sequence_length;
}

uint64_t CountUnreadWindows(std::span<const SourceExtension> extensions, int sequence_length) {
  uint64_t count = CountRemainingWindows(extensions, sequence_length);
  for (const TokenRange& range : extensions.back().added_ranges) {
    count += CountWindows(range.token_count, sequence_length);
  }
  return count;
}

int64_t LocateWindow(const SourceRow& row, int64_t size_tokens, int sequence_length,
                     uint64_t seed) {
  const auto get_key = [&](uint64_t epoch) {
    return RandomStream{seed, kWindowOrderPurpose + (row.order_key << 32), epoch};
  };
  const uint64_t window_count = CountWindows(size_tokens, sequence_length);
  uint64_t row_index = row.row_index;
  if (!row.extensions.empty()) {
    const uint64_t unread_count = CountUnreadWindows(row.extensions, sequence_length);
    if (row_index < unread_count) {
      return LocateUnreadWindow(row.extensions, PermuteIndex(row_index, unread_count, get_key(0)),
                                sequence_length, seed);
    }
    row_index = row_index - unread_count + window_count;
  }
  const uint64_t window =
      PermuteIndex(row_index % window_count, window_count, get_key(row_index / window_count));
  return static_cast<int64_t>(window) * sequence_length;
}

}  // namespace farpipe
