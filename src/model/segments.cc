#include "model/segments.h"

#include <algorithm>
#include <functional>

#include "base/error.h"

namespace farpipe {

std::vector<Segment> ListSegments(size_t token_count, size_t sequence_length,
                                  std::span<const uint32_t> tokens,
                                  std::optional<uint32_t> document_end_token,
                                  std::optional<uint32_t> document_start_token) {
  FARPIPE_CHECK((!document_end_token && !document_start_token) || tokens.size() == token_count);
  std::vector<Segment> segments;
  for (size_t first = 0, end = 1; end <= token_count; ++end) {
    if (end % sequence_length == 0 ||
        (document_end_token && tokens[end - 1] == *document_end_token) ||
        (document_start_token && end < token_count && tokens[end] == *document_start_token)) {
      segments.push_back({first, end - first});
      first = end;
    }
  }
  std::ranges::stable_sort(segments, std::greater(), &Segment::token_count);
  return segments;
}

}  // namespace farpipe
