#include "kernels/math.h"

#include <gtest/gtest.h>

#include <cmath>
#include <limits>

namespace farpipe {
namespace {

constexpr double kInfinity = std::numeric_limits<double>::infinity();

TEST(MathTest, MatchesLibm) {
  for (int i = -2000; i <= 2000; ++i) {
    const double x = i * 0.3479;
    EXPECT_NEAR(ComputeExp(x) / std::exp(x), 1, 1e-15) << x;
    EXPECT_NEAR(ComputeLog(std::exp(x)), std::log(std::exp(x)), 1e-15 * std::abs(x)) << x;
    EXPECT_NEAR(ComputePow(0.999, i) / std::pow(0.999, i), 1, 2e-15) << i;
    EXPECT_NEAR(ComputeSinCos(x * i).sin, std::sin(x * i), 1e-15) << x * i;
    EXPECT_NEAR(ComputeSinCos(-x).cos, std::cos(x), 1e-15) << x;
  }
}

TEST(MathTest, HandlesLimits) {
  EXPECT_EQ(ComputeExp(-kInfinity), 0);
  EXPECT_EQ(ComputeExp(1e9), kInfinity);
  EXPECT_EQ(ComputeLog(0), -kInfinity);
  EXPECT_EQ(ComputeLog(kInfinity), kInfinity);
  EXPECT_EQ(ComputePow(0, 3), 0);
  EXPECT_TRUE(std::isnan(ComputeLog(-1)));
  EXPECT_TRUE(std::isnan(ComputeExp(std::nan(""))));
}

}  // namespace
}  // namespace farpipe
