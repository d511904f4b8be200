#pragma once

namespace farpipe {

// Llama 3's scaling of the rotary frequencies. A frequency that completes fewer than
// `low_frequency_factor` turns in `original_length` positions is divided by `factor`, one that
// completes more than `high_frequency_factor` is unchanged, and those between are interpolated.
struct RopeScaling {
  double factor = 1;  // 1 disables the scaling.
  double low_frequency_factor = 1;
  double high_frequency_factor = 4;
  int original_length = 8192;
};

}  // namespace farpipe
