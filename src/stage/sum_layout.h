#pragma once

#include <cstddef>
#include <cstdint>
#include <string>
#include <vector>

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

// The tensors of a stage's sum as one array of rows. Consecutive rows form blocks, which are the
// unit of parallelism, locking and encoding.
class SumLayout {
 public:
  void AddTensor(std::string name, size_t row_count, size_t column_count, int bits);

  const std::vector<SummedTensor>& tensors() const { return tensors_; }
  size_t GetRowCount() const { return row_offsets_.size() - 1; }
  size_t GetValueCount() const { return row_offsets_.back(); }
  size_t GetBlockCount() const { return block_rows_.size() - 1; }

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
};

}  // namespace farpipe
