#pragma once

#include <deque>
#include <map>

#include "protocol/scheduling/stage_view.h"

namespace farpipe {

// Measures the time from a step's last weight gradient until every site of the stage has the total.
// Lanes add that time to each step, and a single computing site does not.
class ExchangeTimer {
 public:
  explicit ExchangeTimer(const Context& context) : context_(context) {}

  void Update(const StageView& view);
  // Returns the least of the last three durations, or zero until there are three.
  Duration EstimateDuration() const;

 private:
  bool IsSummed(const StageView& view, Step step) const;

  const Context& context_;
  Step last_started_step_;
  std::map<Step, Time> start_times_;
  std::deque<Duration> durations_;
};

}  // namespace farpipe
