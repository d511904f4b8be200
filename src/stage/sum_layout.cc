#include "stage/sum_layout.h"

#include <algorithm>
#include <utility>

#include "stage/sum_shard.h"

namespace farpipe {
namespace {

// A block's 64-bit sums fit in the L2 cache.
constexpr size_t kMaxTargetBlockSize = 1 << 15;

}  // namespace

void SumLayout::AddTensor(std::string name, size_t row_count, size_t column_count, int bits) {
  tensors_.push_back({std::move(name), row_count, column_count, bits, GetRowCount()});
  for (size_t row = 0; row < row_count; ++row)
    row_offsets_.push_back(GetValueCount() + column_count);
  // Even a small sum has about one block for each shard.
  const size_t target_size = std::min(GetValueCount() / kMaxSumShardCount, kMaxTargetBlockSize);
  block_rows_ = {0};
  for (size_t row = 0; row < GetRowCount(); ++row) {
    if (row == 0 || GetBlockSize(GetBlockCount() - 1) >= target_size) block_rows_.push_back(row);
    ++block_rows_.back();
  }
}

}  // namespace farpipe
