#pragma once

#include <set>
#include <string>
#include <vector>

#include "client/pin_holders.h"

namespace farpipe {

struct PinRequest {
  PinTargets targets;
  std::set<Step> steps;  // Empty lists the steps, or removes all pins.
  std::string run;       // The value of --run, or empty.
  bool removes = false;
};

struct PinResult {
  std::string listing;
  std::vector<std::string> warnings;  // Each says why the change may not last.
};

// `farpipe pin`. Without warnings, the change is on two disks, or on that of `train`, and a holder
// of every stage of each step has the pin. The run's archive, if any, then has the new pins and
// their steps. Throws Error, and leaves no new pin, if a step is known to be incomplete.
PinResult ExecutePinRequest(const PinRequest& request);

}  // namespace farpipe
