#pragma once

#include <set>
#include <string>

#include "client/pin_holders.h"

namespace farpipe {

// Both are empty for a run without an archive.
struct ArchivedPinReport {
  std::string confirmation;  // A line that names the steps which the archive has and retains.
  std::vector<std::string> warnings;  // They name the other steps.
};

// Reports whether checkpoint.archive has the pins of `steps`, and those steps. `inventory` has the
// pins. Waits briefly for the uploads of a running cluster, whose status `fetch_status` returns. If
// that is null, uploads the pins to the archive that a directory of `targets` names.
ArchivedPinReport ReportArchivedPins(const PinTargets& targets,
                                     const PinHolders::ArchiveStatusFetcher& fetch_status,
                                     const PinInventory& inventory, const std::set<StepId>& steps);

}  // namespace farpipe
