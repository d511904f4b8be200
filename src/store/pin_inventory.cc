#include "store/pin_inventory.h"

#include "store/abandoned_retention.h"
#include "store/checkpoint_query.h"
#include "store/retention_files.h"
#include "store/store_reader.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

void AddCheckpoint(FileSystem& file_system, const std::filesystem::path& path, int run_index,
                   PinInventory& inventory) {
  const StepId id =
      IdentifyStep(inventory.history, run_index, ParseCheckpointFileStep(path.filename().native()));
  try {
    const Stage stage = ReadCheckpointHeader(file_system, path).entry.info.stage;
    inventory.stages[id].insert(stage);
  } catch (const DamageError&) {
    // The file is no copy of the step.
  } catch (const Error& error) {
    const auto* file_error = dynamic_cast<const FileError*>(&error);
    if (file_error != nullptr && file_error->IsMediaError()) {
      inventory.unreadable_steps.insert(id);
    } else if (file_system.Exists(path)) {
      throw;  // Otherwise the worker has deleted it meanwhile.
    }
  }
}

}  // namespace

void PinInventory::Merge(const PinInventory& other) {
  if (other.history.size() > history.size() ||
      (!policy && other.history.size() == history.size())) {
    policy = other.policy;
  }
  // The record of a run that is not a fork has only the ID.
  RunHistory merged = other.history.size() > history.size() ? other.history : history;
  MergeRunHistory(merged, history);
  MergeRunHistory(merged, other.history);
  history = std::move(merged);
  pins.insert(other.pins.begin(), other.pins.end());
  for (const auto& [id, other_stages] : other.stages) {
    stages[id].insert(other_stages.begin(), other_stages.end());
  }
  unreadable_steps.insert(other.unreadable_steps.begin(), other.unreadable_steps.end());
  for (const auto& [run_index, step] : other.commit_steps) {
    commit_steps[run_index] = std::max(commit_steps[run_index], step);
  }
  stage_count = std::max(stage_count, other.stage_count);
}

// Without any commit, the logs may be damaged, and say nothing.
void PinInventory::DropUncommittedSteps() {
  if (commit_steps.empty()) return;
  for (int index = 1; index < std::ssize(history); ++index) {
    for (const int run_index : {history[index].parent_index, index}) {
      commit_steps[run_index] = std::max(commit_steps[run_index], history[index].fork_step);
    }
  }
  for (const auto& [id, stored_stages] : stages) {
    if (id.step > commit_steps[id.run_index]) uncommitted_steps.insert(id);
  }
  for (const StepId id : uncommitted_steps) stages.erase(id);
}

bool PinInventory::IsComplete(StepId id) const {
  return stages.contains(id) && stages.at(id).size() >= stage_count;
}

std::map<StepId, RetentionReason> PinInventory::ListRetainedSteps(Step final_step,
                                                                  Step commit_step) const {
  // Without a recorded policy, no snapshot is known to be retained.
  RetentionPolicy known_policy = policy.value_or(RetentionPolicy{.snapshot_every = INT64_MAX});
  known_policy.final_step = final_step;
  known_policy.origin_steps = ListOriginSteps(history);
  return farpipe::ListRetainedSteps(known_policy, history, pins, commit_step);
}

// The policy says nothing about what an earlier run has deleted, except for the origins.
bool PinInventory::IsRetainedByPolicy(StepId id) const {
  const int current_index = GetCurrentRunIndex(history);
  Step commit_step = history.empty() ? Step(0) : history.back().fork_step;
  if (commit_steps.contains(current_index)) {
    commit_step = std::max(commit_step, commit_steps.at(current_index));
  }
  if (!IsCurrent(id) || id.step == Step(0) || id.step > commit_step) return false;
  const auto steps = ListRetainedSteps(policy ? policy->final_step : Step(0), commit_step);
  if (const auto entry = steps.find(id); entry != steps.end()) {
    return entry->second != RetentionReason::kSnapshot || id.run_index == current_index;
  }
  // `keep_last` retains further steps, which need no mirror.
  return policy && id.run_index == current_index && policy->IsCheckpointStep(id.step) &&
         policy->IsRetained(id.step, commit_step);
}

std::set<StepId> PinInventory::ListUnlistedSteps() const {
  std::set<StepId> steps = uncommitted_steps;
  steps.insert(unreadable_steps.begin(), unreadable_steps.end());
  for (const auto& [id, stored_stages] : stages) steps.insert(id);
  std::erase_if(steps, [this](StepId id) { return !IsUnlistedStep(history, pins, id); });
  return steps;
}

PinInventory ReadPinInventory(FileSystem& file_system, const std::filesystem::path& directory) {
  const StoreReader reader = StoreReader(file_system, directory).SelectRun();
  const RetentionFiles files(reader);
  PinInventory inventory{.history = reader.GetLayout()->history,
                         .pins = files.ReadPins(),
                         .policy = files.ReadPolicy()};
  for (int index = 0; index <= reader.GetRunIndex(); ++index) {
    if (const std::optional<CommitRecord> commit = reader.SelectRun(index).ReadLastCommit()) {
      inventory.commit_steps[index] = commit->step;
      inventory.stage_count = commit->state_digests.size();
    }
  }
  for (const CheckpointFile& file : reader.ListAllCheckpointFiles()) {
    AddCheckpoint(file_system, file.path, file.run_index, inventory);
  }
  if (inventory.history.empty()) {
    for (const CommitRecord& record : reader.ReadCommits(Step(1), 1)) {
      inventory.history = {{.run_id = record.parent_digest}};
    }
  }
  return inventory;
}

}  // namespace farpipe
