#pragma once

#include <cmath>
#include <cstdint>

#include "codec/errors.h"

namespace farpipe {

// Microbatch losses are summed as integers in units of 2^-32, so their order does not matter.
inline constexpr double kLossUnit = 0x1p-32;

// `loss` is a microbatch's mean. The limit leaves room for kMaxMicrobatchCount of them. The
// mean `weight` of a step's microbatches is at most 1.
inline int64_t ConvertLossToFixedPoint(double loss, double weight = 1) {
  if (!(std::abs(loss) < 0x1p16)) {
    throw NonFiniteError("the loss is {}, which is non-finite or exceeds 2^16", loss);
  }
  return std::llround(loss * weight / kLossUnit);
}

inline double ComputeMeanLoss(int64_t loss_sum, int microbatch_count) {
  return static_cast<double>(loss_sum) * kLossUnit / microbatch_count;
}

}  // namespace farpipe
