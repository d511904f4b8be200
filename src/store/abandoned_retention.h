#pragma once

// When the checkpoints that a fork has abandoned expire: once that fork, or a later one, has
// computed a snapshot that is safe. Until then a rollback can be undone.

#include <string>
#include <vector>

#include "store/pin_inventory.h"
#include "store/store_reader.h"

namespace farpipe {

// Returns the run that computed the newest snapshot of the current lineage up to `safe_step`. An
// origin counts only if it is a regular snapshot too, so a quick second fork expires nothing.
int FindSnapshotRun(const RunHistory& history, const RetentionPolicy& policy, Step safe_step);

// Whether `id` has expired, unless it is pinned. `snapshot_run_index` is from FindSnapshotRun.
bool HasAbandonedStepExpired(const RunHistory& history, StepId id, int snapshot_run_index);

// Returns the files of the steps for which HasAbandonedStepExpired holds, the pinned ones too.
std::vector<CheckpointFile> ListExpiredAbandonedFiles(const StoreReader& reader,
                                                      const RunHistory& history,
                                                      int snapshot_run_index);
// Durable. Throws Error.
void DeleteAbandonedFile(FileSystem& file_system, const CheckpointFile& file);

// Returns the stored steps of the current lineage that follow its last commit, and that a fork must
// not take for the leftovers of a crash: those that are too far ahead, so that the commit log must
// have lost records, and a complete final step.
std::set<StepId> ListUnloggedSteps(const PinInventory& inventory);

// Returns the lines that name the steps of `inventory` which will expire after the last fork of
// `history`, or an empty string.
std::string DescribeExpiringSteps(PinInventory inventory, const RunHistory& history);

}  // namespace farpipe
