#include "store/pins.h"

namespace farpipe {

Pin CreateRemoval(Pin pin) {
  pin.is_removal = true;
  return pin;
}

std::vector<Pin> ListActivePins(const PinSet& pins) {
  std::vector<Pin> active;
  for (const Pin& pin : pins) {
    if (!pins.contains(CreateRemoval(pin))) active.push_back(pin);
  }
  return active;
}

std::set<Step> ListPinnedSteps(const PinSet& pins, const RunHistory& history) {
  std::set<Step> steps;
  for (const Pin& pin : ListActivePins(pins)) {
    if (IsInLine(history, pin.run_index, Step(pin.step))) steps.emplace(pin.step);
  }
  return steps;
}

std::set<Step> ListAbandonedPins(const PinSet& pins, const RunHistory& history, int run_index) {
  std::set<Step> steps = ListPinnedSteps(pins, {history.begin(), history.begin() + run_index + 1});
  std::erase_if(steps, [&](Step step) { return IsInLine(history, run_index, step); });
  return steps;
}

PinSet CreateRemovals(const PinSet& pins, const RunHistory& history, Step step) {
  const bool is_in_line = ListPinnedSteps(pins, history).contains(step);
  PinSet removals;
  for (const Pin& pin : ListActivePins(pins)) {
    if (Step(pin.step) == step && IsInLine(history, pin.run_index, step) == is_in_line) {
      removals.insert(CreateRemoval(pin));
    }
  }
  return removals;
}

void PinTable::Merge(const PinSet& pins) {
  const size_t size = entries_.size();
  entries_.insert(pins.begin(), pins.end());
  if (entries_.size() > size) steps_ = ListPinnedSteps(entries_, history_);
}

}  // namespace farpipe
