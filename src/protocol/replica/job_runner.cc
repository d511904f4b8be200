#include "protocol/replica/job_runner.h"

#include <bit>

#include "codec/errors.h"
#include "data/read_only_file.h"
#include "model/token_block.h"

namespace farpipe {

namespace {

constexpr int kCostBits = 7;
// A job is hung after runtime.disk_timeout_ms plus this multiple of its usual peak duration.
constexpr int kHungJobFactor = 20;
// Nothing shows how slow a machine is until it has finished a job of the same kind.
constexpr Duration kUnmeasuredJobDuration = std::chrono::minutes(10);
// A process that has run for this long is in no crash loop.
constexpr Duration kMinStableUptime = std::chrono::minutes(2);

auto GetFailureKey(Digest epoch, const JobLabel& label) {
  return std::tuple(epoch, std::string_view(label.name), label.stage, label.step, label.microbatch,
                    label.update_part);
}

bool IsUpdateAudit(const JobLabel& label) { return label.update_part == UpdatePart::kAudit; }

bool IsWholeUpdate(const JobLabel& label) {
  return label.BeginsUpdate() && label.update_part == UpdatePart::kNone;
}

bool IsSegment(const JobLabel& label) { return label.update_part >= UpdatePart::kFirstSegment; }

JobFailure::Kind ClassifyError(const Error& error) {
  if (dynamic_cast<const NonFiniteError*>(&error) != nullptr) return JobFailure::Kind::kNonFinite;
  if (dynamic_cast<const FileReadError*>(&error) != nullptr) return JobFailure::Kind::kReadError;
  return JobFailure::Kind::kOther;
}

// One task fills a thread for every two of its token blocks, and one more task runs in its serial
// sections. Further ones would only queue ahead of those that arrive later and are more urgent.
int ComputeMaxUrgentCount(const NodeOptions& options) {
  const size_t token_count =
      options.modeled_token_count.value_or(options.definition->GetTokensPerMicrobatch());
  const size_t task_thread_count = std::max<size_t>(CountTokenBlocks(token_count) / 2, 1);
  const size_t count = 1 + DivideRoundingUp(options.max_concurrent_jobs, task_thread_count);
  return std::min(static_cast<int>(count), options.max_concurrent_jobs);
}

}  // namespace

JobRunner::JobRunner(Context& context)
    : context_(context), max_urgent_count_(ComputeMaxUrgentCount(context.options)) {}

void KeepMoreUrgentJob(std::optional<ComputeJob> candidate, std::optional<ComputeJob>& best) {
  if (candidate && (!best || candidate->priority < best->priority)) best = std::move(candidate);
}

bool JobRunner::CanStartTask() const {
  return jobs_.empty() || (jobs_.front().admits_tasks &&
                           std::cmp_less(jobs_.size(), context_.options.max_concurrent_jobs));
}

bool JobRunner::IsUrgent(const ComputeJob& job) const {
  return job.task != TaskKind::kWeightGradient && !job.is_preemptible &&
         context_.GetStageCount() > 1;
}

// A job needs a free thread to start, so the other tasks leave some to the urgent ones.
bool JobRunner::CanStart(const ComputeJob& job) const {
  if (!job.task) return !IsBusy();
  if (!CanStartTask()) return false;
  if (context_.GetStageCount() == 1) return true;
  const int64_t count = std::ranges::count_if(
      jobs_, [&](const StartedJob& other) { return other.label.is_urgent == IsUrgent(job); });
  const int thread_count = context_.options.max_concurrent_jobs;
  return count < (IsUrgent(job) ? max_urgent_count_
                                : thread_count - std::min(max_urgent_count_, thread_count / 4));
}

size_t JobRunner::SumReservedBytes() const {
  size_t size_bytes = 0;
  for (const StartedJob& job : jobs_) size_bytes += job.memory_bytes;
  return size_bytes;
}

void JobRunner::Start(ComputeJob job) {
  FARPIPE_CHECK(CanStart(job));
  RecordCompletions();
  if (job.on_start) job.on_start();
  context_.is_first_microbatch_pending = !is_stable_;
  JobLabel label = job.label;
  label.is_urgent = IsUrgent(job);
  StartedJob* started = &jobs_.emplace_back(StartedJob{job.task || job.is_preemptible});
  started->label = label;
  started->memory_bytes = job.memory_bytes;
  started->ends_microbatch = job.task == TaskKind::kWeightGradient;
  started->timeout =
      milliseconds(context_.options.settings.disk_timeout_ms) + EstimateMaxDuration(job);
  if (job.task || (IsWholeUpdate(label) || (IsSegment(label) && !job.is_preemptible))) {
    started->kind = {label.stage, job.task ? static_cast<int>(*job.task) : kUpdateIndex};
  }
  context_.host.SubmitCompute(label,
                              [this, started, job = std::move(job),
                               epoch = context_.epoch](ThreadPool& pool) -> Completion {
                                Completion completion;
                                try {
                                  context_.host.InterceptJob(job.label);
                                  completion = job.run(pool);
                                } catch (const Error&) {
                                  completion = [this, started, label = job.label,
                                                on_failure = job.on_failure,
                                                exception = std::current_exception()] {
                                    started->kind.reset();
                                    started->has_failed = true;
                                    const bool was_refused = RecordFailure(label, exception);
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

bool JobRunner::RecordFailure(const JobLabel& label, const std::exception_ptr& exception) {
  const auto record_event = [&](EventKind kind, const Error& error) {
    context_.RecordEvent({.kind = kind,
                          .stage = label.stage,
                          .step = label.step,
                          .microbatch = label.microbatch,
                          .detail = error.what()});
    return kind == EventKind::kRefuse;
  };
  const bool is_load = label.name == std::string_view("load");
  try {
    std::rethrow_exception(exception);
  } catch (const ChecksumError& error) {
    // Damage in transit is no dispute, however often it recurs.
    return record_event(EventKind::kRefuse, error);
  } catch (const RefusalError& error) {
    // A load refuses only what was damaged on its way, and the next transfer repairs that.
    if (!is_load) {
      context_.refusals.emplace_back(label.step, error.what());
    }
    return record_event(EventKind::kRefuse, error);
  } catch (const ArithmeticError& error) {
    context_.has_arithmetic_error = true;
    return record_event(EventKind::kWarning, error);
  } catch (const Error& error) {
    if (!failures_.insert(GetFailureKey(context_.epoch, label)).second) {
      const std::string message =
          fmt::format("{} (twice, on worker {})", error.what(), context_.GetName());
      const JobFailure::Kind kind = ClassifyError(error);
      // A load's input has its committed digest, so the fault may be this machine's alone.
      if (is_load) {
        context_.worker_failure = message;
      } else if (kind == JobFailure::Kind::kNonFinite && label.name == std::string_view("update")) {
        // Every replica computes it, so the leader can tell a faulty machine from a divergence.
        failed_updates_[{label.stage, context_.epoch}] = {label.step, message};
      } else if (!context_.job_failure ||
                 !context_.hosted_stages.contains(context_.job_failure->stage)) {
        context_.job_failure = {kind, label.stage, label.step, message};
      }
    }
    return record_event(EventKind::kWarning, error);
  }
}

std::optional<FailedUpdate> JobRunner::FindFailedUpdate(Stage stage) const {
  const FailedUpdate* failure = FindOrNull(failed_updates_, {stage, context_.epoch});
  return failure != nullptr ? std::optional(*failure) : std::nullopt;
}

// The oldest urgent jobs have the threads. If a job that they preempt shared their time, it would
// look overdue, and its worker many times slower than it is (journal/large-job-scheduling.md).
void JobRunner::ChargeJobs(Duration elapsed) {
  std::vector<StartedJob*> running_jobs;
  const bool has_urgent_job =
      std::ranges::any_of(jobs_, [](const StartedJob& job) { return job.label.is_urgent; });
  for (StartedJob& job : jobs_) {
    if (job.label.is_urgent != has_urgent_job) continue;
    job.elapsed += std::min(elapsed, kRefreshInterval);
    if (!has_urgent_job || std::ssize(running_jobs) < std::max(max_urgent_count_ - 1, 1)) {
      running_jobs.push_back(&job);
    }
  }
  for (StartedJob* job : running_jobs) {
    job->duration_us +=
        static_cast<double>(elapsed.count()) / static_cast<double>(running_jobs.size());
  }
}

void JobRunner::RecordDuration(const StartedJob& job) {
  const JobLabel& label = job.label;
  if (!IsSegment(label)) return speed_.AddJob(*job.kind, job.duration_us);
  if (label.BeginsUpdate()) segment_durations_us_[label.stage] = 0;
  // A standby's segments are not measured, and it may have been promoted since its first one.
  double* const duration_us = FindOrNull(segment_durations_us_, label.stage);
  if (duration_us == nullptr) return;
  *duration_us += job.duration_us;
  if (label.update_part != UpdatePart::kLastSegment) return;
  speed_.AddJob(*job.kind, *duration_us);
  segment_durations_us_.erase(label.stage);
}

void JobRunner::RecordCompletions() {
  const Duration elapsed = context_.now - std::exchange(advance_time_, context_.now);
  ChargeJobs(elapsed);
  if (context_.is_reserve && context_.hosted_stages.empty() && context_.standby_stages.empty()) {
    speed_.ForgetSamples();
  }
  for (StartedJob& job : jobs_) {
    if (job.is_complete && job.kind) RecordDuration(job);
    if (!job.is_complete || job.has_failed) continue;
    failures_.erase(GetFailureKey(context_.epoch, job.label));
    if (context_.hung_job_name == job.label.name) context_.hung_job_name.clear();
    is_stable_ |= job.ends_microbatch;
    if (job.label.update_part != UpdatePart::kNone) continue;
    Duration& peak = peak_durations_[{job.label.stage, job.label.name}];
    peak = std::max(job.elapsed, peak - peak / 8);
  }
  jobs_.remove_if([](const StartedJob& job) { return job.is_complete; });
  is_stable_ |= context_.now > context_.start_time.value_or(context_.now) + kMinStableUptime;
  if (is_stable_) {
    context_.interrupted_process_count = 0;
    context_.is_first_microbatch_pending = false;
  }
  DetectHungJob();
}

Duration JobRunner::EstimateMaxDuration(const ComputeJob& job) const {
  std::string_view name = IsUpdateAudit(job.label) ? "update" : job.label.name;
  if (const Duration* peak = FindOrNull(peak_durations_, {job.label.stage, name}))
    return kHungJobFactor * *peak;
  if (name == "validation") name = "forward";
  for (const auto& [key, peak] : peak_durations_) {
    if (key.second == name) return job.max_duration + kHungJobFactor * peak;
  }
  // What has made a job hang usually outlasts a restart.
  return job.max_duration + (context_.hung_job_name.empty() ? kUnmeasuredJobDuration : Duration());
}

void JobRunner::DetectHungJob() {
  std::optional<JobFailure>& failure = context_.job_failure;
  const bool was_hung = failure && failure->kind == JobFailure::Kind::kHung;
  const auto job = std::ranges::find_if(
      jobs_, [](const StartedJob& started) { return started.elapsed > started.timeout; });
  if (was_hung == (job != jobs_.end())) return;
  if (was_hung) return failure.reset();
  const JobLabel& label = job->label;
  context_.hung_job_name = label.name;
  failure = {JobFailure::Kind::kHung, label.stage, label.step,
             fmt::format("the {} job of stage {}, step {} has not returned within {} s", label.name,
                         label.stage, label.step, job->timeout / seconds(1))};
  context_.RecordWarning(failure->message);
}

TaskCosts JobRunner::EstimateCosts(Stage stage) const {
  const auto find_baseline = [&](TaskKind task) {
    return speed_.FindBaselineUs({stage, static_cast<int>(task)});
  };
  const std::optional<double> forward_us = find_baseline(TaskKind::kForward);
  if (!forward_us) return {};
  double slowdown = speed_.GetSlowdown();
  for (const StartedJob& job : jobs_) {
    if (job.kind) slowdown = std::max(slowdown, speed_.GetSlowdown(*job.kind, job.duration_us));
  }
  // A task that has not run yet is taken to be as long as the forward task.
  const auto estimate = [&](std::optional<double> baseline_us) {
    const auto duration_us = static_cast<uint64_t>(slowdown * baseline_us.value_or(*forward_us));
    // A report is compressed against the previous one, so the low bits must not change with each
    // job.
    const int dropped_bits = std::max(static_cast<int>(std::bit_width(duration_us)) - kCostBits, 0);
    return std::max<int64_t>(static_cast<int64_t>(duration_us >> dropped_bits << dropped_bits), 1);
  };
  const std::optional<double> weight_gradient_us = find_baseline(TaskKind::kWeightGradient);
  const std::optional<double> update_us = speed_.FindBaselineUs({stage, kUpdateIndex});
  return {estimate(forward_us), estimate(find_baseline(TaskKind::kBackward)),
          estimate(weight_gradient_us), update_us ? estimate(update_us) : 0,
          weight_gradient_us.has_value()};
}

}  // namespace farpipe
