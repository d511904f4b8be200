#include "store/pins.h"

#include <regex>

namespace farpipe {

std::string FormatPinName(const Pin& pin) {
  return fmt::format("{}-{}-{:016x}{}", pin.step, pin.run_index, pin.tag,
                     pin.is_removal ? ".removed" : "");
}

std::optional<Pin> ParsePinName(const std::string& name) {
  static const std::regex kPattern(R"((\d{1,18})-(\d{1,9})-([0-9a-f]{16})(\.removed)?)");
  std::smatch match;
  if (!std::regex_match(name, match, kPattern)) return std::nullopt;
  return Pin{std::stoll(match[1]), std::stoi(match[2]), std::stoull(match[3], nullptr, 16),
             match[4].matched};
}

StepId IdentifyStep(const RunHistory& history, int run_index, Step step) {
  const bool is_known = run_index < std::ssize(history);
  return {is_known ? FindComputingRun(history, run_index, step) : run_index, step};
}

Pin CreateRemoval(Pin pin) {
  pin.is_removal = true;
  return pin;
}

std::vector<Pin> ListUnremovedPins(const PinSet& pins) {
  std::vector<Pin> unremoved;
  for (const Pin& pin : pins) {
    if (!pins.contains(CreateRemoval(pin))) unremoved.push_back(pin);
  }
  return unremoved;
}

std::vector<Pin> ListActivePins(const PinSet& pins) {
  std::vector<Pin> active = ListUnremovedPins(pins);
  std::erase_if(active, [](const Pin& pin) { return pin.tag == kMigratedPinTag; });
  return active;
}

std::set<StepId> ListKeptSteps(const PinSet& pins, const RunHistory& history) {
  std::set<StepId> steps;
  for (const Pin& pin : ListUnremovedPins(pins)) {
    steps.insert(IdentifyStep(history, pin.run_index, Step(pin.step)));
  }
  return steps;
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

PinSet CreateRemovals(const PinSet& pins, const RunHistory& history,
                      const std::set<StepId>& steps) {
  PinSet removals;
  for (const Pin& pin : ListUnremovedPins(pins)) {
    if (steps.contains(IdentifyStep(history, pin.run_index, Step(pin.step)))) {
      removals.insert(CreateRemoval(pin));
    }
  }
  return removals;
}

void PinTable::Merge(const PinSet& pins) {
  const size_t size = entries_.size();
  entries_.insert(pins.begin(), pins.end());
  if (entries_.size() == size) return;
  steps_ = ListPinnedSteps(entries_, history_);
  kept_steps_ = ListKeptSteps(entries_, history_);
}

}  // namespace farpipe
