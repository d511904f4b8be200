// Products with Int8Range::kNarrow, whose kernels differ by instruction set and by tuning.

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <cstring>
#include <limits>
#include <vector>

#include "kernels/int8_gemm.h"
#include "kernels/test_matrices.h"
#include "kernels/transpose.h"

namespace farpipe {
namespace {

constexpr Int8Range kNarrow = Int8Range::kNarrow;
// A left factor of normal values is rounded to about 1.5% of its RMS, and a right factor to 1.8%.
constexpr double kTolerance = 0.03;

Matrix<float> CopyTransposed(const Matrix<float>& source) {
  Matrix<float> result(source.column_count(), source.row_count());
  TransposeMatrix(source.view(), result.view());
  return result;
}

Matrix<float> MultiplyRows(const Matrix<float>& left, const Operand& right, ThreadPool& pool) {
  Matrix<float> product(left.row_count(), right.GetColumnCount());
  MultiplyInt8(left, Int8Panels(right, pool, {.is_balanced = false}, kNarrow), product.view(),
               pool);
  return product;
}

// left * right as a weight gradient is computed.
Matrix<float> MultiplyPanels(const Matrix<float>& left, const Matrix<float>& right) {
  const ScopedFlushToZero flush_to_zero;
  Int8Panels left_panels(right.row_count(), left.row_count(), 128, FactorSide::kTransposedLeft,
                         kNarrow);
  Int8Panels right_panels(right.row_count(), right.column_count(), 128, FactorSide::kRight,
                          kNarrow);
  left_panels.PackRows(0, CopyTransposed(left));
  right_panels.PackRows(0, right);
  Matrix<float> product(left.row_count(), right.column_count());
  MultiplyTransposedRows(left_panels, right_panels, 0, product.view());
  return product;
}

// Checks every way to multiply the factors against the fp32 product.
void ExpectAccurateWithSameBits(const Matrix<float>& left, const Matrix<float>& right) {
  const Matrix<float> transposed = CopyTransposed(right);
  Matrix<float> expected(left.row_count(), right.column_count());
  ThreadPool serial_pool;
  MultiplyFp32(left, right, expected.view(), serial_pool);
  ExpectSameBitsEverywhere([&](ThreadPool& pool) {
    Digest digest;
    for (const Matrix<float>& product :
         {MultiplyRows(left, right, pool), MultiplyRows(left, Transpose(transposed), pool),
          MultiplyPanels(left, right)}) {
      EXPECT_LT(ComputeRelativeError(product.span(), expected.span()), kTolerance);
      digest = digest + ComputeMatrixDigest(product);
    }
    return digest;
  });
}

// Returns rows whose groups become `rotated_value` in every element when they are rotated.
Matrix<float> CreateFlatRows(size_t row_count, size_t column_count, float rotated_value) {
  Matrix<float> rows(row_count, column_count);
  for (size_t i = 0; i < rows.span().size(); ++i) {
    rows.span()[i] = i % kGroupSize == 0 ? 8 * rotated_value : 0;
  }
  return rows;
}

struct Shape {
  size_t row_count, inner_size, column_count;
};

class Int7ShapeTest : public testing::TestWithParam<Shape> {
 protected:
  const Matrix<float> left_ = CreateRandomMatrix(GetParam().row_count, GetParam().inner_size, 1);
  const Matrix<float> right_ =
      CreateRandomMatrix(GetParam().inner_size, GetParam().column_count, 2);
};

TEST_P(Int7ShapeTest, MatchesFp32WithSameBitsEverywhere) {
  ExpectAccurateWithSameBits(left_, right_);
}

TEST_P(Int7ShapeTest, AccumulatesIntoAViewAndLeavesItsSurroundings) {
  ExpectSameBitsEverywhere([&](ThreadPool& pool) {
    const Matrix<float> product = MultiplyRows(left_, right_, pool);
    Matrix<float> storage(product.row_count() + 1, product.column_count() + 2);
    std::ranges::fill(storage.span(), 3.0F);
    const MatrixView<float> output =
        storage.view().SliceRows(0, product.row_count()).SliceColumns(1, product.column_count());
    MultiplyInt8(left_, Int8Panels(right_, pool, {.is_balanced = false}, kNarrow), output, pool,
                 OutputMode::kAccumulate);
    const Digest digest = ComputeMatrixDigest(storage);
    for (size_t row = 0; row < output.row_count; ++row) {
      for (size_t column = 0; column < output.column_count; ++column) {
        output(row, column) -= product(row, column);
      }
    }
    const auto [minimum, maximum] = std::ranges::minmax(storage.span());
    EXPECT_NEAR(minimum, 3, 1e-4);
    EXPECT_NEAR(maximum, 3, 1e-4);
    return digest;
  });
}

// The row counts leave every remainder of both kernels' tiles.
INSTANTIATE_TEST_SUITE_P(Shapes, Int7ShapeTest,
                         testing::Values(Shape{1, 1, 170}, Shape{2, 63, 129}, Shape{3, 64, 128},
                                         Shape{4, 65, 17}, Shape{11, 513, 133}, Shape{135, 130, 9},
                                         Shape{9, 2700, 150}, Shape{181, 1100, 133},
                                         Shape{100, 1100, 650}));

// All bytes of both factors have the largest magnitude that their limits allow, and one sign.
TEST(Int7GemmTest, ExtremeSumsDoNotOverflow) {
  for (const float left_value : {-1.0F, 1.0F}) {
    for (const float right_value : {-1.0F, 1.0F}) {
      ExpectAccurateWithSameBits(CreateFlatRows(11, 640, left_value),
                                 CopyTransposed(CreateFlatRows(128, 640, right_value)));
    }
  }
}

// A constant group has signs of a bent function after the rotation, and those signs before it give
// one element of 63.
TEST(Int7GemmTest, ExtremeBytesDoNotOverflow) {
  Matrix<float> rows(128, 2 * kGroupSize);
  for (size_t row = 0; row < rows.row_count(); ++row) {
    for (size_t i = 0; i < rows.column_count(); ++i) {
      const size_t parity = std::popcount(i & i >> 3 & 7) + std::popcount(i & row & 63) + row / 64;
      rows(row, i) = parity % 2 == 0 ? 1 : -1;
    }
  }
  const Matrix<float> columns = CopyTransposed(rows);
  ExpectAccurateWithSameBits(rows, columns);
  ExpectAccurateWithSameBits(CreateFlatRows(11, 2 * kGroupSize, 1), columns);
  ExpectAccurateWithSameBits(CreateFlatRows(11, 2 * kGroupSize, -1), columns);
}

TEST(Int7GemmTest, RightFactorStaysWithinItsLimits) {
  const ScopedFlushToZero flush_to_zero;
  Matrix<float> source = CreateRandomMatrix(kMaxInt8BlockSize, kPanelWidth, 3);
  // The rotation gives all elements of a single value's group the same magnitude.
  for (size_t row = 0; row < kPanelWidth / 2; ++row) source(7 * row, row) = 1e6F;
  const Matrix<float> transposed = CopyTransposed(source);
  for (const Isa isa : ListAvailableIsas()) {
    const ScopedIsa scoped_isa(isa);
    for (const Operand& operand : {Operand(source), Transpose(transposed)}) {
      Matrix<uint32_t> panel(ComputeInt8Depth(source.row_count()), kPanelWidth);
      std::array<float, kPanelWidth> scales{};
      QuantizeColumns(operand, nullptr, FactorSide::kRight, panel.span().data(), scales.data(),
                      kNarrow);
      std::vector<int> half_sums(2 * kPanelWidth * panel.row_count() / kGroupDepth);
      for (size_t i = 0; i < panel.span().size(); ++i) {
        const auto bytes = std::bit_cast<std::array<int8_t, kWordBytes>>(panel.span()[i]);
        const size_t index = i / (kGroupDepth * kPanelWidth) * kPanelWidth + i % kPanelWidth;
        for (size_t byte = 0; byte < kWordBytes; ++byte) {
          ASSERT_LE(std::abs(bytes.at(byte)), kMaxNarrowValue);
          half_sums[2 * index + byte / 2] += std::abs(bytes.at(byte));
        }
      }
      EXPECT_LE(std::ranges::max(half_sums), kMaxNarrowHalfSum) << GetIsaName(isa);
      EXPECT_GT(std::ranges::max(half_sums), 0.95 * kMaxNarrowHalfSum) << GetIsaName(isa);
    }
  }
}

TEST(Int7GemmTest, ErrorsHaveNoBias) {
  ThreadPool pool;
  const Matrix<float> left = CreateRandomMatrix(256, 512, 1);
  const Matrix<float> right = CreateRandomMatrix(512, 256, 2);
  Matrix<float> expected(256, 256);
  MultiplyFp32(left, right, expected.view(), pool);
  for (const Matrix<float>& product :
       {MultiplyRows(left, right, pool), MultiplyPanels(left, right)}) {
    double dot = 0;
    double square_sum = 0;
    for (size_t i = 0; i < expected.span().size(); ++i) {
      dot += double{product.span()[i]} * expected.span()[i];
      square_sum += double{expected.span()[i]} * expected.span()[i];
    }
    EXPECT_NEAR(dot / square_sum, 1, 5e-4);
  }
}

TEST(Int7GemmTest, NonFiniteValuesReachTheProduct) {
  ExpectSameBitsEverywhere([](ThreadPool& pool) {
    for (const float value :
         {std::numeric_limits<float>::infinity(), std::numeric_limits<float>::quiet_NaN()}) {
      Matrix<float> left = CreateRandomMatrix(9, 200, 1);
      Matrix<float> right = CreateRandomMatrix(200, 130, 2);
      left(2, 150) = right(40, 129) = value;
      for (const Matrix<float>& product :
           {MultiplyRows(left, right, pool), MultiplyPanels(left, right)}) {
        EXPECT_FALSE(std::isfinite(product(2, 0)));
        EXPECT_FALSE(std::isfinite(product(0, 129)));
        EXPECT_TRUE(std::isfinite(product(0, 0)));
      }
    }
    return Digest();
  });
}

}  // namespace
}  // namespace farpipe
