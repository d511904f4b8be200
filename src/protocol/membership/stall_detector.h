#pragma once

#include <deque>
#include <optional>

#include "protocol/membership/router.h"

namespace farpipe {

// Finds out whether this worker keeps stalling: its process is suspended, or its machine hears
// nothing from its site. Its tasks are fast between the stalls, but each step would wait for the
// end of one. It needs no work to notice that they have ended
// (journal/bug-A417-intermittent-straggler.md).
class StallDetector {
 public:
  StallDetector(const Context& context, const Membership& membership, Router& router)
      : context_(context), membership_(membership), router_(router) {}

  // Call for every frame.
  void OnFrame();
  // Call in each round. A slow network explains the stalls, and has its own rule for a recovery.
  void UpdateStalls(bool has_slow_network);

  bool has_frequent_stalls() const { return has_frequent_stalls_; }

 private:
  struct Stall {
    Time start_time;
    Time end_time;
    Duration cost;  // For how long the other workers may have waited.
  };

  // Records a stall until now, if nothing has happened for long enough since `due_time`.
  void RecordStall(Time due_time);
  void SendPingIfDue();
  // The part of the time since the first of `stalls_` that they have cost, or 0 if they are few.
  double ComputeStalledShare() const;

  const Context& context_;
  const Membership& membership_;
  Router& router_;
  std::deque<Stall> stalls_;  // The latest ones.
  std::optional<Time> round_time_;
  Time frame_time_{};
  Time ping_time_{};
  size_t ping_count_ = 0;
  bool awaits_frame_ = false;  // None has arrived since `ping_time_`.
  bool has_frequent_stalls_ = false;
};

}  // namespace farpipe
