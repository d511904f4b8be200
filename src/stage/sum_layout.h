#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

#include "stage/sum_shard.h"

namespace farpipe {

// Sums are 64-bit integers in units of 2^-kSumFractionBits.
inline constexpr int kSumFractionBits = 48;

// A parameter's gradient or a codec term.
struct SummedTensor {
  std::string name;
  size_t row_count = 0;
  size_t column_count = 0;
  int bits = 0;          // Of each microbatch's rounded values, sign included.
  size_t first_row = 0;  // Among the rows of all tensors.
};

// The indices `begin`, `begin + stride` and so on, below `end`.
struct IndexRange {
  size_t begin = 0;
  size_t end = 0;
  size_t stride = 1;

  size_t size() const { return begin < end ? (end - begin + stride - 1) / stride : 0; }
  size_t operator[](size_t position) const { return begin + position * stride; }
  bool Contains(size_t index) const {
    return index >= begin && index < end && (index - begin) % stride == 0;
  }
};

// The tensors of a stage's sum as one array of rows. Consecutive rows form blocks, which are the
// unit of parallelism, locking and encoding. Consecutive tensors form segments, which are exchanged
// and applied one after the other. Segment 0 has the last tensors, because an update needs the
// codec's terms first.
class SumLayout {
 public:
  // The next tensor is the first of a further segment.
  void BeginSegment() { segment_tensors_.push_back(tensors_.size()); }
  void AddTensor(std::string name, size_t row_count, size_t column_count, int bits);

  const std::vector<SummedTensor>& tensors() const { return tensors_; }
  size_t GetRowCount() const { return row_offsets_.size() - 1; }
  size_t GetValueCount() const { return row_offsets_.back(); }
  size_t GetBlockCount() const { return block_rows_.size() - 1; }
  size_t GetSegmentCount() const { return segment_tensors_.size(); }

  // Returns the shard that is the whole of a segment.
  SumShard GetSegment(size_t segment_index) const {
    return {0, 1, static_cast<uint8_t>(segment_index), static_cast<uint8_t>(GetSegmentCount())};
  }
  bool HasShard(SumShard shard) const {
    return shard.IsValid() &&
           (shard.segment_count == 1 || shard.segment_count == GetSegmentCount());
  }
  // These require HasShard. The first returns the tensors of the shard's segment.
  IndexRange GetTensorRange(SumShard shard) const;
  IndexRange GetBlockRange(SumShard shard) const;

  // Each accepts the index one past the last.
  size_t GetRowOffset(size_t row) const { return row_offsets_[row]; }
  size_t GetFirstRow(size_t block) const { return block_rows_[block]; }
  size_t GetBlockOffset(size_t block) const { return GetRowOffset(GetFirstRow(block)); }

  size_t GetRowSize(size_t row) const { return GetRowOffset(row + 1) - GetRowOffset(row); }
  size_t GetBlockSize(size_t block) const {
    return GetBlockOffset(block + 1) - GetBlockOffset(block);
  }

 private:
  std::vector<SummedTensor> tensors_;
  std::vector<size_t> row_offsets_ = {0};
  std::vector<size_t> block_rows_ = {0};
  std::vector<size_t> segment_tensors_ = {0};  // The first tensor of each, ascending.
};

}  // namespace farpipe
