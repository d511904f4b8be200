#include "client/pin_listing.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace farpipe {
namespace {

std::string FormatRuns(const RunHistory& history) {
  std::string text;
  for (int index = 0; history.size() > 1 && index < std::ssize(history); ++index) {
    const RunRecord& run = history[index];
    text += fmt::format("run {}: {}", index, run.run_id.ToHex());
    if (index > 0)
      text += fmt::format(", forked from run {} at {}", run.parent_index, run.fork_step);
    text += index == GetCurrentRunIndex(history) ? ", current\n" : "\n";
  }
  return text;
}

}  // namespace

std::string FormatPinListing(PinInventory inventory, std::optional<int> run_index) {
  const std::set<StepId> pinned_steps = ListKeptSteps(inventory.pins, inventory.history);
  const std::set<StepId> unlisted_steps = inventory.ListUnlistedSteps();
  for (const StepId id : pinned_steps) inventory.stages.try_emplace(id);
  // A parent precedes its forks, so the current lineage is in the order of its steps.
  std::string current_lines;
  std::string abandoned_lines;
  for (const auto& [id, stages] : inventory.stages) {
    if (run_index && id.run_index != *run_index) continue;
    const std::string state =
        (stages.empty() ? "no checkpoint here" : fmt::format("stages {}", fmt::join(stages, " "))) +
        (pinned_steps.contains(id) ? ", pinned" : "");
    if (inventory.IsCurrent(id)) {
      current_lines += fmt::format("step {}: {}\n", id.step, state);
    } else if (id.run_index < GetCurrentRunIndex(inventory.history)) {
      const bool is_unlisted = unlisted_steps.contains(id) && !pinned_steps.contains(id);
      abandoned_lines += fmt::format("step {} before a rollback: {} in run {}{}\n", id.step, state,
                                     id.run_index, is_unlisted ? ", unlisted" : "");
    } else {
      abandoned_lines += fmt::format("step {} of a later fork: {}\n", id.step, state);
    }
  }
  return current_lines + abandoned_lines + FormatRuns(inventory.history);
}

}  // namespace farpipe
