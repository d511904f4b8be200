#include "protocol/durability/shared_file_rule.h"

#include <algorithm>
#include <functional>

namespace farpipe {

std::map<SharedFileKey, WorkerList> ListFileHolders(const WorkerList& members) {
  std::map<SharedFileKey, WorkerList> holders;
  for (const WorkerInfo* member : members) {
    for (const SharedFileKey& key : member->shared_files.keys) holders[key].push_back(member);
  }
  return holders;
}

std::set<InputReference> ListHeldInputs(const WorkerList& workers) {
  std::set<InputReference> inputs;
  for (const WorkerInfo* worker : workers) {
    inputs.insert(worker->shared_files.inputs.begin(), worker->shared_files.inputs.end());
  }
  return SelectEffectiveReferences(inputs);
}

// A draining worker's disk may vanish, so it is neither a holder nor a target.
const WorkerInfo* FindMirrorTarget(const SharedFileKey& key, const WorkerList& all_holders,
                                   const WorkerList& all_members) {
  WorkerList holders = all_holders;
  WorkerList members = all_members;
  std::erase_if(members, std::mem_fn(&WorkerInfo::is_draining));
  const bool needs_handover =
      std::erase_if(holders, std::mem_fn(&WorkerInfo::is_draining)) > 0 && holders.empty();
  if (members.empty() || (!needs_handover && IsMirrored(holders, members))) return nullptr;
  WorkerList candidates = ListWorkingDisks(members);
  std::erase_if(candidates, [&](const auto* member) { return ContainsValue(holders, member); });
  std::stable_partition(candidates.begin(), candidates.end(), [&](const auto* member) {
    return member->stage.value() == key.stage_index;
  });
  if (needs_handover) return candidates.empty() ? nullptr : candidates.front();
  for (const auto is_sufficient : {IsMirrored, IsOnEnoughMachines}) {
    if (is_sufficient(holders, members)) continue;
    for (const WorkerInfo* candidate : candidates) {
      WorkerList extended = ListWorkingDisks(holders);
      extended.push_back(candidate);
      if (extended.size() == 1 || is_sufficient(extended, members)) return candidate;
    }
  }
  return nullptr;
}

std::set<int64_t> ListUnmirroredAbandonedPins(const WorkerList& members) {
  std::set<int64_t> steps;
  for (const auto& [key, holders] : ListFileHolders(members)) {
    if (key.kind == SharedFileKind::kPinnedState && !IsMirrored(holders, members)) {
      steps.insert(key.step);
    }
  }
  return steps;
}

std::set<int64_t> ListLostAbandonedPins(const Context& context, const WorkerList& members) {
  std::set<int64_t> steps;
  const auto holders = ListFileHolders(members);
  const RunHistory& history = context.options.history;
  // Several abandoned lineages may have a step of the same number.
  const auto find_computing_run = [&](int run_index, int64_t step) {
    return run_index < std::ssize(history) ? FindComputingRun(history, run_index, Step(step))
                                           : run_index;
  };
  for (const Pin& pin : ListActivePins(context.pins.entries())) {
    if (IsInLine(context.options.history, pin.run_index, Step(pin.step))) continue;
    std::set<int> stages;
    for (const auto& [key, workers] : holders) {
      if (key.kind == SharedFileKind::kPinnedState && key.step == pin.step &&
          find_computing_run(key.run_index, key.step) ==
              find_computing_run(pin.run_index, pin.step)) {
        stages.insert(key.stage_index);
      }
    }
    if (std::ssize(stages) < context.GetStageCount()) steps.insert(pin.step);
  }
  return steps;
}

}  // namespace farpipe
