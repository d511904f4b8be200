#pragma once

// Which states are kept and mirrored, so that the other sites could continue without any one. See
// TakeoverSteps.

#include <optional>

#include "protocol/messages/summaries.h"
#include "protocol/scheduling/stage_view.h"

namespace farpipe {

// A stage's checkpoints that are kept only for a standby that lags take at most this much space.
inline constexpr uint64_t kMaxStandbyCheckpointBytes = 1 << 29;

// Returns the newest step that `standby` could compute by itself, or nothing if it has no state.
std::optional<Step> FindStandbyStep(const ReplicaView& standby);

// Sets StageSummary::takeover, except for its `mirroring_step`. A stage that lacks the agreed state
// also gets the available steps to which its replicas' totals lead.
void SummarizeTakeover(const Context& context, const Membership& membership, const StageView& view,
                       StageSummary& summary);
// Whether a replay from `step` is short, and drops no agreed state that is only in memory.
bool IsShortReplay(const RetentionPolicy& policy, Step step, Step agreed_step);
// Combines the summaries of two stages.
void MergeTakeoverSummary(const TakeoverSummary& summary, TakeoverSummary& common);

// Derives the steps from RunSummary::common and from `limits`. All leaders keep to one
// `mirroring_step` until it is mirrored. See StageShares::mirror_interval_steps.
TakeoverSteps ComputeTakeoverSteps(const RetentionPolicy& policy, const StageSummary& common,
                                   Step agreed_step, const RetentionLimits& limits,
                                   const TakeoverSteps& previous, int mirror_interval_steps);

// Whether the stage has replicas, and all of them are guests.
bool IsTakenOver(const StageView& view);

}  // namespace farpipe
