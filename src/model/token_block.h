#pragma once

#include <cstddef>

#include "kernels/matrix.h"
#include "kernels/prefetch.h"
#include "kernels/thread_pool.h"

namespace farpipe {

// Everything but attention treats tokens independently, so one task takes a block of tokens through
// a whole chain of operations while it is in L2. The gains' gradients are summed per block, which
// makes this size part of the numerics.
inline constexpr size_t kTokenBlockSize = 128;

struct TokenBlock {
  size_t index;

  size_t GetFirstToken() const { return index * kTokenBlockSize; }
  template <typename T>
  MatrixView<T> Slice(MatrixView<T> all_tokens) const {
    return all_tokens.SliceRows(GetFirstToken(), kTokenBlockSize);
  }

  // May be past the last token, which only Prefetch accepts.
  TokenBlock GetNext() const { return {index + 1}; }
  // Has the next products prefetch this block of `all_tokens`: see kernels/prefetch.h.
  template <typename T>
  void Prefetch(MatrixView<T> all_tokens) const {
    if (GetFirstToken() < all_tokens.row_count) GetPrefetchQueue().Push(Slice(all_tokens));
  }
};

inline size_t CountTokenBlocks(size_t token_count) {
  return DivideRoundingUp(token_count, kTokenBlockSize);
}

inline void ForEachTokenBlock(size_t token_count, ThreadPool& pool,
                              FunctionRef<void(TokenBlock)> task) {
  pool.ParallelFor(CountTokenBlocks(token_count), [&](size_t index) { task({index}); });
}

}  // namespace farpipe
