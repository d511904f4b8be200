#pragma once

// commits.backup: an unsynced second copy of the commit records, beside commits.jsonl. It is only
// appended to, so it may have torn entries, duplicates and the records of abandoned runs.

#include <set>
#include <vector>

#include "store/store.h"

namespace farpipe {

inline constexpr const char* kCommitBackupName = "commits.backup";

Bytes EncodeCommitBackupEntry(const CommitRecord& record);

// Fills the gaps `missing_steps` of the commit log from the backup, and returns the ascending
// records that it wrote. The hash chain identifies them, backwards from the end of each gap.
std::vector<CommitRecord> RestoreCommitsFromBackup(Store& store,
                                                   const std::set<Step>& missing_steps);

}  // namespace farpipe
