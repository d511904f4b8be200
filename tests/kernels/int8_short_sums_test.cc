#include "kernels/int8_short_sums.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <array>
#include <functional>
#include <vector>

#include "base/random.h"
#include "kernels/thread_pool.h"

namespace farpipe {
namespace {

constexpr size_t kDepth = 80;
constexpr size_t kBlockDepth = 32;
constexpr size_t kBlockCount = 3;

// Returns the signed byte of a row or column at an index of the inner dimension.
using ByteGenerator = std::function<int(size_t, size_t)>;

uint32_t CreateWord(const ByteGenerator& generator, size_t outer, size_t depth, int bias) {
  uint32_t word = 0;
  for (size_t i = 0; i < kWordBytes; ++i) {
    word |= static_cast<uint32_t>((generator(outer, depth * kWordBytes + i) + bias) & 0xff)
            << 8 * i;
  }
  return word;
}

// With scales of 1, every sum is an integer that fp32 represents exactly.
void ExpectExactProduct(const ByteGenerator& left, const ByteGenerator& right,
                        size_t row_count = 128, size_t column_count = kPanelWidth) {
  const ScopedFlushToZero flush_to_zero;
  Matrix<uint32_t> rows(row_count, kDepth);
  Matrix<uint32_t> panel(kDepth, kPanelWidth);
  for (size_t depth = 0; depth < kDepth; ++depth) {
    for (size_t i = 0; i < row_count; ++i) rows(i, depth) = CreateWord(left, i, depth, 128);
    for (size_t i = 0; i < kPanelWidth; ++i) panel(depth, i) = CreateWord(right, i, depth, 0);
  }
  const std::vector<float> scales(kBlockCount * kMaxPanelProductRowCount, 1);
  const std::array parts = {LeftRows{LeftWords::ViewRows(rows.view()), scales.data(), row_count}};
  const ShortSumRows copy(parts, row_count, row_count, kDepth, kBlockDepth);
  for (const bool accumulate : {false, true}) {
    Matrix<float> output(row_count, column_count);
    std::ranges::fill(output.span(), 5.0F);
    copy.MultiplyPanel(0, {.panel = panel.span().data(),
                           .depth = kDepth,
                           .block_depth = kBlockDepth,
                           .column_scales = scales.data(),
                           .output = output.view(),
                           .accumulate = accumulate});
    for (size_t row = 0; row < row_count; ++row) {
      for (size_t column = 0; column < column_count; ++column) {
        int expected = accumulate ? 5 : 0;
        for (size_t k = 0; k < kDepth * kWordBytes; ++k)
          expected += left(row, k) * right(column, k);
        ASSERT_EQ(output(row, column), expected) << "row " << row << ", column " << column;
      }
    }
  }
}

ByteGenerator CreateUniformBytes(uint64_t seed, int limit) {
  std::vector<int> values(kMaxPanelProductRowCount * kDepth * kWordBytes);
  for (size_t i = 0; i < values.size(); ++i) {
    values[i] = static_cast<int>(RandomStream{seed}.GetBelow(i, 2 * limit + 1)) - limit;
  }
  return [values](size_t outer, size_t k) { return values[outer * kDepth * kWordBytes + k]; };
}

TEST(ShortSumsTest, IsExactForAnySize) {
  for (const auto& [row_count, column_count] : {std::pair(1, 1), {51, 17}, {127, 63}, {128, 64}}) {
    ExpectExactProduct(CreateUniformBytes(1, 100), CreateUniformBytes(2, 64), row_count,
                       column_count);
  }
}

// 8 products of 64 and 64 are the first to overflow, and those of 64 and 63 do not.
TEST(ShortSumsTest, IsExactOnBothSidesOfTheOverflow) {
  for (const int sign : {1, -1}) {
    for (const int value : {63, 64, 65, 127}) {
      ExpectExactProduct([&](size_t /*row*/, size_t /*k*/) { return value; },
                         [&](size_t /*column*/, size_t /*k*/) { return sign * 64; });
    }
  }
}

TEST(ShortSumsTest, CorrectsSingleOverflowsInEveryRowColumnAndHalf) {
  const ByteGenerator small = CreateUniformBytes(3, 20);
  constexpr size_t kQuadSize = 16;
  for (size_t half = 0; half < 2; ++half) {
    const auto is_large = [&](size_t quad, size_t k) {
      return k / kQuadSize == quad && k / 2 % 2 == half;
    };
    const auto left = [&](size_t row, size_t k) {
      return is_large(row % 16, k) ? -127 : small(row, k);
    };
    const auto right = [&](size_t column, size_t k) {
      return is_large((column + column / 16) % 16, k) ? 64 : small(column, k);
    };
    ExpectExactProduct(left, right);
  }
}

}  // namespace
}  // namespace farpipe
