#include "kernels/int8_gemm.h"

#include <gtest/gtest.h>

#include <bit>
#include <cmath>
#include <limits>
#include <utility>
#include <vector>

#include "kernels/test_matrices.h"

namespace farpipe {
namespace {

// A left factor of normal values is rounded to about 0.75% of its RMS, and a right factor to 1%.
constexpr double kTolerance = 0.015;

std::vector<double> MultiplyExactly(const Matrix<float>& left, const Matrix<float>& right) {
  std::vector<double> product(left.row_count() * right.column_count());
  for (size_t row = 0; row < left.row_count(); ++row) {
    for (size_t k = 0; k < left.column_count(); ++k) {
      for (size_t column = 0; column < right.column_count(); ++column) {
        product[row * right.column_count() + column] += double{left(row, k)} * right(k, column);
      }
    }
  }
  return product;
}

Matrix<float> CopyTransposed(const Matrix<float>& source) {
  Matrix<float> result(source.column_count(), source.row_count());
  for (size_t i = 0; i < source.row_count(); ++i) {
    for (size_t j = 0; j < source.column_count(); ++j) result(j, i) = source(i, j);
  }
  return result;
}

Matrix<float> Multiply(const Matrix<float>& left, const Operand& right, ThreadPool& pool) {
  Matrix<float> product(left.row_count(), right.GetColumnCount());
  MultiplyInt8(left, Int8Panels(right, pool), product.view(), pool);
  return product;
}

// left * right as a weight gradient is computed: in blocks of 128 of the inner dimension.
Matrix<float> MultiplyPanels(const Matrix<float>& left, const Matrix<float>& right) {
  const ScopedFlushToZero flush_to_zero;
  Int8Panels left_panels(right.row_count(), left.row_count(), 128, FactorSide::kTransposedLeft);
  Int8Panels right_panels(right.row_count(), right.column_count(), 128, FactorSide::kRight);
  left_panels.PackRows(0, CopyTransposed(left));
  right_panels.PackRows(0, right);
  Matrix<float> product(left.row_count(), right.column_count());
  MultiplyTransposedRows(left_panels, right_panels, 0, product.view());
  return product;
}

struct Shape {
  size_t row_count, inner_size, column_count;
};

class Int8ShapeTest : public testing::TestWithParam<Shape> {
 protected:
  const Matrix<float> left_ = CreateRandomMatrix(GetParam().row_count, GetParam().inner_size, 1);
  const Matrix<float> right_ =
      CreateRandomMatrix(GetParam().inner_size, GetParam().column_count, 2);
  const std::vector<double> expected_ = MultiplyExactly(left_, right_);
};

TEST_P(Int8ShapeTest, MatchesFp64WithSameBitsEverywhere) {
  const Matrix<float> transposed = CopyTransposed(right_);
  ExpectSameBitsEverywhere([&](ThreadPool& pool) {
    Digest digest;
    for (const Matrix<float>& product :
         {Multiply(left_, right_, pool), Multiply(left_, Transpose(transposed), pool),
          MultiplyPanels(left_, right_)}) {
      EXPECT_LT(ComputeRelativeError(product.span(), expected_), kTolerance);
      digest = digest + ComputeMatrixDigest(product);
    }
    return digest;
  });
}

TEST_P(Int8ShapeTest, AccumulatesIntoAViewAndLeavesItsSurroundings) {
  ExpectSameBitsEverywhere([&](ThreadPool& pool) {
    const Matrix<float> product = Multiply(left_, right_, pool);
    Matrix<float> storage(product.row_count() + 1, product.column_count() + 2);
    std::ranges::fill(storage.span(), 3.0F);
    const MatrixView<float> output =
        storage.view().SliceRows(0, product.row_count()).SliceColumns(1, product.column_count());
    MultiplyInt8(left_, Int8Panels(right_, pool), output, pool, OutputMode::kAccumulate);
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

INSTANTIATE_TEST_SUITE_P(Shapes, Int8ShapeTest,
                         testing::Values(Shape{1, 1, 70}, Shape{2, 63, 129}, Shape{3, 64, 64},
                                         Shape{7, 65, 17}, Shape{11, 513, 33}, Shape{135, 130, 9},
                                         Shape{8, 2700, 20}, Shape{181, 1100, 133},
                                         Shape{101, 1100, 133}));

TEST(Int8GemmTest, ExtremeBytesDoNotSaturate) {
  constexpr size_t kDepth = kMaxInt8BlockSize / kWordBytes;
  const std::vector<uint32_t> left(kDepth, 0xffffffff);
  const std::vector<float> scales(kPanelWidth, 1);
  for (const Isa isa : ListAvailableIsas()) {
    const ScopedIsa scoped_isa(isa);
    // Each pair of bytes has the largest sum that a right factor allows.
    for (const auto& [word, pair_sum] : {std::pair{0x7f01017fU, 128}, {0x81ffff81U, -128}}) {
      const std::vector<uint32_t> panel(kDepth * kPanelWidth, word);
      std::array<int32_t, kPanelWidth> offsets{};
      ComputeColumnOffsets(panel.data(), kDepth, offsets.data());
      Matrix<float> output(1, kPanelWidth);
      MultiplyInt8Panel({LeftWords::ViewRows(MatrixView<const uint32_t>{left.data(), 1, kDepth}),
                         panel.data(), kDepth, kDepth, scales.data(), 0, scales.data(),
                         offsets.data(), output.view(), false});
      for (const float sum : output.span()) EXPECT_EQ(sum, 256 * 127 * pair_sum) << GetIsaName(isa);
    }
  }
}

TEST(Int8GemmTest, RightFactorCannotSaturate) {
  const ScopedFlushToZero flush_to_zero;
  Matrix<float> source = CreateRandomMatrix(kMaxInt8BlockSize, kPanelWidth, 3);
  // The rotation gives all elements of a single value's group the same magnitude.
  for (size_t row = 0; row < kPanelWidth / 2; ++row) source(row, row) = 1e6F;
  for (const Isa isa : ListAvailableIsas()) {
    const ScopedIsa scoped_isa(isa);
    std::vector<uint32_t> panel(ComputeInt8Depth(source.row_count()) * kPanelWidth);
    std::array<float, kPanelWidth> scales{};
    QuantizeColumns(source, nullptr, FactorSide::kRight, panel.data(), scales.data());
    int max_pair_sum = 0;
    for (const uint32_t word : panel) {
      const auto bytes = std::bit_cast<std::array<int8_t, kWordBytes>>(word);
      max_pair_sum =
          std::max({max_pair_sum, std::abs(bytes[0] + bytes[1]), std::abs(bytes[2] + bytes[3])});
    }
    EXPECT_GE(max_pair_sum, 127) << GetIsaName(isa);
    EXPECT_LE(max_pair_sum, 128) << GetIsaName(isa);
  }
}

class Int8OutlierTest : public testing::Test {
 protected:
  void ScaleChannel(size_t channel, float left_scale, float right_scale) {
    for (size_t row = 0; row < left_.row_count(); ++row) left_(row, channel) *= left_scale;
    for (float& value : right_.view().GetRowSpan(channel)) value *= right_scale;
  }
  double ComputeError(const Matrix<float>& product) const {
    return ComputeRelativeError(product.span(), MultiplyExactly(left_, right_));
  }

  Matrix<float> left_ = CreateRandomMatrix(40, 512, 1);
  Matrix<float> right_ = CreateRandomMatrix(512, 40, 2);
  ThreadPool pool_;
};

TEST_F(Int8OutlierTest, LargeChannelsWithSmallWeightsKeepThePrecision) {
  ScaleChannel(3, 100, 0.01F);
  ScaleChannel(200, 100, 0.01F);
  ScaleChannel(300, 0.01F, 100);
  EXPECT_LT(ComputeError(Multiply(left_, right_, pool_)), 1.5 * kTolerance);
}

// Rounding to 1/127 of the outlier would give the other channels an error of 23%.
TEST_F(Int8OutlierTest, OneLargeElementDoesNotEraseItsBlock) {
  for (size_t row = 0; row < left_.row_count(); ++row) left_(row, 5) = 100;
  const Matrix<float> large = Multiply(left_, right_, pool_);
  const std::vector<double> expected = MultiplyExactly(left_, right_);
  double squared_error = 0;
  for (size_t i = 0; i < expected.size(); ++i) {
    squared_error += std::pow(large.span()[i] - expected[i], 2) / 512;
  }
  EXPECT_LT(std::sqrt(squared_error / static_cast<double>(expected.size())), 0.06);
}

TEST_F(Int8OutlierTest, RowsOfAnyMagnitudeKeepThePrecision) {
  for (const float scale : {0x1p-50F, 0x1p80F}) {
    for (float& value : left_.span()) value *= scale;
    Matrix<float> product = Multiply(left_, right_, pool_);
    for (float& value : product.span()) value /= scale;
    for (float& value : left_.span()) value /= scale;
    EXPECT_LT(ComputeError(product), kTolerance);
  }
}

TEST_F(Int8OutlierTest, ZerosGiveZeros) {
  std::ranges::fill(right_.span(), 0.0F);
  for (const Matrix<float>& product :
       {Multiply(left_, right_, pool_), MultiplyPanels(left_, right_)}) {
    for (const float value : product.span()) ASSERT_EQ(value, 0);
  }
}

TEST_F(Int8OutlierTest, NonFiniteValuesPropagate) {
  for (const Isa isa : ListAvailableIsas()) {
    const ScopedIsa scoped_isa(isa);
    for (const float value :
         {std::numeric_limits<float>::quiet_NaN(), -std::numeric_limits<float>::infinity()}) {
      for (float* element : {&left_(2, 77), &right_(77, 9)}) {
        const float original = std::exchange(*element, value);
        EXPECT_FALSE(std::isfinite(Multiply(left_, right_, pool_)(2, 9)));
        EXPECT_FALSE(std::isfinite(MultiplyPanels(left_, right_)(2, 9)));
        *element = original;
      }
    }
  }
}

}  // namespace
}  // namespace farpipe
