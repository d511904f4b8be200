#include "client/stored_mirror.h"

#include "store/run_directory.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

bool HasCommit(const PinInventory& inventory, const RunHistory& history, StepId id) {
  return std::ranges::any_of(inventory.commit_steps, [&](const auto& entry) {
    return entry.second >= id.step && IdentifyStep(history, entry.first, id.step) == id;
  });
}

}  // namespace

StoredMirror::StoredMirror(const Config& config, const std::filesystem::path& output_directory) {
  for (const WorkerConfig& worker : config.cluster.workers) {
    const PinInventory inventory = ReadPinInventory(
        GetPosixFileSystem(), output_directory / kWorkersDirectoryName / worker.name);
    inventories_by_site_[worker.site].Merge(inventory);
    all_sites_.Merge(inventory);
  }
  const Step final_step(config.definition.training.steps);
  retained_steps_ = all_sites_.ListRetainedSteps(final_step, final_step);
}

std::string StoredMirror::DescribeMissingCopy() const {
  if (inventories_by_site_.size() < 2) return "";
  for (const auto& [id, reason] : retained_steps_) {
    const auto is_in_two_sites = [&, id = id](const auto& is_in_site) {
      return std::ranges::count_if(inventories_by_site_, [&](const auto& entry) {
               return HasCommit(entry.second, all_sites_.history, id) && is_in_site(entry.second);
             }) >= 2;
    };
    const auto is_complete = [id = id](const PinInventory& site) { return site.IsComplete(id); };
    if (reason == RetentionReason::kFinalStep && !is_in_two_sites(is_complete)) {
      return fmt::format("step {} is not in two sites", id.step);
    }
    if (!all_sites_.IsComplete(id)) continue;  // No worker could restore it.
    for (const Stage stage : all_sites_.stages.at(id)) {
      const auto has_stage = [&, id = id](const PinInventory& site) {
        return site.stages.contains(id) && site.stages.at(id).contains(stage);
      };
      if (!is_in_two_sites(has_stage)) {
        return fmt::format("stage {} of step {} is not in two sites", stage, id.step);
      }
    }
  }
  return "";
}

std::set<Step> StoredMirror::ListLostSteps(RetentionReason reason) const {
  std::set<Step> steps;
  for (const auto& [id, step_reason] : retained_steps_) {
    if (step_reason == reason && !all_sites_.IsComplete(id)) steps.insert(id.step);
  }
  return steps;
}

}  // namespace farpipe
