#include "store/abandoned_retention.h"

#include <fmt/format.h>
#include <fmt/ranges.h>

namespace farpipe {
namespace {

// The tag of a release is this plus the index of the fork that abandoned the step, so a release
// does not apply if the step returns to the lineage and is abandoned again.
constexpr uint64_t kFirstReleaseTag = 0x66726565'00000000;  // "free" in ASCII.

// Whether the runs from `first_index` on can do without `id`. A repeated fork has the ID and the
// states of the abandoned one, whose file may then be the only copy of an origin.
bool IsAbandonedSince(const RunHistory& history, StepId id, int first_index) {
  if (history.empty() || FindAbandoningRun(history, id) > first_index) return false;
  const int current_index = FindComputingRun(history, GetCurrentRunIndex(history), id.step);
  return history[current_index].run_id != history[id.run_index].run_id ||
         !ListOriginSteps(history).contains(id.step);
}

// Whether `id` is released, or a fork up to `last_index` has listed it since it was abandoned. The
// steps before a legacy fork have the migration's pins instead.
bool IsListed(const RunHistory& history, const PinSet& pins, StepId id, int last_index) {
  for (int index = FindAbandoningRun(history, id); index <= last_index; ++index) {
    if (history[index].is_legacy_fork || history[index].listed_steps.contains(id)) return true;
  }
  return pins.contains(CreateRelease(history, id));
}

std::string FormatStepsByRun(const std::set<StepId>& steps, fmt::string_view line_format) {
  std::map<int, std::vector<Step>> steps_by_run;
  for (const StepId id : steps) steps_by_run[id.run_index].push_back(id.step);
  std::string text;
  for (const auto& [run_index, run_steps] : steps_by_run) {
    text += fmt::format(fmt::runtime(line_format), run_index, fmt::join(run_steps, ","));
  }
  return text;
}

}  // namespace

int FindAbandoningRun(const RunHistory& history, StepId id) {
  int index = static_cast<int>(history.size());
  while (index - 1 > id.run_index && IdentifyStep(history, index - 1, id.step) != id) --index;
  return index;
}

StepId FindSafeSnapshot(const RunHistory& history, const RetentionPolicy& policy, Step safe_step) {
  const Step snapshot_step =
      safe_step >= policy.final_step ? policy.final_step : policy.FindPeriodicSnapshot(safe_step);
  return IdentifyStep(history, GetCurrentRunIndex(history), snapshot_step);
}

bool HasAbandonedStepExpired(const RunHistory& history, const PinSet& pins, StepId id,
                             StepId snapshot) {
  return IsAbandonedSince(history, id, snapshot.run_index) &&
         (id.step <= snapshot.step || IsListed(history, pins, id, snapshot.run_index));
}

bool IsUnlistedStep(const RunHistory& history, const PinSet& pins, StepId id) {
  const int current_index = GetCurrentRunIndex(history);
  return IsAbandonedSince(history, id, current_index) &&
         !IsListed(history, pins, id, current_index);
}

Pin CreateRelease(const RunHistory& history, StepId id) {
  return CreateRemoval(
      {id.step.value(), id.run_index, kFirstReleaseTag + FindAbandoningRun(history, id)});
}

AbandonedFiles ListAbandonedFiles(const StoreReader& reader, const RunHistory& history,
                                  const PinSet& pins, StepId snapshot) {
  AbandonedFiles files;
  if (history.size() < 2) return files;
  const std::set<StepId> pinned_steps = ListKeptSteps(pins, history);
  for (const CheckpointFile& file : reader.ListAllCheckpointFiles()) {
    const StepId id{file.run_index, file.step};
    if (HasAbandonedStepExpired(history, pins, id, snapshot)) {
      files.expired_files.push_back(file);
    } else if (!pinned_steps.contains(id) && IsUnlistedStep(history, pins, id)) {
      files.unlisted_steps.insert(id);
    }
  }
  return files;
}

void DeleteCheckpointFiles(FileSystem& file_system, const std::vector<CheckpointFile>& files) {
  std::set<std::filesystem::path> directories;
  for (const CheckpointFile& file : files) {
    file_system.RemoveFile(file.path);
    directories.insert(file.path.parent_path());
  }
  for (const std::filesystem::path& directory : directories) {
    // The user may have removed the whole directory.
    if (file_system.Exists(directory)) file_system.SyncDirectory(directory);
  }
}

void DeleteExpiredAbandonedFiles(const StoreReader& reader, const RunHistory& history,
                                 const PinSet& pins, StepId snapshot) {
  std::vector<CheckpointFile> files =
      ListAbandonedFiles(reader, history, pins, snapshot).expired_files;
  const std::set<StepId> pinned_steps = ListKeptSteps(pins, history);
  std::erase_if(files, [&](const CheckpointFile& file) {
    return pinned_steps.contains({file.run_index, file.step});
  });
  DeleteCheckpointFiles(reader.file_system(), files);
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

ExpiringSteps ListExpiringSteps(PinInventory inventory, const RunHistory& history,
                                bool includes_uncommitted) {
  const std::set<StepId> unlogged_steps = ListUnloggedSteps(inventory);
  const std::set<StepId> pinned_steps = ListKeptSteps(inventory.pins, history);
  const auto is_expiring = [&](StepId id) {
    return !pinned_steps.contains(id) && IsAbandonedSince(history, id, GetCurrentRunIndex(history));
  };
  inventory.DropUncommittedSteps();
  std::set<StepId> whole_steps;
  std::set<StepId> partial_steps;
  for (const auto& [id, stages] : inventory.stages) {
    if (is_expiring(id)) (inventory.IsComplete(id) ? whole_steps : partial_steps).insert(id);
  }
  for (const StepId id : inventory.uncommitted_steps) {
    if (!is_expiring(id)) continue;
    if (unlogged_steps.contains(id)) {
      whole_steps.insert(id);
    } else if (includes_uncommitted) {
      partial_steps.insert(id);
    }
  }
  ExpiringSteps expiring{whole_steps};
  expiring.steps.insert(partial_steps.begin(), partial_steps.end());
  if (!partial_steps.empty()) {
    expiring.text =
        "These abandoned steps are uncommitted or lack a stage here, and expire once the fork has "
        "a mirrored snapshot:\n" +
        FormatStepsByRun(partial_steps, "  step {1} of run {0}\n");
  }
  if (!whole_steps.empty()) {
    expiring.text +=
        "These abandoned steps expire once the fork has a mirrored snapshot, unless `farpipe pin` "
        "keeps them:\n" +
        FormatStepsByRun(whole_steps, "  --run {} --step {}\n");
  }
  return expiring;
}

}  // namespace farpipe
