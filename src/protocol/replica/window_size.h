#pragma once

#include <algorithm>
#include <utility>

#include "protocol/host.h"

namespace farpipe {

// How many microbatches a replica must work on to keep a long, fast path through the later stages
// full: a multiple of the gradients that arrive in the path's shortest round trip.
class WindowSize {
 public:
  // `start_time` is that of the microbatch's forward task.
  void OnGradient(Time start_time, Time now) {
    min_round_trip_ = std::min(min_round_trip_, now - start_time);
    if (now - round_start_time_ >= min_round_trip_) {
      round_start_time_ = now;
      gradient_count_ = 0;
    }
    max_gradient_count_ = std::max(max_gradient_count_, ++gradient_count_);
  }

  int GetSize(int min_size) const {
    return std::clamp(kGain * max_gradient_count_, min_size, kMaxGrowth * min_size);
  }

 private:
  // A microbatch stays for two round trips, the first for the subscriptions, and a window is half
  // empty before it advances. Any gain above 4 lets a window that limits the rate grow.
  static constexpr int kGain = 6;
  // The protocol's time per task is linear in the window.
  static constexpr int kMaxGrowth = 16;

  Duration min_round_trip_ = Duration::max();
  Time round_start_time_{};
  int gradient_count_ = 0;  // In this round.
  int max_gradient_count_ = 0;
};

}  // namespace farpipe
