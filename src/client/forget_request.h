#pragma once

#include <set>
#include <string>

#include "client/run_locator.h"

namespace farpipe {

// Has every worker that `locator` reaches stop listing the unreachable workers `names`, and returns
// the errors of those that were not told. Throws Error, before any change, if one of `names` is
// reachable or unknown.
std::vector<std::string> ForgetWorkers(RunLocator& locator, const std::set<WorkerName>& names);

}  // namespace farpipe
