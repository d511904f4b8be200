#pragma once

// When the checkpoints that a fork has abandoned expire. None does before that fork, or a later
// one, has computed a snapshot that is safe, so until then a rollback can be undone. A step is
// *unlisted* if no fork's command has named it, as when the workers that answered were behind. It
// stays until the snapshot has reached its number, or the user releases it. See
// journal/unlisted-abandoned-steps.md.

#include <string>
#include <vector>

#include "store/pin_inventory.h"
#include "store/store_reader.h"

namespace farpipe {

// Returns the first run since which no lineage has `id`, or the size of `history` if the current
// one has it. A fork may undo a rollback.
int FindAbandoningRun(const RunHistory& history, StepId id);

// Returns the newest snapshot of the current lineage up to `safe_step`. An origin counts only if it
// is a regular snapshot too, so a quick second fork expires nothing.
StepId FindSafeSnapshot(const RunHistory& history, const RetentionPolicy& policy, Step safe_step);

// Whether `id` has expired, unless it is pinned. `snapshot` is from FindSafeSnapshot. Only the
// releases in `pins` count.
bool HasAbandonedStepExpired(const RunHistory& history, const PinSet& pins, StepId id,
                             StepId snapshot);
// Whether `id` is abandoned, and neither listed nor released.
bool IsUnlistedStep(const RunHistory& history, const PinSet& pins, StepId id);
// Returns the entry after which the unlisted step `id` counts as listed.
Pin CreateRelease(const RunHistory& history, StepId id);

struct AbandonedFiles {
  std::vector<CheckpointFile> expired_files;  // The pinned ones too.
  std::set<StepId> unlisted_steps;            // Of the others, unless they are pinned.
};

AbandonedFiles ListAbandonedFiles(const StoreReader& reader, const RunHistory& history,
                                  const PinSet& pins, StepId snapshot);
// Durable. Throws Error.
void DeleteCheckpointFiles(FileSystem& file_system, const std::vector<CheckpointFile>& files);
// Does both, except for the pinned steps.
void DeleteExpiredAbandonedFiles(const StoreReader& reader, const RunHistory& history,
                                 const PinSet& pins, StepId snapshot);

// Returns the stored steps of the current lineage that follow its last commit, and that a fork must
// not take for the leftovers of a crash: those that are too far ahead, so that the commit log must
// have lost records, and a complete final step.
std::set<StepId> ListUnloggedSteps(const PinInventory& inventory);

// What the command of a rollback lists.
struct ExpiringSteps {
  std::set<StepId> steps;
  std::string text;  // Lines that name each of them, or an empty string.
};

// Returns the steps of `inventory` that the last fork of `history` lets expire. Only in a stopped
// run may that include the uncommitted ones, because a running one may have committed them by now.
ExpiringSteps ListExpiringSteps(PinInventory inventory, const RunHistory& history,
                                bool includes_uncommitted);

}  // namespace farpipe
