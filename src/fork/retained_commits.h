#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <vector>

#include "store/checkpoint_query.h"

namespace farpipe {

// Returns the inventory of each state directory in `directory`.
std::vector<CheckpointInventory> ReadInventories(const std::filesystem::path& directory);

// The commits that a fork can start from.
class RetainedCommits {
 public:
  // A commit counts if `inventories` hold the states of all its stages or, with
  // `requires_all_stages` false, of any. A step of ListAbandonedPins is the pinned commit. Other
  // steps beyond the current run's last commit are those of the newest earlier run that retains
  // them. Throws Error if the inventories belong to rival forks.
  RetainedCommits(std::vector<CheckpointInventory> inventories, bool requires_all_stages);

  // Returns the commit of `step`, or the newest of the current run. Throws Error, listing the
  // retained steps.
  const RunCommit& SelectCommit(std::optional<Step> step) const;

  // Returns a commit from before the loss began to diverge, or null if none is retained.
  const RunCommit* FindRecoveryCommit() const;

  // The last step in the current run's commit logs.
  Step last_step() const { return last_step_; }

 private:
  std::map<Step, RunCommit> commits_;
  std::map<Step, RunCommit> abandoned_pins_;
  Step last_step_;
};

}  // namespace farpipe
