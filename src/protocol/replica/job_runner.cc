#include "protocol/replica/job_runner.h"

#include <cmath>

#include "codec/errors.h"

namespace farpipe {
namespace {

// The weights of a new duration in the two moving averages.
constexpr double kSlowdownWeight = 0.15;
constexpr double kDurationWeight = 0.05;
// The weight in the slowdown after a pause, in which the worker's speed may have changed unseen.
constexpr double kWeightAfterPause = 0.5;
constexpr int kPauseTaskCount = 8;
// Until a kind of job has this many samples, they say nothing about the slowdown.
constexpr int kMinSampleCount = 2;

}  // namespace

void KeepMoreUrgentJob(std::optional<ComputeJob> candidate, std::optional<ComputeJob>& best) {
  if (candidate && (!best || candidate->priority < best->priority)) best = std::move(candidate);
}

bool JobRunner::CanStartTask() const {
  return jobs_.empty() || (jobs_.front().is_task &&
                           std::cmp_less(jobs_.size(), context_.options.max_concurrent_jobs));
}

void JobRunner::Start(ComputeJob job) {
  FARPIPE_CHECK(job.task ? CanStartTask() : !IsBusy());
  Advance();
  if (job.on_start) job.on_start();
  JobLabel label = job.label;
  StartedJob* started = &jobs_.emplace_back(StartedJob{job.task.has_value()});
  if (job.task || label.name == std::string_view("update")) {
    started->average =
        &averages_[label.stage][job.task ? static_cast<size_t>(*job.task) : kUpdateIndex];
  }
  StageCounters& counters = context_.stage_counters[label.stage];
  counters.forward_count += job.task == TaskKind::kForward ? 1 : 0;
  counters.backward_count += job.task == TaskKind::kBackward ? 1 : 0;
  label.is_urgent = job.task != TaskKind::kWeightGradient && context_.GetStageCount() > 1;
  context_.host.SubmitCompute(
      label,
      [this, started, job = std::move(job),
       epoch = context_.epoch](ThreadPool& pool) -> Completion {
        Completion completion;
        try {
          completion = job.run(pool);
        } catch (const Error& error) {
          const bool was_refused = dynamic_cast<const RefusalError*>(&error) != nullptr;
          completion = [this, started, label = job.label, on_failure = job.on_failure, was_refused,
                        message = std::string(error.what())] {
            started->average = nullptr;
            OnFailure(label, message, was_refused);
            if (on_failure) on_failure(was_refused);
          };
        }
        return [this, started, epoch, completion = std::move(completion)] {
          started->is_complete = true;
          context_.has_completion = true;
          if (epoch == context_.epoch) completion();
        };
      });
}

void JobRunner::OnFailure(const JobLabel& label, const std::string& message, bool was_refused) {
  context_.RecordEvent({.kind = was_refused ? EventKind::kRefuse : EventKind::kWarning,
                        .stage = label.stage,
                        .step = label.step,
                        .microbatch = label.microbatch,
                        .detail = message});
  // A load refuses only what was damaged on its way, and the next transfer repairs that.
  if (was_refused && label.name != std::string_view("load")) {
    context_.refusals.emplace_back(label.step, message);
  }
  if (!was_refused && !failures_.emplace(label.stage, label.step, label.microbatch).second) {
    context_.run_failure = fmt::format("{} (twice, on worker {})", message, context_.GetName());
  }
}

void JobRunner::Advance() {
  const Duration elapsed = context_.now - std::exchange(advance_time_, context_.now);
  for (StartedJob& job : jobs_) {
    job.duration_us += static_cast<double>(elapsed.count()) / static_cast<double>(jobs_.size());
    if (job.is_complete && job.average != nullptr) AddSample(job);
  }
  jobs_.remove_if([](const StartedJob& job) { return job.is_complete; });
}

void JobRunner::AddSample(const StartedJob& job) {
  Average& average = *job.average;
  const double duration_us = std::max(job.duration_us, 1.0);
  const auto pause_us =
      static_cast<double>((context_.now - std::exchange(sample_time_, context_.now)).count());
  if (++average.sample_count > kMinSampleCount) {
    const double weight =
        pause_us > kPauseTaskCount * duration_us ? kWeightAfterPause : kSlowdownWeight;
    // Concurrent tasks share the time unevenly, so each says less.
    slowdown_ += weight / context_.options.max_concurrent_jobs *
                 (duration_us / average.duration_us - slowdown_);
  }
  const double weight = std::max(kDurationWeight, 1.0 / average.sample_count);
  average.duration_us += weight * (duration_us / slowdown_ - average.duration_us);
}

TaskCosts JobRunner::EstimateCosts(Stage stage) const {
  const auto* averages = FindOrNull(averages_, stage);
  if (averages == nullptr || averages->front().sample_count == 0) return {};
  const auto& [forward, backward, weight_gradient, update] = *averages;
  double slowdown = slowdown_;
  for (const StartedJob& job : jobs_) {
    if (job.average == nullptr || job.average->sample_count == 0) continue;
    const double elapsed = job.duration_us / job.average->duration_us;
    if (elapsed > 2 * slowdown_)
      slowdown += kSlowdownWeight / context_.options.max_concurrent_jobs * (elapsed - slowdown_);
  }
  // A task that has not run yet is taken to be as long as the forward task.
  const auto estimate = [&, forward_us = forward.duration_us](const Average& average) {
    return std::max<int64_t>(
        std::llround(slowdown * (average.sample_count > 0 ? average.duration_us : forward_us)), 1);
  };
  return {estimate(forward), estimate(backward), estimate(weight_gradient),
          update.sample_count > 0 ? estimate(update) : 0, weight_gradient.sample_count > 0};
}

}  // namespace farpipe
