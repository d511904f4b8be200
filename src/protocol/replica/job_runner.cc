#include "protocol/replica/job_runner.h"

#include "codec/errors.h"

namespace farpipe {
namespace {

// The weight of a new duration in its moving average.
constexpr double kSampleWeight = 0.2;

}  // namespace

void JobRunner::Start(ComputeJob job) {
  FARPIPE_CHECK(!is_busy_);
  is_busy_ = true;
  timed_task_ = job.task;
  context_.task_counts.forward += job.task == TaskKind::kForward ? 1 : 0;
  context_.task_counts.backward += job.task == TaskKind::kBackward ? 1 : 0;
  start_time_ = context_.now;
  const JobLabel label = job.label;
  context_.host.SubmitCompute(
      label, [this, job = std::move(job), epoch = context_.epoch](ThreadPool& pool) -> Completion {
        Completion completion;
        try {
          completion = job.run(pool);
        } catch (const Error& error) {
          const bool was_refused = dynamic_cast<const RefusalError*>(&error) != nullptr;
          completion = [this, label = job.label, on_failure = job.on_failure, was_refused,
                        message = std::string(error.what())] {
            OnFailure(label, message, was_refused);
            if (on_failure) on_failure(was_refused);
          };
        }
        return [this, epoch, completion = std::move(completion)] {
          is_busy_ = false;
          context_.has_completion = true;
          if (epoch == context_.epoch) completion();
        };
      });
}

void JobRunner::OnFailure(const JobLabel& label, const std::string& message, bool was_refused) {
  timed_task_.reset();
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
  if (is_busy_ || !timed_task_) return;
  Average& average = averages_[static_cast<size_t>(*timed_task_)];
  timed_task_.reset();
  const double weight = std::max(kSampleWeight, 1.0 / ++average.sample_count);
  const auto duration_us = static_cast<double>((context_.now - start_time_).count());
  average.duration_us += weight * (std::max(duration_us, 1.0) - average.duration_us);
}

TaskCosts JobRunner::EstimateCosts() const {
  const auto& [forward, backward, weight_gradient] = averages_;
  if (forward.sample_count == 0) return {};
  double scale = 1;
  if (timed_task_) {
    const Average& running = averages_[static_cast<size_t>(*timed_task_)];
    const auto elapsed_us = static_cast<double>((context_.now - start_time_).count());
    if (running.sample_count > 0 && elapsed_us > 2 * running.duration_us) {
      scale += kSampleWeight * (elapsed_us / running.duration_us - 1);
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
