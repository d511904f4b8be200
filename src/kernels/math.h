#pragma once

namespace farpipe {

// Replacements for libm, whose results vary with its version and the CPU. These use only correctly
// rounded operations, in a fixed order, and are accurate to about 1e-15. std::sqrt, std::fma,
// std::ldexp, std::frexp and the rounding functions are exact and need no replacement.
double ComputeExp(double x);
// Returns -infinity for 0 and NaN for a negative `x`.
double ComputeLog(double x);
// Requires base > 0, or base == 0 and exponent > 0.
double ComputePow(double base, double exponent);

struct SinCos {
  double sin;
  double cos;
};
// Requires |radians| < 1e9.
SinCos ComputeSinCos(double radians);

}  // namespace farpipe
