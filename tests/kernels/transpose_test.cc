#include "kernels/transpose.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "kernels/test_matrices.h"

namespace farpipe {
namespace {

TEST(TransposeTest, WritesExactlyTheTransposeForAnyShape) {
  constexpr size_t kSize = 50;
  const Matrix<float> source = CreateRandomMatrix(kSize, kSize, 1);
  for (const Isa isa : ListAvailableIsas()) {
    const ScopedIsa scoped_isa(isa);
    for (const size_t row_count : {0, 1, 8, 16, 37}) {
      for (const size_t column_count : {0, 3, 4, 16, 35}) {
        Matrix<float> destination(kSize, kSize);
        std::ranges::fill(destination.span(), 0.0F);
        TransposeMatrix(source.view().SliceRows(0, row_count).SliceColumns(0, column_count),
                        destination.view().SliceRows(0, column_count).SliceColumns(0, row_count));
        for (size_t i = 0; i < kSize * kSize; ++i) {
          const size_t row = i / kSize;
          const size_t column = i % kSize;
          ASSERT_EQ(destination(column, row),
                    row < row_count && column < column_count ? source(row, column) : 0)
              << GetIsaName(isa) << ", " << row_count << " x " << column_count;
        }
      }
    }
  }
}

}  // namespace
}  // namespace farpipe
