#pragma once

// commits.backup, which the first builds of release 0.4.0 appended to beside commits.jsonl. It may
// have torn entries, duplicates and the records of abandoned runs. Those builds did not give every
// segment a copy, so the file can have the only intact record of a step.

#include <vector>

#include "store/store_reader.h"

namespace farpipe {

// Returns the ascending records of the file that fill gaps in the lineage of `reader`. The hash
// chain identifies them, backwards from the end of each gap.
std::vector<CommitRecord> ReadMissingCommitsFromBackup(const StoreReader& reader);

}  // namespace farpipe
