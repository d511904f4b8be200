#include "store/abandoned_retention.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace farpipe {

int FindSnapshotRun(const RunHistory& history, const RetentionPolicy& policy, Step safe_step) {
  const Step snapshot_step = safe_step >= policy.final_step
                                 ? policy.final_step
                                 : safe_step - safe_step.value() % policy.snapshot_every;
  return FindComputingRun(history, GetCurrentRunIndex(history), snapshot_step);
}

// A fork may undo a rollback, so each run since the snapshot's counts. A repeated fork has the ID
// and the states of the abandoned one, whose file may then be the only copy of an origin.
bool HasAbandonedStepExpired(const RunHistory& history, StepId id, int snapshot_run_index) {
  if (id.run_index >= snapshot_run_index) return false;
  for (int index = snapshot_run_index; index < std::ssize(history); ++index) {
    if (IdentifyStep(history, index, id.step) == id) return false;
  }
  const int current_index = FindComputingRun(history, GetCurrentRunIndex(history), id.step);
  return history[current_index].run_id != history[id.run_index].run_id ||
         !ListOriginSteps(history).contains(id.step);
}

std::vector<CheckpointFile> ListExpiredAbandonedFiles(const StoreReader& reader,
                                                      const RunHistory& history,
                                                      int snapshot_run_index) {
  if (snapshot_run_index == 0) return {};
  std::vector<CheckpointFile> files = reader.ListAllCheckpointFiles();
  std::erase_if(files, [&](const CheckpointFile& file) {
    return !HasAbandonedStepExpired(history, {file.run_index, file.step}, snapshot_run_index);
  });
  return files;
}

void DeleteAbandonedFile(FileSystem& file_system, const CheckpointFile& file) {
  file_system.RemoveFile(file.path);
  // The user may have removed the whole directory.
  if (file_system.Exists(file.path.parent_path()))
    file_system.SyncDirectory(file.path.parent_path());
}

std::set<StepId> ListUnloggedSteps(const PinInventory& inventory) {
  // No process saves more checkpoint steps than this after the end of every commit log.
  constexpr int64_t kMaxUncommittedStepCount = 4;
  const int current_index = GetCurrentRunIndex(inventory.history);
  Step last_step = inventory.history.empty() ? Step(0) : inventory.history.back().fork_step;
  if (inventory.commit_steps.contains(current_index)) {
    last_step = std::max(last_step, inventory.commit_steps.at(current_index));
  }
  const RetentionPolicy policy = inventory.policy.value_or(RetentionPolicy());
  std::set<StepId> steps;
  for (const auto& [id, stages] : inventory.stages) {
    if (id.run_index != current_index || id.step <= last_step) continue;
    if (id.step - last_step > kMaxUncommittedStepCount * policy.commit_every ||
        (id.step == policy.final_step && inventory.IsComplete(id))) {
      steps.insert(id);
    }
  }
  return steps;
}

std::string DescribeExpiringSteps(PinInventory inventory, const RunHistory& history) {
  const std::set<StepId> unlogged_steps = ListUnloggedSteps(inventory);
  inventory.DropUncommittedSteps();
  for (const StepId id : unlogged_steps) inventory.stages.try_emplace(id);
  const std::set<StepId> pinned_steps = ListKeptSteps(inventory.pins, history);
  std::map<int, std::vector<Step>> steps_by_run;
  for (const auto& [id, stages] : inventory.stages) {
    if (!pinned_steps.contains(id) &&
        HasAbandonedStepExpired(history, id, GetCurrentRunIndex(history))) {
      steps_by_run[id.run_index].push_back(id.step);
    }
  }
  if (steps_by_run.empty()) return "";
  std::string text =
      "These abandoned steps expire once the fork has a mirrored snapshot, unless `farpipe pin` "
      "keeps them:\n";
  for (const auto& [run_index, steps] : steps_by_run) {
    text += fmt::format("  --run {} --step {}\n", run_index, fmt::join(steps, ","));
  }
  return text;
}

}  // namespace farpipe
