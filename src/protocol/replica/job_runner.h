#pragma once

#include <array>
#include <functional>
#include <list>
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

// Runs compute jobs and measures this worker's speed. Up to NodeOptions::max_concurrent_jobs tasks
// of distinct microbatches run at once; a job that is not a task runs alone. Nothing is queued, so
// that each job is chosen with the latest information. A job that fails twice fails the run.
class JobRunner {
 public:
  explicit JobRunner(Context& context) : context_(context) {}

  bool IsBusy() const { return !jobs_.empty(); }
  bool CanStartTask() const;
  // Requires CanStartTask() for a task, and !IsBusy() for any other job.
  void Start(ComputeJob job);
  // Call before anything else after a completion, to time it.
  void Advance();
  // The time for which a task occupies the whole worker: concurrent tasks share the elapsed time
  // equally. Includes the delay of a running task that is overdue.
  TaskCosts EstimateCosts() const;

 private:
  struct Average {
    double duration_us = 0;
    int sample_count = 0;
  };

  struct StartedJob {
    std::optional<TaskKind> task;
    double duration_us = 0;  // Its share of the time until `advance_time_`.
    bool is_complete = false;
    bool has_failed = false;
  };

  void AddSample(TaskKind task, double duration_us);
  void OnFailure(const JobLabel& label, const std::string& message, bool was_refused);

  Context& context_;
  std::list<StartedJob> jobs_;  // Completions point to the elements.
  Time advance_time_{};
  std::array<Average, 3> averages_;
  std::set<std::pair<Step, Microbatch>> failures_;
};

}  // namespace farpipe
