#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/digest.h"
#include "base/fields.h"
#include "base/ids.h"
#include "data/mixture.h"

namespace farpipe {

struct RunDefinition;

// One step of a history. Several runs may have computed a step of that number.
struct StepId {
  int run_index = 0;  // Of the run that computed it.
  Step step;
  FARPIPE_FIELDS(run_index, step)
  auto operator<=>(const StepId&) const = default;
};

// One run of a directory or a cluster: the original run, or a fork.
struct RunRecord {
  Digest run_id;
  std::vector<std::string> definition;  // ListDefinition.
  std::optional<Digest> data_digest;    // Absent for an original run that has no record of it.
  // A fork starts from the commit of `fork_step` that the run at `parent_index` computed.
  int parent_index = 0;
  Step fork_step;
  // Overrides of the [data] table, for commands whose own paths name an earlier run's data.
  std::vector<std::string> data_overrides;
  Mixture mixture;  // Empty if it was not known when the record was made.
  // `fork --output` made it, so it does not replace the earlier runs in their archive.
  bool is_side_branch = false;
  // Release 0.3.1 or an earlier one made this fork, and would have kept all steps of earlier runs.
  bool is_legacy_fork = false;
  // This record was taken from the archive. A directory that was restored from there may have made
  // the fork, without the run's workers, so they keep the steps that it abandons.
  bool is_from_archive = false;
  // The abandoned steps that the fork's command named as expiring; see abandoned_retention.h.
  std::set<StepId> listed_steps;
  FARPIPE_FIELDS(run_id, definition, data_digest, parent_index, fork_step, data_overrides, mixture,
                 is_side_branch, is_legacy_fork, is_from_archive, listed_steps)
};

// The original run and its forks, in the order of their creation. The last one is the current run.
// States, messages and the commit log's first record carry the ID of the original run.
using RunHistory = std::vector<RunRecord>;

// Which run of a history the workers compute. That is the current one, unless its origin was lost
// and is being replayed. Of two workers with one history, the one with the greater value leads.
struct ReplayState {
  int64_t change_count = 0;
  std::optional<int> run_index;  // Of the earlier run whose steps are replayed.
  FARPIPE_FIELDS(change_count, run_index)
  auto operator<=>(const ReplayState&) const = default;

  // Returns the state that computes the run at `next_index` of `history`.
  ReplayState Select(const RunHistory& history, int next_index) const;
  // Whether a worker in this state must restart in `other`.
  bool Follows(const ReplayState& other) const {
    return run_index != other.run_index && *this < other;
  }
};

// An empty history stands for a run that is not a fork.
int GetCurrentRunIndex(const RunHistory& history);

bool HasSameRuns(const RunHistory& left, const RunHistory& right);
// Whether `history` has all runs of `prefix` in the same order, and at least one more.
bool ExtendsHistory(const RunHistory& history, const RunHistory& prefix);
// Whether both continue one run, with different forks.
bool AreRivalHistories(const RunHistory& left, const RunHistory& right);

// Returns the last step up to which the commits of the run at `run_index` precede the current run.
Step GetLastSharedStep(const RunHistory& history, int run_index);

// The current run's line is the sequence of commits that leads to it, and its own. Returns whether
// that includes `step` of the commit log of the run at `run_index`.
bool IsInLine(const RunHistory& history, int run_index, Step step);
// Returns the highest training.steps of `definition` and of any run.
Step FindMaxStep(const RunHistory& history, const RunDefinition& definition);
// The steps at which the current run and its ancestors were forked.
std::set<Step> ListOriginSteps(const RunHistory& history);
// Returns the steps after which the current run's line changed its data, or the settings that
// decide which tokens the loss covers and what they attend to. Losses do not compare across them.
std::set<Step> ListDataChanges(const RunHistory& history);
// Returns the last of those, or 0.
Step FindLastDataChange(const RunHistory& history);

// Returns the index of the run that computed `step` in the commit log of the run at `run_index`.
int FindComputingRun(const RunHistory& history, int run_index, Step step);

bool HasData(const RunRecord& run, Digest data_digest);

// Describes the last run of a forked `history`: its ID, its step, and what it changes.
std::string DescribeFork(const RunHistory& history);

// Throws Error unless the indices and steps form a tree.
void ValidateHistory(const RunHistory& history);

}  // namespace farpipe
