#pragma once

#include <algorithm>
#include <functional>
#include <tuple>
#include <vector>

#include "protocol/host.h"

namespace farpipe::simulation {

// The simulated clock. Actions run in order of time, and then in the order they were scheduled.
class EventQueue {
 public:
  Time GetTime() const { return now_; }
  // Since the start of the simulation; its CPU time is about proportional to this.
  uint64_t GetScheduledCount() const { return next_sequence_; }

  void Schedule(Duration delay, std::function<void()> action) {
    heap_.push_back({now_ + delay, next_sequence_++, std::move(action)});
    std::push_heap(heap_.begin(), heap_.end(), IsLater());
  }

  // Runs the next action if it is due by `deadline`. Otherwise sets the clock to `deadline` and
  // returns false.
  bool RunNext(Time deadline) {
    if (heap_.empty() || heap_.front().time > deadline) {
      now_ = deadline;
      return false;
    }
    std::pop_heap(heap_.begin(), heap_.end(), IsLater());
    const Entry entry = std::move(heap_.back());
    heap_.pop_back();
    now_ = entry.time;
    entry.action();
    return true;
  }

 private:
  struct Entry {
    Time time;
    uint64_t sequence;
    std::function<void()> action;
  };
  struct IsLater {
    bool operator()(const Entry& left, const Entry& right) const {
      return std::tie(left.time, left.sequence) > std::tie(right.time, right.sequence);
    }
  };

  Time now_{0};
  uint64_t next_sequence_ = 0;
  std::vector<Entry> heap_;
};

}  // namespace farpipe::simulation
