#include "stage/sum_layout.h"

#include <algorithm>
#include <utility>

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
  auto next_segment = segment_tensors_.begin();
  for (size_t row = 0; row < GetRowCount(); ++row) {
    const bool begins_segment =
        next_segment != segment_tensors_.end() && tensors_[*next_segment].first_row == row;
    if (begins_segment) ++next_segment;
    if (begins_segment || GetBlockSize(GetBlockCount() - 1) >= target_size) {
      block_rows_.push_back(row);
    }
    ++block_rows_.back();
  }
}

IndexRange SumLayout::GetTensorRange(SumShard shard) const {
  if (shard.segment_count == 1) return {0, tensors_.size()};
  const size_t position = GetSegmentCount() - 1 - shard.segment_index;
  return {segment_tensors_[position],
          shard.segment_index == 0 ? tensors_.size() : segment_tensors_[position + 1]};
}

IndexRange SumLayout::GetBlockRange(SumShard shard) const {
  const auto find_first_block = [&](size_t tensor) -> size_t {
    if (tensor == tensors_.size()) return GetBlockCount();
    return std::ranges::lower_bound(block_rows_, tensors_[tensor].first_row) - block_rows_.begin();
  };
  const IndexRange tensors = GetTensorRange(shard);
  return {find_first_block(tensors.begin) + shard.index, find_first_block(tensors.end),
          shard.count};
}

}  // namespace farpipe
