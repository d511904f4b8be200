#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "config/run_history.h"

namespace farpipe {

// A request to keep the checkpoints of `step` in the lineage of the run at `run_index`, or the
// removal of that request. Entries are never changed or dropped, so two sets merge by their union.
struct Pin {
  int64_t step = 0;
  int run_index = 0;
  uint64_t tag = 0;  // Distinguishes it from earlier pins of the step, which may be removed.
  bool is_removal = false;
  FARPIPE_FIELDS(step, run_index, tag, is_removal)
  auto operator<=>(const Pin&) const = default;
};

using PinSet = std::set<Pin>;

// The name of an entry's empty file. Other names parse as nothing.
std::string FormatPinName(const Pin& pin);
std::optional<Pin> ParsePinName(const std::string& name);

// The tag of the pins by which a migration keeps the checkpoints of earlier runs. It is equal on
// all workers, so that one removal also covers a directory that migrates later. There may be
// hundreds, of incomplete steps too, so they only prevent deletion: nothing mirrors or repairs
// them.
inline constexpr uint64_t kMigratedPinTag = 0x6d69677261746564;  // "migrated" in ASCII.

// Returns `step` of the lineage of the run at `run_index`, which `history` may lack.
StepId IdentifyStep(const RunHistory& history, int run_index, Step step);

// Returns the entry that ends `pin`.
Pin CreateRemoval(Pin pin);

// Returns the pins without a removal.
std::vector<Pin> ListUnremovedPins(const PinSet& pins);
// The same without the pins of a migration. The steps of the result are mirrored.
std::vector<Pin> ListActivePins(const PinSet& pins);

// Returns the steps of ListUnremovedPins, which retention never deletes.
std::set<StepId> ListKeptSteps(const PinSet& pins, const RunHistory& history);
// Returns the steps of ListActivePins in the lineage of the current run of `history`.
std::set<Step> ListPinnedSteps(const PinSet& pins, const RunHistory& history);
// Returns those in the lineage of the run at `run_index` that the current lineage lacks.
std::set<Step> ListAbandonedPins(const PinSet& pins, const RunHistory& history, int run_index);

// Returns the removals of all pins of `steps`.
PinSet CreateRemovals(const PinSet& pins, const RunHistory& history, const std::set<StepId>& steps);

// The pins that a worker knows of.
class PinTable {
 public:
  explicit PinTable(const RunHistory& history) : history_(history) {}

  void Merge(const PinSet& pins);
  // Call after merging the pins on the worker's disk. Nothing may be deleted before that.
  void MarkLoaded() { is_loaded_ = true; }
  bool IsLoaded() const { return is_loaded_; }

  const PinSet& entries() const { return entries_; }
  // Whether `step` is in ListPinnedSteps.
  bool Contains(Step step) const { return steps_.contains(step); }
  const std::set<Step>& steps() const { return steps_; }
  // Whether `step` of the lineage of the run at `run_index` is in ListKeptSteps.
  bool IsKept(int run_index, Step step) const {
    return kept_steps_.contains(IdentifyStep(history_, run_index, step));
  }

 private:
  const RunHistory& history_;
  PinSet entries_;
  std::set<Step> steps_;
  std::set<StepId> kept_steps_;
  bool is_loaded_ = false;
};

}  // namespace farpipe
