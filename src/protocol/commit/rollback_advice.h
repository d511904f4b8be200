#pragma once

#include <map>
#include <set>
#include <string>

#include "protocol/commit/invalidation_log.h"
#include "protocol/storage/ledger.h"

namespace farpipe {

// Returns the snapshots, origins and pins of the current lineage that the cluster should have once
// `committed_step` is committed.
std::set<Step> ListRollbackSteps(const Context& context, Step committed_step);

// Returns a sentence for each excluded worker, and for each suspect whose opponents have passed an
// audit, if the current lineage has unaudited steps of its machine. It names the first of them, and
// the command that rolls them back. If the lineage has steps of a release that did not record them,
// each such worker gets a sentence, which says so.
std::map<WorkerName, std::string> DescribeRollbacks(const Context& context,
                                                    const InvalidationLog& invalidations,
                                                    const Ledger& ledger);

}  // namespace farpipe
