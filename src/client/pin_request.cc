#include "client/pin_request.h"

#include <fmt/ranges.h>

#include <random>

#include "client/archived_pins.h"
#include "client/pin_listing.h"
#include "client/run_locator.h"
#include "store/abandoned_retention.h"
#include "store/step_selection.h"

namespace farpipe {
namespace {

std::optional<int> FindNamedRun(const PinRequest& request, const RunHistory& history) {
  if (request.run.empty()) return std::nullopt;
  return FindRunIndex(history, request.run);
}

// Returns the `step` that the request means: that of the named run, or else that of the current
// lineage unless only an abandoned run has one among the `candidates`.
StepId SelectStep(const PinRequest& request, const PinInventory& inventory, Step step,
                  const std::set<StepId>& candidates) {
  const RunHistory& history = inventory.history;
  const std::optional<int> run_index = FindNamedRun(request, history);
  const StepId id = IdentifyStep(history, run_index.value_or(GetCurrentRunIndex(history)), step);
  if (run_index || candidates.contains(id)) return id;
  std::vector<int> run_indices;
  for (const StepId candidate : candidates) {
    if (candidate.step == step) run_indices.push_back(candidate.run_index);
  }
  if (run_indices.empty()) return id;
  // Whoever pins a step that the current lineage has deleted must not get another one by surprise.
  const auto commit_step = inventory.commit_steps.find(id.run_index);
  const bool is_in_two_runs = !request.removes && commit_step != inventory.commit_steps.end() &&
                              step <= commit_step->second;
  if (run_indices.size() == 1 && !is_in_two_runs) return {run_indices.front(), step};
  throw Error("step {} is {} only in the abandoned run {}; choose one with --run", step,
              request.removes ? "pinned" : "stored", fmt::join(run_indices, " and run "));
}

// An unlisted abandoned step is kept as if it were pinned, and is released in the same way.
PinSet PlanRemovals(const PinRequest& request, const PinInventory& inventory) {
  const RunHistory& history = inventory.history;
  std::set<StepId> kept_steps = ListKeptSteps(inventory.pins, history);
  kept_steps.merge(inventory.ListUnlistedSteps());
  const std::optional<int> run_index = FindNamedRun(request, history);
  std::set<StepId> removed_steps;
  for (const StepId id : request.steps.empty() ? kept_steps : std::set<StepId>()) {
    if (!run_index || id.run_index == *run_index) removed_steps.insert(id);
  }
  for (const Step step : request.steps) {
    const StepId id = SelectStep(request, inventory, step, kept_steps);
    if (!kept_steps.contains(id)) throw Error("step {} is not pinned", step);
    removed_steps.insert(id);
  }
  PinSet removals = CreateRemovals(inventory.pins, history, removed_steps);
  for (const StepId id : removed_steps) {
    if (IsUnlistedStep(history, inventory.pins, id)) removals.insert(CreateRelease(history, id));
  }
  return removals;
}

bool IsKnownToBeIncomplete(const PinHolders& holders, const PinInventory& inventory, StepId id) {
  return holders.IsWholeRun() && !inventory.IsComplete(id) &&
         !inventory.unreadable_steps.contains(id);
}

// A pinned step gets a new entry too, because another worker may have the old one's removal.
PinSet PlanPins(const PinRequest& request, const PinHolders& holders,
                const PinInventory& inventory) {
  const RunHistory& history = inventory.history;
  std::set<StepId> candidates = ListKeptSteps(inventory.pins, history);
  for (const auto& [id, stages] : inventory.stages) candidates.insert(id);
  candidates.insert(inventory.unreadable_steps.begin(), inventory.unreadable_steps.end());
  PinSet pins;
  std::random_device device;
  for (const Step step : request.steps) {
    const StepId current_id = IdentifyStep(history, GetCurrentRunIndex(history), step);
    if (holders.MayMissRunningWorkers() && inventory.IsRetainedByPolicy(current_id)) {
      candidates.insert(current_id);
    }
    const StepId id = SelectStep(request, inventory, step, candidates);
    if (!candidates.contains(id)) {
      throw Error(
          "no given directory has a checkpoint of step {}, nor has a worker that answers, and the "
          "run does not retain one elsewhere as far as they know. Without --step, `farpipe pin` "
          "lists the stored steps",
          step);
    }
    if (IsKnownToBeIncomplete(holders, inventory, id)) {
      throw Error("cannot pin step {}: the run has deleted the checkpoint of some stage of it",
                  step);
    }
    pins.insert({step.value(), id.run_index, std::uniform_int_distribution<uint64_t>()(device)});
  }
  return pins;
}

// `inventory` is that of the holders that have stored `pins`. A step can only have become
// incomplete since PlanPins if the lease has lapsed, or a file was damaged.
void ConfirmPins(const PinSet& pins, const PinInventory& inventory, PinHolders& holders,
                 PinResult& result) {
  for (const Pin& pin : pins) {
    const StepId id{pin.run_index, Step(pin.step)};
    if (IsKnownToBeIncomplete(holders, inventory, id)) {
      PinSet removals;
      std::ranges::transform(pins, std::inserter(removals, removals.end()), CreateRemoval);
      holders.AddPins(removals);
      throw Error("cannot pin step {}: the run has just deleted some stage of it", id.step);
    }
    if (inventory.IsComplete(id)) continue;
    result.warnings.push_back(fmt::format(
        "no worker that holds some stage of step {} has the pin yet, so its holders may "
        "still delete it; they learn it when they reach a worker that has it",
        id.step));
  }
}

std::string ListSteps(const PinRequest& request, const PinInventory& inventory) {
  return FormatPinListing(
      inventory, request.steps.empty() ? FindNamedRun(request, inventory.history) : std::nullopt);
}

}  // namespace

PinResult ExecutePinRequest(const PinRequest& request) {
  if (request.steps.empty() && !request.removes) {
    PinResult result;
    result.listing = ListSteps(request, ReadPinTargets(request.targets, result.warnings));
    for (std::string& warning : result.warnings) warning.insert(0, "the listing omits ");
    return result;
  }
  auto holders = std::make_unique<PinHolders>(request.targets,
                                              request.removes ? std::set<Step>() : request.steps);
  const PinInventory before = MergePinInventories(holders->AddPins({}));
  const PinSet changes =
      request.removes ? PlanRemovals(request, before) : PlanPins(request, *holders, before);
  const std::vector<PinInventory> answers = holders->AddPins(changes);
  const PinInventory after = MergePinInventories(answers);
  PinResult result;
  if (!request.removes) ConfirmPins(changes, after, *holders, result);
  if (!changes.empty() && answers.size() < 2 && !holders->IsLocalRun()) {
    result.warnings.emplace_back(
        "no second worker has the change yet; the others learn it when they reach this one");
  } else if (!request.removes && holders->LacksSecondSite()) {
    result.warnings.emplace_back(
        "no worker of another site has the pin yet. If those sites finish the run before they "
        "reach this one, they exit without a copy of the step, so keep this site's directories");
  }
  if (!result.warnings.empty()) {
    std::ranges::copy(holders->errors(), std::back_inserter(result.warnings));
  }
  result.listing = ListSteps(request, after);
  if (request.removes) return result;

  const PinHolders::ArchiveStatusFetcher fetch_status = holders->archive_status_fetcher();
  holders.reset();  // Retention must not wait for the archive.
  const ArchivedPinReport report = ReportArchivedPins(request.targets, fetch_status, after,
                                                      ListKeptSteps(changes, after.history));
  result.listing += report.confirmation;
  result.warnings.insert(result.warnings.end(), report.warnings.begin(), report.warnings.end());
  return result;
}

}  // namespace farpipe
