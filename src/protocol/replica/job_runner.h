#pragma once

#include <array>
#include <functional>
#include <optional>
#include <set>
#include <string>

#include "protocol/context.h"
#include "protocol/messages.h"

namespace farpipe {

// The three tasks of a microbatch.
enum class TaskKind : uint8_t { kForward, kBackward, kWeightGradient };

struct ComputeJob {
  JobLabel label;
  std::optional<TaskKind> task;
  std::function<Completion(ThreadPool&)> run;
  // Called if `run` throws Error: discards the inputs if they were refused, and otherwise whatever
  // the job may have modified, so that the job is planned again.
  std::function<void(bool was_refused)> on_failure;
};

// Runs one compute job at a time, so that each is chosen with the latest information, and measures
// this worker's speed. A job that fails twice fails the run.
class JobRunner {
 public:
  explicit JobRunner(Context& context) : context_(context) {}

  bool IsBusy() const { return is_busy_; }
  void Start(ComputeJob job);
  // Call before anything else after a completion, to time it.
  void Advance();
  // Includes the delay of a running task that is overdue.
  TaskCosts EstimateCosts() const;

 private:
  struct Average {
    double duration_us = 0;
    int sample_count = 0;
  };

  void OnFailure(const JobLabel& label, const std::string& message, bool was_refused);

  Context& context_;
  bool is_busy_ = false;
  std::optional<TaskKind> timed_task_;
  Time start_time_{};
  std::array<Average, 3> averages_;
  std::set<std::pair<Step, Microbatch>> failures_;
};

}  // namespace farpipe
