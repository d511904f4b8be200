#pragma once

#include <map>
#include <optional>
#include <set>

#include "base/ids.h"

namespace farpipe {

// The training losses of a lineage.
struct LossHistory {
  std::map<Step, double> losses;  // From the commit logs, which may have gaps.
  std::set<Step> data_changes;    // See ListDataChanges.
};

// Returns the last of `candidates` from before the loss began to diverge. Each has a loss.
std::optional<Step> FindRecoveryStep(const LossHistory& history, const std::set<Step>& candidates);

// Whether the loss of `step` had risen already.
bool HasRisenLoss(const LossHistory& history, Step step);

}  // namespace farpipe
