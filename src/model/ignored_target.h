#pragma once

#include <cstdint>

namespace farpipe {

// The target of a token that has neither a loss nor a logit gradient.
inline constexpr uint32_t kIgnoredTarget = UINT32_MAX;

}  // namespace farpipe
