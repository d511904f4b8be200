#pragma once

#include <optional>
#include <set>

#include "store/retention_policy.h"

namespace farpipe {

// Returns those of `steps` that `policy` could delete sooner than `previous`.
std::set<Step> ListExpiringSteps(const RetentionPolicy& policy,
                                 const std::optional<RetentionPolicy>& previous,
                                 const std::set<Step>& steps, Step commit_step);

}  // namespace farpipe
