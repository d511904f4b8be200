#include "codec/residual_codebooks.h"

#include <gtest/gtest.h>

#include "codec/test_boundary.h"

namespace farpipe {
namespace {

TEST(ResidualCodebooksTest, UpdatesOneSliceAndReseedsItsUnusedCodewords) {
  const ResidualCodebooks codebooks({.row_count = 16, .column_count = 4, .bits = 1});
  Matrix<float> matrix(codebooks.GetMatrixShape().row_count,
                       codebooks.GetMatrixShape().column_count);
  codebooks.InitializeMatrix(matrix.view(), {1});
  const auto unused = codebooks.GetCodewords(matrix.view(), 0, 1).SliceRows(1, 15);
  for (size_t k = 0; k < unused.row_count; ++k) unused(k, 0) = 1000;
  const Matrix<float> before = CopyMatrix(matrix);

  // Only codeword 0 of level 1 was used, by vectors that lie 0.25 further along dimension 2.
  const MatrixShape shape = codebooks.GetStatisticsShape();
  Matrix<float> statistics = CreateZeroMatrix(shape.row_count, shape.column_count);
  statistics(codebooks.dimension(), 0) = 0.5F;
  statistics(2, 0) = 0.125F;
  EXPECT_EQ(codebooks.UpdateMatrix(matrix.view(), statistics.view(), Step(1), {2}), 1.0 / 16);

  EXPECT_FLOAT_EQ(matrix(1, 2), before(1, 2) + 0.25F);
  for (size_t k = 0; k < unused.row_count; ++k) EXPECT_NEAR(unused(k, 0), matrix(1, 0), 1);
  for (size_t i = 0; i < matrix.column_count(); ++i) {
    EXPECT_EQ(matrix(0, i), before(0, i));
    EXPECT_EQ(matrix(2, i), before(2, i));
  }
}

TEST(ResidualCodebooksTest, LearningLowersTheErrorInBothDirections) {
  TestBoundary boundary({2, 64, 100, 4, 1, 2048}, {.defaults = {8, "rvq", 64, 2}});
  boundary.RunSteps(2, 0);
  const auto initial = GetCodecMetrics(*boundary.state);
  boundary.RunSteps(20, 0);
  const auto learned = GetCodecMetrics(*boundary.state);
  for (const std::string prefix : {"", "gradient_"}) {
    EXPECT_LT(learned.at(prefix + "quantization_error"),
              0.85 * initial.at(prefix + "quantization_error"));
    EXPECT_GT(learned.at(prefix + "codebook_use"), 0.95);
  }
}

}  // namespace
}  // namespace farpipe
