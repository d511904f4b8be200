#pragma once

#include <algorithm>
#include <map>
#include <string_view>
#include <tuple>

#include "simulation/basic_cluster.h"

namespace farpipe::simulation {

// Measures the time in which at least one of `machines` runs a job that is new to it. A job is
// identified by its run and label, so a livelock adds nothing after its first round. It counts on
// two workers, because an audit repeats it. A forward pass counts twice on each, because a small
// runtime.activation_memory_mib requires its repetition.
class WorkMeter {
 public:
  explicit WorkMeter(MachineList machines) : machines_(std::move(machines)) {}

  void OnJobStarted(const Machine& machine, const JobLabel& label, Time now, Duration duration) {
    if (std::ranges::find(machines_, &machine) == machines_.end()) return;
    const int run_index = machine.replay.run_index.value_or(machine.run_index);
    auto& counts = run_counts_[{run_index, label.name, label.stage, label.step, label.microbatch}];
    if (counts.size() == kMaxWorkersPerJob && !counts.contains(&machine)) return;
    const int run_count = ++counts[&machine];
    if (run_count > (label.name == std::string_view("forward") ? 2 : 1)) return;
    const Time previous_end_time = std::exchange(end_time_, std::max(end_time_, now + duration));
    duration_ += end_time_ - std::max(previous_end_time, now);
  }

  // Until `now`, which is not before the last job's start.
  Duration GetDuration(Time now) const { return duration_ - (std::max(end_time_, now) - now); }

 private:
  static constexpr size_t kMaxWorkersPerJob = 2;

  MachineList machines_;
  std::map<std::tuple<int, std::string_view, Stage, Step, Microbatch>,
           std::map<const Machine*, int>>
      run_counts_;
  Duration duration_{};
  Time end_time_{};
};

}  // namespace farpipe::simulation
