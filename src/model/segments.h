#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

namespace farpipe {

// Consecutive tokens that attend only to each other: a sequence, or its part of one document. The
// attention kernels run once per segment, so they never compute a masked score.
struct Segment {
  size_t first_token;
  size_t token_count;
};

// Splits `token_count` tokens after every `sequence_length`, after each `document_end_token` and
// before each `document_start_token` in `tokens`, which is not read without either. The longest
// come first, which balances the threads.
std::vector<Segment> ListSegments(size_t token_count, size_t sequence_length,
                                  std::span<const uint32_t> tokens,
                                  std::optional<uint32_t> document_end_token,
                                  std::optional<uint32_t> document_start_token);

}  // namespace farpipe
