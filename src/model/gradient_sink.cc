#include "model/gradient_sink.h"

#include <algorithm>
#include <functional>
#include <numeric>
#include <vector>

#include "base/error.h"

namespace farpipe {

void EmitTableGradient(std::span<const uint32_t> tokens, MatrixView<const float> gradient,
                       RowSink sink, ThreadPool& pool) {
  FARPIPE_CHECK(tokens.size() == gradient.row_count);
  std::vector<size_t> positions(tokens.size());
  std::iota(positions.begin(), positions.end(), 0);
  std::ranges::stable_sort(positions, {}, [&](size_t position) { return tokens[position]; });
  const auto get_token = [&](size_t index) { return tokens[positions[index]]; };

  // Each task emits the tokens whose first index is in its range.
  constexpr size_t kRangeSize = 128;
  pool.ParallelForRanges(positions.size(), kRangeSize, [&](size_t index, size_t end) {
    Matrix<float> sum(1, gradient.column_count);
    while (index > 0 && index < end && get_token(index) == get_token(index - 1)) ++index;
    while (index < end) {
      const uint32_t token = get_token(index);
      std::ranges::fill(sum.span(), 0.0F);
      for (; index < positions.size() && get_token(index) == token; ++index) {
        std::ranges::transform(sum.span(), gradient.GetRowSpan(positions[index]),
                               sum.span().begin(), std::plus());
      }
      sink(token, sum.view());
    }
  });
}

}  // namespace farpipe
