#include "stage/sum_layout.h"

#include <utility>

namespace farpipe {
namespace {

// A block's 64-bit sums fit in the L2 cache.
constexpr size_t kTargetBlockSize = 1 << 15;

}  // namespace

void SumLayout::AddTensor(std::string name, size_t row_count, size_t column_count, int bits) {
  tensors_.push_back({std::move(name), row_count, column_count, bits, GetRowCount()});
  for (size_t row = 0; row < row_count; ++row) {
    if (GetBlockCount() == 0 || GetBlockSize(GetBlockCount() - 1) >= kTargetBlockSize) {
      block_rows_.push_back(GetRowCount());
    }
    row_offsets_.push_back(GetValueCount() + column_count);
    ++block_rows_.back();
  }
}

}  // namespace farpipe
