#pragma once

#include <chrono>

namespace farpipe {

// Returns the least round trip that the kernel has recently measured on a TCP socket. Unlike the
// smoothed one, it excludes the peer's delayed acknowledgements.
std::chrono::microseconds GetMinRoundTripTime(int descriptor);

}  // namespace farpipe
