#include "optimizer/stiefel.h"

#include <gtest/gtest.h>

#include <limits>

#include "codec/matrix_util.h"

namespace farpipe {
namespace {

TEST(StiefelTest, MeasuresTheLargestGramError) {
  ThreadPool pool;
  Matrix<float> matrix = CreateZeroMatrix(40, 19);
  for (size_t i = 0; i < 19; ++i) matrix(2 * i, i) = 1;
  EXPECT_EQ(MeasureOrthogonalityError(matrix.view(), pool), 0);
  matrix(2, 17) = 0.125F;
  EXPECT_EQ(MeasureOrthogonalityError(matrix.view(), pool), 0.125);
  matrix(39, 0) = std::numeric_limits<float>::quiet_NaN();
  EXPECT_EQ(MeasureOrthogonalityError(matrix.view(), pool),
            std::numeric_limits<double>::infinity());
}

TEST(StiefelTest, RetractionLeavesAnOrthonormalMatrixUnchanged) {
  ThreadPool pool;
  const Matrix<float> original = CreateRandomOrthonormal(70, 70, {1}, pool);
  Matrix<float> matrix = CopyMatrix(original);
  OrthonormalizeColumns(matrix.view(), pool);
  for (size_t i = 0; i < matrix.span().size(); ++i) {
    ASSERT_NEAR(matrix.span()[i], original.span()[i], 1e-7);
  }
}

TEST(StiefelTest, OrthogonalityDoesNotDriftOverManyUpdates) {
  ThreadPool pool;
  Matrix<float> matrix = CreateRandomOrthonormal(16, 4, {1}, pool);
  Matrix<float> momentum = CreateZeroMatrix(16, 4);
  Matrix<float> gradient(16, 4);
  for (uint64_t step = 0; step < 100000; ++step) {
    const RandomStream random{2, step};
    for (size_t i = 0; i < gradient.span().size(); ++i) gradient.span()[i] = random.GetNormal(i);
    UpdateStiefel(matrix, momentum, gradient.view(), 0.01, pool);
    ASSERT_LT(MeasureOrthogonalityError(matrix.view(), pool), 1.3e-7) << step;
  }
}

}  // namespace
}  // namespace farpipe
