#pragma once

// The decisions of `farpipe fork` that are the same for a directory and for a cluster.

#include <string>
#include <vector>

#include "fork/fork_changes.h"
#include "store/abandoned_retention.h"
#include "store/step_selection.h"

namespace farpipe {

struct ForkResult {
  RunHistory history;
  // The current run is the requested fork already, so `history` is unchanged.
  bool is_repeated = false;
  std::vector<std::string> notes;
  std::vector<std::string> warnings;
  std::string data_description;  // See ForkChanges.
  ExpiringSteps expiring;        // Of a fork with --fork-at.
  std::string unlisted_steps;    // DescribeUnlistedCommits, for a fork of running workers.
  int worker_count = 0;          // Of those that have switched or, in a dry run, could.
  std::vector<std::string> absent_workers;  // They learn the fork in their next handshake.
};

// Returns the commit that `request` names. `last_step` is the current run's last commit. Throws
// Error.
RunCommit SelectForkCommit(const ForkRequest& request, const StepCatalog& catalog, Step last_step);

// For a fork without --fork-at. Throws Error if the checkpoints in `inventory`
// show that the last commit in its logs is not the run's last step.
void CheckLogHasLastStep(const PinInventory& inventory, Step last_step);

// Sets `result.expiring` as ListExpiringSteps does, and records it in the last fork of
// `result.history`. That fork deletes no other step before it has passed it.
void RecordExpiringSteps(const PinInventory& inventory, bool includes_uncommitted,
                         ForkResult& result);

// Returns a line on the commits that the fork of `result` has abandoned after `known_step`, which
// was the last commit when the command listed, or an empty string. `inventory` follows the switch.
std::string DescribeUnlistedCommits(const PinInventory& inventory, Step known_step,
                                    const ForkResult& result);

class ForkPlan {
 public:
  // Reads the data that `request`, which must outlive the plan, names. Throws Error.
  ForkPlan(const ForkRequest& request, RunHistory history, const RunCommit& commit);

  // Sets the history and the notes of `result`. Without --fork-at, `commit` may be later than the
  // constructor's. The fork lists `result.expiring`. Throws Error if the commit cannot continue
  // with the changes, if they omit a setting that the abandoned forks changed, or if the fork would
  // repeat a rollback.
  void AppendFork(const RunCommit& commit, Step last_step, ForkResult& result) const;

  // The fork's model.layers_per_stage, if it differs from that of the run at `run_index`.
  std::optional<std::vector<int>> FindNewLayers(int run_index) const;
  const RunHistory& history() const { return history_; }
  // Appends the run of a LayerMove, whose commit AppendFork may then take. Throws Error.
  void AddMovedRun(RunRecord run);

  // Returns the lists of the token files that the plan has opened.
  std::vector<TokenFileList> GetFileLists() const;
  // Durably records those lists.
  void WriteFileLists(const std::filesystem::path& directory) const;
  // Durably records a chat template that only the fork's paths have, for the last run of `history`.
  void WriteChatTemplate(const std::filesystem::path& directory, const RunHistory& history) const;
  const DataTokenizer& tokenizer() const { return changes_.data.tokenizer; }

 private:
  bool IsRepeated(const RunRecord& fork, Step last_step) const;
  // Whether the command of `fork` made `run`, in this release or an earlier one.
  bool IsSameFork(const RunRecord& fork, const RunRecord& run) const;
  void CheckAbandonedChanges(const RunRecord& fork) const;

  const ForkRequest& request_;
  RunHistory history_;
  ForkChanges changes_;
};

}  // namespace farpipe
