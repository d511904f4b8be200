#pragma once

// Which commit the options --step, --fork-at and --run name.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "store/checkpoint_query.h"

namespace farpipe {

// The help text of --run.
inline constexpr const char* kRunOptionHelp =
    "The run of the history that the step belongs to: its index, or at least 8 digits of its ID; "
    "default: the current run";

// Returns the run that `selector` names. Of several with one ID, which have the same commits, it is
// the last. Throws Error, listing the runs.
int FindRunIndex(const RunHistory& history, const std::string& selector);

// The commits of every run that some inventories describe together.
class StepCatalog {
 public:
  // Throws Error if the inventories belong to conflicting histories.
  explicit StepCatalog(std::vector<CheckpointInventory> inventories);

  // Returns the run of `run_selector`. If that is empty, it is the current run, unless that retains
  // nothing of `step` and exactly one abandoned commit of the step is pinned. Prints a note if the
  // result is an abandoned run, or if another run retains the step too. Throws Error if only other
  // runs retain it.
  int SelectRun(std::optional<Step> step, const std::string& run_selector) const;

  // Returns the known commits in the lineage of a run.
  std::map<Step, CommitRecord> ListCommits(int run_index) const;

  // Returns the commit of `step`, or else the last, in the run of SelectRun. Throws Error, listing
  // the run's retained steps, unless the inventories have the state of each stage.
  RunCommit SelectCommit(std::optional<Step> step, const std::string& run_selector) const;

  // If the run is not a fork, it has at most the run's ID.
  const RunHistory& history() const { return history_; }

 private:
  size_t CountHeldStates(const CommitRecord& record) const;
  bool IsComplete(const CommitRecord& record) const;

  RunHistory history_;
  std::vector<RunCommit> commits_;  // Each with the run that computed it.
  std::set<Digest> state_digests_;
};

}  // namespace farpipe
