#pragma once

namespace farpipe::simulation {

// The CPU time for a payload on a worker with network threads, as parts of that on a worker without
// them. journal/network-threads.md has the measurements.
inline constexpr double kEventLoopPayloadShare = 0.2;
inline constexpr double kNetworkThreadPayloadShare = 0.45;

}  // namespace farpipe::simulation
