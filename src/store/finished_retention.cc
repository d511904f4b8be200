#include "store/finished_retention.h"

#include "store/abandoned_retention.h"
#include "store/retention_files.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

// `policy` may have other settings than those under which the run finished.
std::set<StepId> ListUnpinnedSteps(const PinInventory& inventory, const RunHistory& history,
                                   const RetentionPolicy& policy) {
  std::set<StepId> steps;
  if (!inventory.policy) return steps;
  const RetentionPolicy both = policy.AddRules({inventory.policy->GetRule()});
  for (const Pin& pin : inventory.pins) {
    const Step step(pin.step);
    if (IsInLine(history, pin.run_index, step) && !both.IsRetained(step, both.final_step) &&
        !inventory.policy->IsRetained(step, both.final_step)) {
      steps.insert(IdentifyStep(history, pin.run_index, step));
    }
  }
  for (const StepId id : ListKeptSteps(inventory.pins, history)) steps.erase(id);
  return steps;
}

}  // namespace

void DeleteReleasedCheckpoints(const std::filesystem::path& output_directory,
                               const RunHistory& history, const RetentionPolicy& policy) {
  FileSystem& file_system = GetPosixFileSystem();
  std::map<std::filesystem::path, std::unique_ptr<DirectoryLock>> locks;
  PinInventory inventory;
  for (const std::filesystem::path& path : ListStateDirectories(file_system, output_directory)) {
    try {
      locks.emplace(path, file_system.LockDirectory(path));
    } catch (const DirectoryInUseError&) {
      // Its worker deletes them, but its pins count.
    }
    const RetentionFiles files(file_system, path);
    inventory.Merge({.pins = files.ReadPins(), .policy = files.ReadPolicy()});
  }
  const std::set<StepId> unpinned_steps = ListUnpinnedSteps(inventory, history, policy);
  const StepId snapshot = FindSafeSnapshot(history, policy, policy.final_step);
  for (const auto& [path, lock] : locks) {
    const StoreReader reader(file_system, path);
    DeleteExpiredAbandonedFiles(reader, history, inventory.pins, snapshot);
    std::vector<CheckpointFile> files = reader.ListAllCheckpointFiles();
    std::erase_if(files, [&](const CheckpointFile& file) {
      return !unpinned_steps.contains({file.run_index, file.step});
    });
    DeleteCheckpointFiles(file_system, files);
  }
}

}  // namespace farpipe
