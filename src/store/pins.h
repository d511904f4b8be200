#pragma once

#include <cstdint>
#include <set>
#include <vector>

#include "config/run_history.h"

namespace farpipe {

// A request to keep the checkpoints of `step` in the line of the run at `run_index`, or the removal
// of that request. Entries are never changed or dropped, so two sets merge by their union.
struct Pin {
  int64_t step = 0;
  int run_index = 0;
  uint64_t tag = 0;  // Distinguishes it from earlier pins of the step, which may be removed.
  bool is_removal = false;
  FARPIPE_FIELDS(step, run_index, tag, is_removal)
  auto operator<=>(const Pin&) const = default;
};

using PinSet = std::set<Pin>;

// Returns the entry that ends `pin`.
Pin CreateRemoval(Pin pin);

// Returns the pins without a removal.
std::vector<Pin> ListActivePins(const PinSet& pins);

// Returns the pinned steps of the line that leads to the current run of `history`.
std::set<Step> ListPinnedSteps(const PinSet& pins, const RunHistory& history);

// Returns the pinned steps of the line of the run at `run_index` that the current line lacks.
std::set<Step> ListAbandonedPins(const PinSet& pins, const RunHistory& history, int run_index);

// Returns the removals of the active pins of `step`: of those in the current line if there are any,
// and otherwise of those that a fork has left behind.
PinSet CreateRemovals(const PinSet& pins, const RunHistory& history, Step step);

// The pins that a worker knows of.
class PinTable {
 public:
  explicit PinTable(const RunHistory& history) : history_(history) {}

  void Merge(const PinSet& pins);
  const PinSet& entries() const { return entries_; }
  // Whether `step` of the current line is pinned.
  bool Contains(Step step) const { return steps_.contains(step); }
  const std::set<Step>& steps() const { return steps_; }

 private:
  const RunHistory& history_;
  PinSet entries_;
  std::set<Step> steps_;
};

}  // namespace farpipe
