#include "optimizer/fast_newton_schulz.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <functional>
#include <numeric>
#include <vector>

#include "base/random.h"
#include "kernels/isa.h"
#include "kernels/thread_pool.h"
#include "optimizer/newton_schulz.h"

namespace farpipe {
namespace {

struct TestMatrix {
  size_t row_count;
  size_t column_count;
  std::vector<float> values;

  TestMatrix(size_t rows, size_t columns, const std::function<float(size_t, size_t)>& get_element)
      : row_count(rows), column_count(columns), values(rows * columns) {
    for (size_t i = 0; i < values.size(); ++i) values[i] = get_element(i / columns, i % columns);
  }

  TestMatrix Orthogonalize(decltype(OrthogonalizeMatrix) function = OrthogonalizeMatrixFast,
                           int thread_count = 1) const {
    ThreadPool pool(thread_count);
    TestMatrix result = *this;
    function(result.values, row_count, column_count, pool);
    return result;
  }

  // By power iteration.
  double ComputeSpectralNorm() const {
    std::vector<double> input(column_count);
    for (size_t i = 0; i < column_count; ++i) input[i] = RandomStream{9}.GetNormal(i);
    double norm = 1;
    for (int iteration = 0; iteration < 20; ++iteration) {
      std::vector<double> output(column_count);
      for (const float* row = values.data(); row != values.data() + values.size();
           row += column_count) {
        const double product = std::inner_product(input.begin(), input.end(), row, 0.0) / norm;
        for (size_t i = 0; i < column_count; ++i) output[i] += product * row[i];
      }
      input = output;
      norm = std::sqrt(std::inner_product(input.begin(), input.end(), input.begin(), 0.0));
    }
    return std::sqrt(norm);
  }
};

float GetNormal(uint64_t seed, size_t row, size_t column = 0) {
  return RandomStream{seed}.GetNormal(row << 16 | column);
}

TestMatrix CreateGaussian(size_t row_count, size_t column_count, float deviation = 1) {
  return {row_count, column_count,
          [&](size_t row, size_t column) { return deviation * GetNormal(1, row, column); }};
}

double ComputeDot(const TestMatrix& left, const TestMatrix& right) {
  return std::inner_product(left.values.begin(), left.values.end(), right.values.begin(), 0.0);
}

TEST(FastNewtonSchulzTest, HasTheDirectionAndNormOfVersion1) {
  for (const auto& [row_count, column_count] :
       {std::pair(256, 256), {257, 700}, {700, 301}, {1030, 1025}}) {
    for (const float deviation : {1e-10F, 1e10F}) {
      const TestMatrix input = CreateGaussian(row_count, column_count, deviation);
      const TestMatrix actual = input.Orthogonalize();
      const TestMatrix expected = input.Orthogonalize(OrthogonalizeMatrix);
      const double actual_norm = std::sqrt(ComputeDot(actual, actual));
      const double expected_norm = std::sqrt(ComputeDot(expected, expected));
      EXPECT_NE(actual.values, expected.values);
      EXPECT_NEAR(actual_norm / expected_norm, 1, 0.08) << row_count;
      EXPECT_GT(ComputeDot(actual, expected) / (actual_norm * expected_norm), 0.95) << row_count;
    }
  }
}

// The rounding errors of these matrices add up instead of cancelling.
TEST(FastNewtonSchulzTest, BoundsTheSingularValuesOfStructuredMatrices) {
  for (uint64_t seed = 0; seed < 40; seed += 4) {
    const float weight = 0.02F * static_cast<float>(seed);
    const std::vector<std::function<float(size_t, size_t)>> generators = {
        [&](size_t row, size_t column) { return 1 + weight * GetNormal(seed, row, column); },
        [&](size_t row, size_t column) {
          return GetNormal(seed, column) +
                 std::copysign(weight, GetNormal(seed + 1, row)) * GetNormal(seed + 2, column);
        },
        [&](size_t row, size_t column) {
          return row == column ? std::exp(2 * GetNormal(seed, row)) : 0;
        },
        [&](size_t row, size_t column) {
          return GetNormal(seed, row, column) * std::exp(3 * GetNormal(seed + 1, column));
        }};
    for (size_t index = 0; index < generators.size(); ++index) {
      const TestMatrix input(256, 704, generators[index]);
      const TestMatrix actual = input.Orthogonalize();
      EXPECT_NE(actual.values, input.Orthogonalize(OrthogonalizeMatrix).values);
      EXPECT_NEAR(actual.ComputeSpectralNorm(), 0.95, 0.3) << seed << ", generator " << index;
    }
  }
}

TEST(FastNewtonSchulzTest, HasTheSameBitsOnEveryIsaAndThreadCount) {
  for (const TestMatrix& input : {CreateGaussian(601, 259), CreateGaussian(1025, 1030)}) {
    const TestMatrix expected = input.Orthogonalize();
    for (const Isa isa : ListAvailableIsas()) {
      SetIsa(isa);
      EXPECT_EQ(input.Orthogonalize(OrthogonalizeMatrixFast, 3).values, expected.values);
    }
  }
}

TEST(FastNewtonSchulzTest, UsesVersion1ForASmallMatrixOrAnOverflow) {
  for (const TestMatrix& input : {CreateGaussian(255, 300), CreateGaussian(256, 300, 1e30F)}) {
    EXPECT_EQ(input.Orthogonalize().values, input.Orthogonalize(OrthogonalizeMatrix).values);
  }
}

TEST(FastNewtonSchulzTest, KeepsZerosAndNonFiniteValues) {
  TestMatrix input = CreateGaussian(256, 300, 0);
  EXPECT_EQ(input.Orthogonalize().values, input.values);
  for (const float value : {NAN, INFINITY}) {
    input.values[777] = value;
    EXPECT_TRUE(std::isnan(input.Orthogonalize().values[777]));
  }
}

TEST(FastNewtonSchulzTest, ToleratesSquaresThatUnderflow) {
  TestMatrix input = CreateGaussian(256, 300, 1e-20F);
  input.values[0] = 2e-19F;
  EXPECT_NEAR(input.Orthogonalize().ComputeSpectralNorm(), 1.1, 0.1);
}

}  // namespace
}  // namespace farpipe
