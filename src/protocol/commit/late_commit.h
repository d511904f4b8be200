#pragma once

// A late commit is that of a step on which the stages agreed before its states were saved. Its
// audits are complete, so it lacks only the copies of the commit rule.

#include <optional>
#include <set>

#include "protocol/commit/evidence.h"
#include "protocol/scheduling/stage_view.h"

namespace farpipe {

// Returns the agreed, uncommitted steps whose state is on enough disks. There are none while the
// stage has an open suspicion or a dispute, which may void those steps.
std::set<Step> ListDurableSteps(const StageView& view, const StageEvidence& evidence,
                                bool has_open_suspicion);

// `durable_steps` are those that every stage lists. Returns the commit of the newest, if any.
std::optional<CommitProposal> ProposeLateCommit(const Ledger& ledger,
                                                const std::set<Step>& durable_steps);

}  // namespace farpipe
