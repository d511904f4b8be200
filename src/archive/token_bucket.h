#pragma once

#include <algorithm>

namespace farpipe {

// Limits the use of a resource to an average rate, after a burst.
class TokenBucket {
 public:
  explicit TokenBucket(double burst) : burst_(burst), balance_(burst) {}

  // Returns the seconds to wait after using `amount` at `time_seconds`. A `rate` of 0 is no limit.
  double ComputeDelay(double amount, double rate, double time_seconds) {
    balance_ = std::min(burst_, balance_ + rate * (time_seconds - time_seconds_)) - amount;
    time_seconds_ = time_seconds;
    if (rate == 0) balance_ = burst_;
    return balance_ < 0 ? -balance_ / rate : 0;
  }

 private:
  const double burst_;
  double balance_;
  double time_seconds_ = 0;
};

}  // namespace farpipe
