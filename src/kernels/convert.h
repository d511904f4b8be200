#pragma once

#include <span>

#include "kernels/bf16.h"

namespace farpipe {

// Element-wise conversions between spans of equal size.
void RoundToBf16(std::span<const float> source, std::span<Bf16> destination);
void ConvertToFloat(std::span<const Bf16> source, std::span<float> destination);

}  // namespace farpipe
