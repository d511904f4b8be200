#pragma once

#include <cstdint>

namespace farpipe {

// The format of the operands of the model's matrix products: `training.precision`. kInt7 is int8
// with Int8Range::kNarrow (kernels/int8_panel.h), which only a PackedFactor has.
enum class NumberFormat : uint8_t { kBf16, kInt8, kInt7 };

}  // namespace farpipe
