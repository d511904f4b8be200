#include "kernels/math.h"

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <limits>
#include <numbers>

namespace farpipe {
namespace {

// The exact constants minus their nearest doubles.
constexpr double kLn2Remainder = 2.3190468138462996e-17;
constexpr double kHalfPiRemainder = 6.123233995736766e-17;

}  // namespace

double ComputeExp(double x) {
  if (std::isnan(x)) return x;
  x = std::clamp(x, -800.0, 800.0);
  const double exponent = std::round(x * std::numbers::log2e);
  const double reduced = std::fma(-exponent, std::numbers::ln2, x) - exponent * kLn2Remainder;
  double series = 1;
  for (int term = 14; term >= 1; --term) series = 1 + series * reduced / term;
  return std::ldexp(series, static_cast<int>(exponent));
}

double ComputeLog(double x) {
  if (x == 0) return -std::numeric_limits<double>::infinity();
  if (x < 0) return std::numeric_limits<double>::quiet_NaN();
  if (!std::isfinite(x)) return x;
  int exponent = 0;
  double mantissa = std::frexp(x, &exponent);
  if (mantissa < std::numbers::sqrt2 / 2) {
    mantissa *= 2;
    --exponent;
  }
  // log(mantissa) = 2 atanh(ratio).
  const double ratio = (mantissa - 1) / (mantissa + 1);
  double series = 0;
  for (int power = 23; power >= 1; power -= 2) series = 1.0 / power + series * (ratio * ratio);
  return exponent * std::numbers::ln2 + 2 * ratio * series;
}

double ComputePow(double base, double exponent) { return ComputeExp(exponent * ComputeLog(base)); }

SinCos ComputeSinCos(double radians) {
  const double quadrant = std::round(radians * (2 / std::numbers::pi));
  const double reduced =
      std::fma(-quadrant, std::numbers::pi / 2, radians) - quadrant * kHalfPiRemainder;
  double sin = 1;
  double cos = 1;
  for (int power = 18; power >= 2; power -= 2) {
    sin = 1 - sin * (reduced * reduced) / (power * (power + 1));
    cos = 1 - cos * (reduced * reduced) / (power * (power - 1));
  }
  sin *= reduced;
  switch (static_cast<int64_t>(quadrant) & 3) {
    case 0:
      return {sin, cos};
    case 1:
      return {cos, -sin};
    case 2:
      return {-sin, -cos};
    default:
      return {-cos, sin};
  }
}

}  // namespace farpipe
