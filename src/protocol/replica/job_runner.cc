#include "protocol/replica/job_runner.h"

#include "codec/errors.h"

namespace farpipe {
namespace {

// The weight of a new duration in its moving average.
constexpr double kSampleWeight = 0.2;

}  // namespace

bool JobRunner::CanStartTask() const {
  return jobs_.empty() || (jobs_.front().task.has_value() &&
                           std::cmp_less(jobs_.size(), context_.options.max_concurrent_jobs));
}

void JobRunner::Start(ComputeJob job) {
  FARPIPE_CHECK(job.task ? CanStartTask() : !IsBusy());
  Advance();
  StartedJob* started = &jobs_.emplace_back(StartedJob{job.task});
  context_.task_counts.forward += job.task == TaskKind::kForward ? 1 : 0;
  context_.task_counts.backward += job.task == TaskKind::kBackward ? 1 : 0;
  JobLabel label = job.label;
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
            started->has_failed = true;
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
                        .stage = context_.options.stage,
                        .step = label.step,
                        .microbatch = label.microbatch,
                        .detail = message});
  if (!was_refused && !failures_.emplace(label.step, label.microbatch).second) {
    context_.run_failure = fmt::format("{} (twice, on worker {})", message, context_.GetName());
  }
}

void JobRunner::Advance() {
  const Duration elapsed = context_.now - std::exchange(advance_time_, context_.now);
  for (StartedJob& job : jobs_) {
    job.duration_us += static_cast<double>(elapsed.count()) / static_cast<double>(jobs_.size());
    if (job.is_complete && !job.has_failed && job.task) AddSample(*job.task, job.duration_us);
  }
  jobs_.remove_if([](const StartedJob& job) { return job.is_complete; });
}

void JobRunner::AddSample(TaskKind task, double duration_us) {
  Average& average = averages_[static_cast<size_t>(task)];
  const double weight = std::max(kSampleWeight, 1.0 / ++average.sample_count);
  average.duration_us += weight * (std::max(duration_us, 1.0) - average.duration_us);
}

TaskCosts JobRunner::EstimateCosts() const {
  const auto& [forward, backward, weight_gradient] = averages_;
  if (forward.sample_count == 0) return {};
  double scale = 1;
  for (const StartedJob& job : jobs_) {
    if (!job.task) continue;
    const Average& expected = averages_[static_cast<size_t>(*job.task)];
    if (expected.sample_count > 0 && job.duration_us > 2 * expected.duration_us) {
      scale += kSampleWeight * (job.duration_us / expected.duration_us - 1);
    }
  }
  // A task that has not run yet is taken to be as long as the forward task.
  const auto estimate = [&, forward_us = forward.duration_us](const Average& average) {
    return static_cast<int64_t>(scale *
                                (average.sample_count > 0 ? average.duration_us : forward_us));
  };
  return {estimate(forward), estimate(backward), estimate(weight_gradient)};
}

}  // namespace farpipe
