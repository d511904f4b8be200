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
  // `requires_all_stages` false, of any. Throws Error if they belong to conflicting forks.
  RetainedCommits(std::vector<CheckpointInventory> inventories, bool requires_all_stages);

  // Returns the commit of `step` in the lineage of the run at `run_index`, or the newest of the
  // current run. Without `run_index`, a step names the commit that the current lineage retains,
  // else the one of ListAbandonedPins, else the only one that any run has. Throws Error, listing
  // the retained steps or the runs to choose from.
  const RunCommit& SelectCommit(std::optional<Step> step,
                                std::optional<int> run_index = std::nullopt) const;

  // Returns a commit from before the loss began to diverge, or null if none is retained.
  const RunCommit* FindRecoveryCommit() const;

  // The last step in the current run's commit logs.
  Step last_step() const { return last_step_; }

 private:
  const RunCommit* FindCommit(Step step, std::optional<int> run_index) const;

  RunHistory history_;
  // By step and by the index of the run that computed the commit.
  std::map<Step, std::map<int, RunCommit>> commits_;
  std::map<Step, RunCommit> abandoned_pins_;
  Step last_step_;
};

}  // namespace farpipe
