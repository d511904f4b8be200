#include "optimizer/newton_schulz.h"

#include <gtest/gtest.h>

#include <vector>

#include "base/random.h"
#include "kernels/thread_pool.h"

namespace farpipe {
namespace {

std::vector<float> TransposeMatrix(const std::vector<float>& matrix, size_t row_count) {
  std::vector<float> transposed(matrix.size());
  const size_t column_count = matrix.size() / row_count;
  for (size_t index = 0; index < matrix.size(); ++index) {
    transposed[index % column_count * row_count + index / column_count] = matrix[index];
  }
  return transposed;
}

TEST(NewtonSchulzTest, MakesTheShorterSideNearlyOrthonormal) {
  constexpr size_t kRowCount = 150;
  constexpr size_t kColumnCount = 333;
  std::vector<float> wide(kRowCount * kColumnCount);
  const RandomStream random = {1};
  for (size_t index = 0; index < wide.size(); ++index) {
    // The rows' lengths differ by a factor of up to 10.
    wide[index] =
        1e-6F * random.GetNormal(index) * static_cast<float>(1 + index / kColumnCount % 10);
  }
  std::vector<float> tall = TransposeMatrix(wide, kRowCount);
  ThreadPool pool(2);
  OrthogonalizeMatrix(wide, kRowCount, kColumnCount, pool);
  OrthogonalizeMatrix(tall, kColumnCount, kRowCount, pool);

  for (const std::vector<float>& result : {wide, TransposeMatrix(tall, kColumnCount)}) {
    for (size_t left = 0; left < kRowCount; ++left) {
      for (size_t right = 0; right <= left; ++right) {
        double product = 0;
        for (size_t k = 0; k < kColumnCount; ++k) {
          product += result[left * kColumnCount + k] * result[right * kColumnCount + k];
        }
        ASSERT_NEAR(product, left == right ? 0.95 : 0, left == right ? 0.5 : 0.25);
      }
    }
  }
}

TEST(NewtonSchulzTest, KeepsAZeroMatrix) {
  std::vector<float> matrix(15);
  ThreadPool pool;
  OrthogonalizeMatrix(matrix, 3, 5, pool);
  EXPECT_EQ(matrix, std::vector<float>(15));
}

}  // namespace
}  // namespace farpipe
