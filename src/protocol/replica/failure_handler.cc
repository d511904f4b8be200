#include "protocol/replica/failure_handler.h"

#include <algorithm>

namespace farpipe {
namespace {

using Kind = JobFailure::Kind;

// Lets starting workers join, and audits find a machine that has sent a wrong input.
constexpr Duration kDecisionDelay = seconds(5);
// Each retry of a replaced worker costs a state transfer, so the delay doubles.
constexpr Duration kMinRetryDelay = seconds(10);
constexpr int kMaxDoublingCount = 6;
// A worker exits when this many of its non-finite results have been finite on other workers.
constexpr int kMaxNonFiniteCount = 3;

}  // namespace

bool FailureHandler::ObserveFailure() {
  if (failure_ == context_.job_failure) return false;
  failure_ = context_.job_failure;
  failure_time_ = context_.now;
  failure_epoch_ = context_.epoch;
  return true;
}

bool FailureHandler::IsReproduced(const JobFailure& failure) const {
  const WorkerInfo* self = membership_.FindRecord(context_.GetName());
  const auto is_local = [&](const WorkerInfo* worker) { return AreOnOneMachine(*worker, *self); };
  const bool has_one_machine = std::ranges::all_of(membership_.ListReachable(), is_local);
  return std::ranges::any_of(membership_.ListReachable(), [&](const WorkerInfo* worker) {
    const std::optional<JobFailure>& other = worker->job_failure;
    return worker != self && other && other->kind == failure.kind &&
           other->stage == failure.stage && other->step == failure.step &&
           (has_one_machine || !is_local(worker));
  });
}

void FailureHandler::ResolveFailure(bool is_irreplaceable, Step agreed_step) {
  if (!failure_ || failure_->kind == Kind::kHung) return;
  const JobFailure& failure = *failure_;
  const Duration age = context_.now - failure_time_;
  const bool is_non_finite = failure.kind == Kind::kNonFinite;
  // A new epoch computes the job's inputs again.
  if (is_non_finite && failure_epoch_ != context_.epoch) return context_.job_failure.reset();
  if (age < kDecisionDelay) return;

  const bool is_replaced = !context_.hosted_stages.contains(failure.stage);
  if (is_replaced && membership_.ListReplicas(failure.stage).empty()) {
    return context_.job_failure.reset();  // Its successors have left.
  }
  if (failure.kind == Kind::kReadError) {
    if (!is_replaced || is_irreplaceable) return context_.job_failure.reset();
  } else if (is_non_finite) {
    if (!is_replaced && (is_irreplaceable || IsReproduced(failure))) {
      context_.run_failure = {failure.message, FailureKind::kDivergence};
    }
  } else if (!is_replaced && is_irreplaceable) {
    if (IsReproduced(failure)) {
      context_.run_failure = RunFailure{failure.message};
    } else {
      context_.worker_failure = failure.message;
    }
  }

  // Until the step is agreed, the failure is the evidence that another worker may reproduce.
  if (!is_replaced || agreed_step < failure.step ||
      age < kMinRetryDelay * (1 << std::min(retry_count_, kMaxDoublingCount))) {
    return;
  }
  if (is_non_finite && ++non_finite_count_ >= kMaxNonFiniteCount) {
    context_.worker_failure =
        failure.message + "; other workers computed that step, which means faulty hardware";
    return;
  }
  ++retry_count_;
  context_.job_failure.reset();
}

}  // namespace farpipe
