#pragma once

#include <vector>

#include "protocol/context.h"
#include "protocol/membership/membership.h"

namespace farpipe {

// Returns RunStatus::site_losses. `stages` has each leader's report.
std::vector<SiteLoss> ListSiteLosses(const Context& context, const Membership& membership,
                                     const std::vector<StageStatus>& stages, Step agreed_step);

}  // namespace farpipe
