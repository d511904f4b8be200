#pragma once

namespace farpipe {

// The part of a link's queueing delay that a lower rate does not remove: jitter, a longer route or
// another user's standing queue. It is measured in a probe of a few rounds at a reduced rate, when
// the delay has pinned the window at its least, and then periodically for as long as it lasts.
class ForeignDelay {
 public:
  // Takes one round's typical delay. Returns whether the next round belongs to a probe.
  bool AddRound(double delay_ms, bool is_window_least);

  double delay_ms() const { return delay_ms_; }

 private:
  double delay_ms_ = 0;
  int round_count_ = 0;  // Towards the next probe.
  int remaining_probe_rounds_ = 0;
  double probe_sum_ms_ = 0;
};

}  // namespace farpipe
