#pragma once

#include <optional>

#include "protocol/context.h"
#include "protocol/membership/membership.h"

namespace farpipe {

// Decides how a Context::job_failure ends. A failure belongs to this worker, whose stage the
// coordinator gives to others, until a second machine has it too. The worker tries again later.
class FailureHandler {
 public:
  FailureHandler(Context& context, const Membership& membership)
      : context_(context), membership_(membership) {}

  // Returns whether Context::job_failure has changed since the last call.
  bool ObserveFailure();
  // May clear the observed failure, or turn it into one of the worker or of the run.
  // `is_irreplaceable` is that of the HostingAssignment.
  void ResolveFailure(bool is_irreplaceable, Step agreed_step);

 private:
  bool IsReproduced(const JobFailure& failure) const;

  Context& context_;
  const Membership& membership_;
  std::optional<JobFailure> failure_;
  // The values when `failure_` was first observed.
  Time failure_time_{};
  Digest failure_epoch_;
  int retry_count_ = 0;
  int non_finite_count_ = 0;
};

}  // namespace farpipe
