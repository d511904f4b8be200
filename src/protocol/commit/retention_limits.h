#pragma once

#include "protocol/messages/assignment.h"
#include "protocol/messages/summaries.h"
#include "store/retention_policy.h"

namespace farpipe {

// Derives the limits from RunSummary::common. All leaders keep to one `mirroring_step` until it
// is mirrored, so that a slow link completes some snapshot in every stage.
RetentionLimits ComputeRetentionLimits(const RetentionPolicy& policy, const StageSummary& common,
                                       Step agreed_step, const RetentionLimits& previous);

// Whether a worker whose own commit log ends at `log_end` keeps the checkpoints of `step`.
bool IsRetainedByWorker(const RetentionPolicy& policy, const RetentionLimits& limits, Step log_end,
                        Step step);

}  // namespace farpipe
