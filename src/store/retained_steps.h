#pragma once

#include <map>

#include "store/pins.h"
#include "store/retention_policy.h"

namespace farpipe {

// If a step has several reasons, the first one applies.
enum class RetentionReason { kFinalStep, kPin, kOrigin, kSnapshot };

// Returns the steps up to `commit_step` that must survive the loss of a site, and the pins of
// abandoned runs. A snapshot or an origin may be listed although an earlier run has deleted it.
std::map<StepId, RetentionReason> ListRetainedSteps(const RetentionPolicy& policy,
                                                    const RunHistory& history, const PinSet& pins,
                                                    Step commit_step);

}  // namespace farpipe
