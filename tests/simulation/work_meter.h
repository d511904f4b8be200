#pragma once

#include <map>
#include <string_view>
#include <tuple>

#include "simulation/machine.h"

namespace farpipe::simulation {

// Measures the time in which at least one worker runs a job that is new to it. A job is identified
// by its run and label, so a livelock adds nothing after its first round. A forward pass counts
// twice, because a small runtime.activation_memory_mib requires its repetition.
class WorkMeter {
 public:
  void OnJobStarted(const Machine& machine, const JobLabel& label, Time now, Duration duration) {
    const int run_index = machine.replay.run_index.value_or(machine.run_index);
    const int run_count =
        ++run_counts_[{&machine, run_index, label.name, label.stage, label.step, label.microbatch}];
    if (run_count > (label.name == std::string_view("forward") ? 2 : 1)) return;
    const Time previous_end_time = std::exchange(end_time_, std::max(end_time_, now + duration));
    duration_ += end_time_ - std::max(previous_end_time, now);
  }

  // Until `now`, which is not before the last job's start.
  Duration GetDuration(Time now) const { return duration_ - (std::max(end_time_, now) - now); }

 private:
  std::map<std::tuple<const Machine*, int, std::string_view, Stage, Step, Microbatch>, int>
      run_counts_;
  Duration duration_{};
  Time end_time_{};
};

}  // namespace farpipe::simulation
