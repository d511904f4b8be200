#pragma once

#include <map>
#include <string>

#include "protocol/commit/invalidation_log.h"
#include "protocol/storage/ledger.h"

namespace farpipe {

// Returns a sentence for each name that was excluded on a machine whose unaudited steps are in the
// current lineage. It names the first of them, and the command that rolls them back.
std::map<WorkerName, std::string> DescribeRollbacks(const Context& context,
                                                    const InvalidationLog& invalidations,
                                                    const Ledger& ledger);

}  // namespace farpipe
