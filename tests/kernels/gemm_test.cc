#include "kernels/gemm.h"

#include <gtest/gtest.h>

#include <cmath>

#include "kernels/panel.h"
#include "kernels/test_matrices.h"

namespace farpipe {
namespace {

struct Shape {
  size_t m, k, n;
};

float GetElement(const Operand& operand, size_t row, size_t column) {
  if (row >= operand.GetRowCount() || column >= operand.GetColumnCount()) return 0;
  if (operand.is_transposed()) std::swap(row, column);
  return operand.is_bf16() ? ConvertToFloat(operand.GetStorage<Bf16>()(row, column))
                           : operand.GetStorage<float>()(row, column);
}

// The accumulation order that gemm.h specifies.
void MultiplyScalar(Precision precision, const Operand& left, const Operand& right,
                    MatrixView<float> output, OutputMode mode) {
  const ScopedFlushToZero flush_to_zero;
  const bool bf16 = precision == Precision::kBf16;
  const auto round = [&](float x) { return bf16 ? ConvertToFloat(RoundToBf16(x)) : x; };
  const size_t inner_size = RoundUp(left.GetColumnCount(), bf16 ? 2 : 1);
  for (size_t row = 0; row < output.row_count; ++row) {
    for (size_t column = 0; column < output.column_count; ++column) {
      float sum = mode == OutputMode::kAccumulate ? output(row, column) : 0;
      for (size_t index = 0; index < inner_size; ++index) {
        const size_t k = bf16 ? index ^ 1 : index;
        sum = std::fma(round(GetElement(left, row, k)), round(GetElement(right, k, column)), sum);
      }
      output(row, column) = sum;
    }
  }
}

// The output is a slice of a wider matrix, so a store outside it changes the digest.
void ExpectScalarBits(Precision precision, const Operand& left, const Operand& right,
                      OutputMode mode) {
  const size_t column_count = right.GetColumnCount();
  const auto create_output = [&] {
    return CreateRandomMatrix(left.GetRowCount(), column_count + 3, 3);
  };
  Matrix<float> expected = create_output();
  MultiplyScalar(precision, left, right, expected.view().SliceColumns(1, column_count), mode);
  ExpectSameBitsEverywhere([&](ThreadPool& pool) {
    Matrix<float> actual = create_output();
    const MatrixView<float> output = actual.view().SliceColumns(1, column_count);
    precision == Precision::kBf16 ? MultiplyBf16(left, right, output, pool, mode)
                                  : MultiplyFp32(left, right, output, pool, mode);
    EXPECT_EQ(ComputeMatrixDigest(actual), ComputeMatrixDigest(expected));
    return ComputeMatrixDigest(actual);
  });
}

template <typename T>
void ExpectScalarBitsForAllTransposes(Precision precision, Shape shape, float deviation = 1) {
  const size_t size = std::max({shape.m, shape.k, shape.n}) + 1;
  const Matrix<T> left = CreateRandomMatrix<T>(size, size, 1, deviation);
  const Matrix<T> right = CreateRandomMatrix<T>(size, size, 2, deviation);
  const auto slice = [](const Operand& operand, bool transposed, size_t rows, size_t columns) {
    return (transposed ? Transpose(operand) : operand).SliceRows(1, rows).SliceColumns(1, columns);
  };
  for (int variant = 0; variant < 4; ++variant) {
    SCOPED_TRACE(variant);
    ExpectScalarBits(precision, slice(left, (variant & 1) != 0, shape.m, shape.k),
                     slice(right, (variant & 2) != 0, shape.k, shape.n),
                     variant % 3 == 0 ? OutputMode::kOverwrite : OutputMode::kAccumulate);
  }
}

class GemmTest : public testing::TestWithParam<Shape> {};

TEST_P(GemmTest, Bf16OperandsMatchScalarOrder) {
  ExpectScalarBitsForAllTransposes<Bf16>(Precision::kBf16, GetParam());
}

TEST_P(GemmTest, RoundedFp32OperandsMatchScalarOrder) {
  ExpectScalarBitsForAllTransposes<float>(Precision::kBf16, GetParam());
}

TEST_P(GemmTest, Fp32MatchesScalarOrder) {
  ExpectScalarBitsForAllTransposes<float>(Precision::kFp32, GetParam());
}

INSTANTIATE_TEST_SUITE_P(Shapes, GemmTest,
                         testing::Values(Shape{1, 1, 1}, Shape{3, 8, 8}, Shape{5, 0, 7},
                                         Shape{0, 4, 2}, Shape{7, 33, 17}, Shape{64, 64, 64},
                                         Shape{131, 21, 113}, Shape{14, 803, 70},
                                         Shape{260, 6, 160}));

TEST(GemmUnderflowTest, SubnormalProductsMatchScalarOrder) {
  for (const Precision precision : {Precision::kBf16, Precision::kFp32}) {
    ExpectScalarBitsForAllTransposes<float>(precision, {40, 9, 48}, 0x1p-63F);
  }
}

TEST(PackedMatrixTest, TransposedRowsOfIncrementallyPackedFactorsMatchScalarOrder) {
  const Matrix<float> left = CreateRandomMatrix(37, 150, 1);
  const Matrix<Bf16> right = CreateRandomMatrix<Bf16>(37, 70, 2);
  Matrix<float> expected(86, 70);
  MultiplyScalar(Precision::kBf16, Transpose(left).SliceRows(64, 86), right, expected.view(),
                 OutputMode::kOverwrite);
  ExpectSameBitsEverywhere([&](ThreadPool& pool) {
    PackedMatrix packed_left(37, 150);
    packed_left.PackRows(20, left.view().SliceRows(20, 17));
    packed_left.PackRows(0, left.view().SliceRows(0, 20));
    Matrix<float> actual(86, 70);
    const ScopedFlushToZero flush_to_zero;
    MultiplyTransposedRows(packed_left, PackedMatrix(right, pool), 64, actual.view());
    EXPECT_EQ(ComputeMatrixDigest(actual), ComputeMatrixDigest(expected));
    return ComputeMatrixDigest(actual);
  });
}

}  // namespace
}  // namespace farpipe
