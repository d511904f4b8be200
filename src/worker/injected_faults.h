#pragma once

// The faults of `launch --faults` that a worker must apply to itself.

#include <cstdint>

#include "base/bytes.h"

namespace farpipe {

// The content of the file that the launcher shares with a worker, and may change at any time.
// Missing bytes are zero. In the functions below, a `descriptor` of -1 means no faults.
struct InjectedFaults {
  double disk_delay_seconds = 0;
  bool has_wrong_codec_message = false;
};

// Emulates a slow or hung disk.
void WaitForDiskDelay(int descriptor);

// If that fault is pending, ends it, and makes the valid `message` name an unknown codec version.
void InjectWrongCodec(int descriptor, SharedBytes& message);

}  // namespace farpipe
