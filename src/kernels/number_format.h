#pragma once

#include <cstdint>

namespace farpipe {

// The format of the operands of the model's matrix products: `training.precision`.
enum class NumberFormat : uint8_t { kBf16, kInt8 };

}  // namespace farpipe
