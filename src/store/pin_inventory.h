#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <set>

#include "store/file_system.h"
#include "store/pins.h"
#include "store/retained_steps.h"

namespace farpipe {

// The pins and checkpoints of one state directory, or of several together.
struct PinInventory {
  RunHistory history;  // Of a run that is not a fork, only the ID; empty before its first commit.
  PinSet pins;
  std::map<StepId, std::set<Stage>> stages;  // Of the checkpoints with an intact header.
  std::set<StepId> unreadable_steps;         // Those with an I/O error, which may be transient.
  std::map<int, Step> commit_steps;       // The end of each run's commit log, by the run's index.
  uint64_t stage_count = 0;               // 0 before the first commit.
  std::optional<RetentionPolicy> policy;  // Of the current run, if it is recorded.
  FARPIPE_FIELDS(history, pins, stages, unreadable_steps, commit_steps, stage_count, policy)
  std::set<StepId> uncommitted_steps;  // Those that DropUncommittedSteps has taken from `stages`.

  // Throws Error if `other` belongs to another run, or to a conflicting fork.
  void Merge(const PinInventory& other);
  // Drops the checkpoints after the last commit of their run. Call it after the last Merge.
  void DropUncommittedSteps();

  // Whether `id` is in the lineage of the current run.
  bool IsCurrent(StepId id) const { return IsInLine(history, id.run_index, id.step); }
  bool IsComplete(StepId id) const;
  // See farpipe::ListRetainedSteps.
  std::map<StepId, RetentionReason> ListRetainedSteps(Step final_step, Step commit_step) const;
  // Whether the run retains the step, so that workers outside this inventory may hold it.
  bool IsRetainedByPolicy(StepId id) const;
  // Returns the stored steps for which IsUnlistedStep holds, the uncommitted ones too.
  std::set<StepId> ListUnlistedSteps() const;
};

// Needs no lock.
PinInventory ReadPinInventory(FileSystem& file_system, const std::filesystem::path& directory);

}  // namespace farpipe
