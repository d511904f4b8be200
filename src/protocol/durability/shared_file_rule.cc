#include "protocol/durability/shared_file_rule.h"

#include <algorithm>
#include <functional>

namespace farpipe {

std::map<SharedFileKey, SharedValue<WorkerList>> ListFileHolders(const WorkerList& members) {
  // A set of the members' lists: that at `parent_index`, and `list`. The first is empty.
  struct ListSet {
    size_t parent_index = 0;
    const SharedFileList* list = nullptr;
  };
  std::vector<ListSet> sets(1);
  std::map<SharedFileKey, size_t> set_indexes;  // The lists that have each key.
  std::set<const SharedFileList*> visited_lists;
  for (const WorkerInfo* member : members) {
    const SharedFileList* list = &*member->shared_files;
    if (!visited_lists.insert(list).second) continue;
    std::map<size_t, size_t> child_indexes;
    auto position = set_indexes.begin();
    for (const SharedFileKey& key : list->keys) {
      position = set_indexes.try_emplace(position, key);
      const auto [child, is_new] = child_indexes.try_emplace(position->second, sets.size());
      if (is_new) sets.push_back({position->second, list});
      position++->second = child->second;
    }
  }
  std::map<size_t, SharedValue<WorkerList>> holders_by_set;
  std::map<SharedFileKey, SharedValue<WorkerList>> holders;
  for (const auto& [key, set_index] : set_indexes) {
    const auto [entry, is_new] = holders_by_set.try_emplace(set_index);
    if (is_new) {
      std::set<const SharedFileList*> lists;
      for (size_t index = set_index; index != 0; index = sets[index].parent_index) {
        lists.insert(sets[index].list);
      }
      WorkerList workers = members;
      std::erase_if(workers,
                    [&](const auto* member) { return !lists.contains(&*member->shared_files); });
      entry->second = SharedValue(std::move(workers));
    }
    holders.emplace_hint(holders.end(), key, entry->second);
  }
  return holders;
}

std::set<InputReference> ListHeldInputs(const WorkerList& workers) {
  std::set<InputReference> inputs;
  const SharedFileList* previous_list = nullptr;
  for (const WorkerInfo* worker : workers) {
    const SharedFileList* list = &*worker->shared_files;
    if (std::exchange(previous_list, list) != list) {
      inputs.insert(list->inputs.begin(), list->inputs.end());
    }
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

AbandonedPinStatus GetAbandonedPinStatus(const Context& context, const WorkerList& members) {
  AbandonedPinStatus status;
  std::map<PinKey, std::set<int>> held_stages;
  std::set<PinKey> logged_steps;
  for (const auto& [key, all_holders] : ListFileHolders(members)) {
    const PinKey id = key.GetPinKey();
    if (key.kind == SharedFileKind::kPinnedLog) logged_steps.insert(id);
    if (key.kind != SharedFileKind::kPinnedState) continue;
    held_stages[id].insert(key.stage_index);
    WorkerList holders = *all_holders;
    std::erase_if(holders, [&](const WorkerInfo* holder) {
      return holder->shared_files->IsPending(PendingPin::Cause::kUnverified, id);
    });
    if (!IsMirrored(holders, members)) status.unmirrored_steps.emplace(key.step);
  }
  const WorkerList working = ListWorkingDisks(members);
  const uint64_t pin_count = context.pins.entries().size();
  for (const auto& [pin, reason] : context.ListRetainedSteps(Step(0))) {
    const PinKey id(pin.run_index, pin.step.value());
    if (std::ssize(held_stages[id]) == context.GetStageCount()) continue;
    status.is_complete = false;
    const bool is_pending = std::ranges::any_of(working, [&](const WorkerInfo* worker) {
      const SharedFileList& files = *worker->shared_files;
      return files.pin_count.value_or(pin_count) != pin_count ||
             (files.IsPending(PendingPin::Cause::kUnlogged, id) && logged_steps.contains(id));
    });
    (is_pending ? status.unmirrored_steps : status.lost_steps).insert(pin.step);
  }
  return status;
}

}  // namespace farpipe
