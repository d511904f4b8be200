#pragma once

#include <exception>
#include <functional>
#include <list>
#include <optional>
#include <set>

#include "protocol/context.h"
#include "protocol/messages.h"
#include "protocol/replica/speed_estimator.h"

namespace farpipe {

// The three tasks of a microbatch.
enum class TaskKind : uint8_t { kForward, kBackward, kWeightGradient };

// From the most urgent.
enum class JobRank : uint8_t {
  kLoad,
  kSum,  // Before the update, because other replicas wait for it.
  kUpdate,
  kValidation,
  kFeedsPipeline,  // A forward task, or a weight gradient that frees memory for one.
  kBackward,
  kForward,
  kWeightGradient,
  kForwardOverBudget,
  kForwardUnstored,
  kAudit,
  kUpdateAudit,
  kBlocked
};

// The job with the lowest one runs next, whichever stage it belongs to.
struct JobPriority {
  Step step;
  JobRank rank = JobRank::kLoad;
  int order = 0;
  auto operator<=>(const JobPriority&) const = default;
};

// Creating a job has no effect, so the replicas of a worker can each propose one.
struct ComputeJob {
  JobLabel label;
  std::optional<TaskKind> task;
  std::function<Completion(ThreadPool&)> run;
  // Called if `run` throws Error: discards the inputs if they were refused, and otherwise whatever
  // the job may have modified, so that the job is planned again.
  std::function<void(bool was_refused)> on_failure;
  std::function<void()> on_start;
  JobPriority priority;
  Duration max_duration{};  // On the slowest machine. It applies until such a job has been timed.
  size_t memory_bytes = 0;  // The most that it allocates.
  bool is_preemptible = false;  // It is no task, but tasks start beside it and take its threads.
};

// Replaces `best` if `candidate` is more urgent.
void KeepMoreUrgentJob(std::optional<ComputeJob> candidate, std::optional<ComputeJob>& best);

// Runs compute jobs and measures this worker's speed. Up to NodeOptions::max_concurrent_jobs tasks
// of distinct microbatches run at once; any other job starts alone, and only a preemptible one
// lets tasks start beside it. Nothing is queued, so that each job is chosen with the latest
// information. A job that fails twice, or exceeds its timeout, sets Context::job_failure.
class JobRunner {
 public:
  explicit JobRunner(Context& context);

  bool IsBusy() const { return !jobs_.empty(); }
  bool CanStartTask() const;
  bool CanStart(const ComputeJob& job) const;
  // Requires CanStart(job).
  void Start(ComputeJob job);
  // The sum of ComputeJob::memory_bytes over the running jobs.
  size_t SumReservedBytes() const;
  // Call before anything else after a completion, to time it.
  void RecordCompletions();

  // The time for which a job occupies the whole worker: the tasks that have the threads share the
  // elapsed time. Includes the delay of a running task that is overdue. Zero until `stage` has run
  // one.
  TaskCosts EstimateCosts(Stage stage) const;
  // Returns the one of this epoch.
  std::optional<FailedUpdate> FindFailedUpdate(Stage stage) const;

 private:
  static constexpr int kUpdateIndex = 3;  // After the TaskKinds.
  struct StartedJob {
    bool admits_tasks = false;
    std::optional<SpeedEstimator::JobKind> kind;  // Empty if the job is not measured.
    double duration_us = 0;                       // Its share of the time until `advance_time_`.
    bool is_complete = false;
    bool has_failed = false;
    bool ends_microbatch = false;
    JobLabel label;
    Duration elapsed{};  // Without its preemptions, and the pauses of the whole process.
    Duration timeout{};
    size_t memory_bytes = 0;
  };

  bool IsUrgent(const ComputeJob& job) const;
  // Adds `elapsed` to the durations of the jobs that have had the threads.
  void ChargeJobs(Duration elapsed);
  void RecordDuration(const StartedJob& job);
  Duration EstimateMaxDuration(const ComputeJob& job) const;
  void DetectHungJob();
  // `exception` holds an Error. Returns whether the job has refused an input.
  bool RecordFailure(const JobLabel& label, const std::exception_ptr& exception);

  Context& context_;
  const int max_urgent_count_;
  std::list<StartedJob> jobs_;  // Completions point to the elements.
  Time advance_time_{};
  bool is_stable_ = false;  // See Context::interrupted_process_count.
  SpeedEstimator speed_{max_urgent_count_};
  // The epochs and labels of the jobs whose last attempt failed.
  std::set<std::tuple<Digest, std::string_view, Stage, Step, Microbatch, UpdatePart>> failures_;
  // A decaying maximum of StartedJob::elapsed, by stage and JobLabel::name.
  std::map<std::pair<Stage, std::string_view>, Duration> peak_durations_;
  std::map<Stage, double> segment_durations_us_;  // Summed over the update in progress.
  std::map<std::pair<Stage, Digest>, FailedUpdate> failed_updates_;  // By stage and epoch.
};

}  // namespace farpipe
