#pragma once

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sys/random.h>

#include <array>
#include <string>

#include "base/file_descriptor.h"

namespace farpipe {

// Returns 256 random bits in hexadecimal.
inline std::string GenerateSecret() {
  std::array<uint8_t, 32> bytes{};
  CheckSystemCall(getrandom(bytes.data(), bytes.size(), 0), "generate a secret");
  return fmt::format("{:02x}", fmt::join(bytes, ""));
}

}  // namespace farpipe
