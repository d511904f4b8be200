#include "protocol/commit/rollback_advice.h"

#include <algorithm>

#include "base/command_line.h"
#include "fork/fork_changes.h"
#include "fork/recovery_advice.h"

namespace farpipe {
namespace {

// Runs after the exclusion do not count: the operator has forked since, and knows the machine.
std::optional<Step> FindFirstUnauditedStep(const RunHistory& history, const UnauditedSteps& steps,
                                           const WorkerName& worker, const Suspicion& suspicion) {
  std::optional<Step> first_step;
  for (const MachineId machine : ListMachineKeys(worker, suspicion)) {
    if (!steps.contains(machine)) continue;
    for (const auto& [run_index, step] : steps.at(machine)) {
      if (suspicion.version == kExcludedVersion && run_index > suspicion.exclusion_run_index) {
        continue;
      }
      if (IsInLine(history, run_index, step)) {
        first_step = std::min(first_step.value_or(step), step);
      }
    }
  }
  return first_step;
}

bool HasUnrecordedSteps(const RunHistory& history, const UnauditedSteps& steps) {
  const auto* steps_by_run = FindOrNull(steps, kUnrecordedMachines);
  return steps_by_run != nullptr && std::ranges::any_of(*steps_by_run, [&](const auto& entry) {
           return IsInLine(history, entry.first, entry.second);
         });
}

// A suspect that exits before the third result is never excluded, although audits confirm its
// opponents. An excluded opponent is never cleared.
bool HasOnlyClearedOpponents(const Suspicions& suspicions, const Suspicion& suspicion) {
  return !suspicion.opponents.empty() && std::ranges::any_of(suspicion.stages, [&](Stage stage) {
    return std::ranges::all_of(suspicion.opponents, [&](const WorkerName& name) {
      const Suspicion* opponent = FindOrNull(suspicions, name);
      return opponent != nullptr && !opponent->AppliesTo(stage);
    });
  });
}

std::string DescribeRollback(const Context& context, Step first_step, Step committed_step) {
  // Other recent steps would expire before the operator has typed the command.
  const std::set<Step> steps = ListRollbackSteps(context, committed_step);
  const auto first_suspect_step = steps.lower_bound(first_step);
  if (first_suspect_step == steps.begin()) {
    return "`farpipe fork --fork-at` has no earlier snapshot or pin to roll back to, so start a "
           "new run";
  }
  const Step step = *std::prev(first_suspect_step);
  std::vector<std::string> words = {
      "farpipe",       "fork", "--fork-at", fmt::to_string(step), context.options.address,
      "--secret-file", "FILE"};
  RevertedChanges changes;
  if (const RunHistory& history = context.options.history; !history.empty()) {
    changes = ListRevertedChanges(history, GetCurrentRunIndex(history), step);
  }
  for (const std::string& line : changes.overrides) words.insert(words.end(), {"--set", line});
  if (changes.has_other_data) words.emplace_back(kParentDataOption);
  const bool reverts_changes = !changes.overrides.empty() || changes.has_other_data;
  return fmt::format("roll back with `{}`, which abandons {} committed steps{}",
                     FormatShellCommand(words), committed_step - step,
                     reverts_changes ? ", and keeps only the run's length of the later forks" : "");
}

}  // namespace

std::set<Step> ListRollbackSteps(const Context& context, Step committed_step) {
  std::set<Step> steps;
  for (const auto& [step, reason] : context.ListLineageSteps(committed_step)) {
    const bool was_discarded =
        reason == RetentionReason::kSnapshot && context.retention_history &&
        context.retention_history->WasDiscarded(context.retention, context.options.history, step);
    if (!was_discarded) steps.insert(step);
  }
  return steps;
}

std::map<WorkerName, std::string> DescribeRollbacks(const Context& context,
                                                    const InvalidationLog& invalidations,
                                                    const Ledger& ledger) {
  std::map<WorkerName, std::string> descriptions;
  const RunHistory& history = context.options.history;
  const UnauditedSteps& steps = ledger.unaudited_steps().steps();
  const bool has_unrecorded_steps = HasUnrecordedSteps(history, steps);
  for (const auto& [worker, suspicion] : invalidations.suspicions()) {
    const bool is_excluded = suspicion.version == kExcludedVersion;
    if (!is_excluded && !HasOnlyClearedOpponents(invalidations.suspicions(), suspicion)) continue;
    const std::optional<Step> first_step =
        FindFirstUnauditedStep(history, steps, worker, suspicion);
    if (!first_step && !has_unrecorded_steps) continue;
    std::string& description = descriptions[worker];
    description =
        is_excluded ? "its results were wrong"
                    : "its results differed from those of workers that have since passed an audit";
    if (first_step) {
      description += fmt::format(
          ", and commits from step {} on include steps that its machine computed without an "
          "audit; {}",
          *first_step, DescribeRollback(context, *first_step, ledger.GetCommittedStep()));
    }
    if (has_unrecorded_steps) {
      description +=
          "; the steps that a release before 0.4.0 committed have no record of missing audits, so "
          "if its machine was a stage's only replica under that release, roll back to a step "
          "before that time";
    }
  }
  return descriptions;
}

}  // namespace farpipe
