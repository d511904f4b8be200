#include "protocol/commit/invalidation_log.h"

#include "base/serialize.h"
#include "protocol/storage/unaudited_step_log.h"

namespace farpipe {
namespace {

constexpr int kMaxDoublingCount = 3;
// Bounds the lost work if a faulty worker is restarted with an empty directory again and again.
constexpr int kMaxReadmissionCount = 2;

// Keeps the latest epoch of each stage, and the earliest step of that epoch.
void MergeDisputeMarks(const std::map<Stage, DisputeMark>& source,
                       std::map<Stage, DisputeMark>& target) {
  for (const auto& [stage, mark] : source) {
    DisputeMark& known = target.try_emplace(stage, mark).first->second;
    if (std::pair(mark.invalidation_count, known.step) >
        std::pair(known.invalidation_count, mark.step))
      known = mark;
  }
}

// A rollback may have abandoned the disputed step. Every step of that fork follows the dispute.
Step FindFirstClearingStep(const RunHistory& history, const Suspicion& suspicion) {
  if (suspicion.run_index < 0 || suspicion.run_index >= GetCurrentRunIndex(history)) {
    return suspicion.step;
  }
  return std::min(suspicion.step, GetLastSharedStep(history, suspicion.run_index) + 1);
}

}  // namespace

std::set<MachineId> ListMachineKeys(const WorkerName& worker, const Suspicion& suspicion) {
  return suspicion.machine_ids.empty() ? std::set{GetMachineKey(worker, kUnsharedMachine)}
                                       : suspicion.machine_ids;
}

void InvalidationLog::Merge(const std::set<Invalidation>& invalidations) {
  for (const Invalidation& invalidation : invalidations) {
    if (!invalidations_.insert(invalidation).second) continue;
    context_.epoch = ComputeDigest(Serialize(invalidations_));
    const bool is_exclusion = !invalidation.excluded.empty() && invalidation.index % 2 == 0;
    if (is_exclusion) {
      context_.exclusions_digest =
          context_.exclusions_digest + ComputeDigest(Serialize(invalidation));
    }
    context_.RecordEvent({.kind = EventKind::kExclude,
                          .stage = context_.options.stage,
                          .step = invalidation.step,
                          .detail = is_exclusion ? invalidation.excluded : ""});
  }
}

void InvalidationLog::ExcludeWorker(const WorkerName& worker) {
  const Invalidation next = AssignNextIndex({worker});
  if (next.index % 2 != 0) return;
  unrecorded_exclusions_.insert(worker);
  Merge({next});
}

void InvalidationLog::ReadmitWorker(const WorkerName& worker) {
  const Invalidation next = AssignNextIndex({worker});
  if (next.index % 2 == 0 || next.index > 2 * kMaxReadmissionCount) return;
  context_.RecordWarning(fmt::format("worker {} replaces an excluded worker of that name", worker));
  Merge({next});
}

void InvalidationLog::MergeSuspicions(const Suspicions& suspicions) {
  for (const auto& [worker, suspicion] : suspicions) {
    Suspicion& known = suspicions_[worker];
    if (suspicion == known) continue;
    Suspicion merged = suspicion.version < known.version ? known : suspicion;
    MergeDisputeMarks(known.last_disputes, merged.last_disputes);
    MergeDisputeMarks(suspicion.last_disputes, merged.last_disputes);
    if (suspicion.version == known.version) {
      std::tie(merged.run_index, merged.step) = std::max(
          std::pair(suspicion.run_index, suspicion.step), std::pair(known.run_index, known.step));
      merged.opponents.insert(known.opponents.begin(), known.opponents.end());
      merged.stages.insert(known.stages.begin(), known.stages.end());
      merged.machine_ids.insert(known.machine_ids.begin(), known.machine_ids.end());
      merged.exclusion_run_index =
          std::max(suspicion.exclusion_run_index, known.exclusion_run_index);
    }
    context_.has_completion |= std::exchange(known, merged) != merged;
  }
}

void InvalidationLog::AddSuspects(const std::set<WorkerName>& workers, Stage stage, Step step,
                                  const std::map<WorkerName, MachineId>& machines) {
  for (const WorkerName& worker : workers) {
    const Suspicion* known = FindOrNull(suspicions_, worker);
    Suspicion suspicion{(known != nullptr ? known->version : 0) | 1, step, workers};
    suspicion.run_index = GetCurrentRunIndex(context_.options.history);
    suspicion.opponents.erase(worker);
    if (known != nullptr && !known->stages.empty()) {
      suspicion.opponents.insert(known->opponents.begin(), known->opponents.end());
      suspicion.stages = known->stages;
      suspicion.machine_ids = known->machine_ids;
    }
    if (const MachineId* machine = FindOrNull(machines, worker)) {
      suspicion.machine_ids.insert(*machine);
    }
    suspicion.stages.insert(stage);
    suspicion.last_disputes[stage] = {static_cast<uint32_t>(invalidations_.size()), step};
    MergeSuspicions({{worker, suspicion}});
  }
}

void InvalidationLog::ExtendSuspicions(MachineId earlier_id, MachineId current_id) {
  for (auto& [worker, suspicion] : suspicions_) {
    const bool is_cleared = suspicion.version % 2 == 0 && suspicion.stages.empty();
    if (is_cleared || !suspicion.machine_ids.contains(earlier_id)) continue;
    context_.has_completion |= suspicion.machine_ids.insert(current_id).second;
  }
}

void InvalidationLog::RecordExcludedWorker(const WorkerInfo& worker) {
  // A later record of that name may be that of a replacement on a healthy machine.
  const Suspicion* known = FindOrNull(suspicions_, worker.name);
  if (unrecorded_exclusions_.erase(worker.name) == 0 && known != nullptr &&
      known->version == kExcludedVersion) {
    return;
  }
  Suspicion suspicion{.version = kExcludedVersion,
                      .exclusion_run_index = GetCurrentRunIndex(context_.options.history)};
  if (worker.machine_id != kUnsharedMachine) suspicion.machine_ids = {worker.machine_id};
  MergeSuspicions({{worker.name, suspicion}});
}

std::map<WorkerName, Step> InvalidationLog::ListSuspects(Stage stage,
                                                         bool includes_explained) const {
  const auto is_excluded = [&](const WorkerName& worker) {
    return invalidations_.contains({worker});
  };
  std::map<WorkerName, Step> suspects;
  for (const auto& [worker, suspicion] : suspicions_) {
    // The opponents of all its disputes are in one set. Those of a dispute that an audit has
    // settled may be healthy, so one exclusion then suffices.
    const auto excluded_count = std::ranges::count_if(suspicion.opponents, is_excluded);
    const bool has_passed_audit = suspicion.version % 2 == 0;
    const bool is_explained =
        excluded_count > 0 &&
        (has_passed_audit || excluded_count == std::ssize(suspicion.opponents));
    if (suspicion.AppliesTo(stage) &&
        (includes_explained || (!is_explained && !is_excluded(worker)))) {
      suspects[worker] = FindFirstClearingStep(context_.options.history, suspicion);
    }
  }
  return suspects;
}

std::optional<Step> InvalidationLog::FindDisputedStep(Stage stage) const {
  std::optional<Step> step;
  for (const auto& [worker, suspicion] : suspicions_) {
    const DisputeMark* mark = FindOrNull(suspicion.last_disputes, stage);
    if (mark != nullptr && mark->invalidation_count == invalidations_.size()) {
      step = std::min(step.value_or(mark->step), mark->step);
    }
  }
  return step;
}

void InvalidationLog::ClearSuspect(const WorkerName& worker, Stage stage) {
  const Suspicion* known = FindOrNull(suspicions_, worker);
  if (known == nullptr || !known->AppliesTo(stage) || known->version == kExcludedVersion) return;
  Suspicion cleared = *known;
  cleared.version = (known->version | 1) + 1;
  cleared.stages.erase(stage);
  MergeSuspicions({{worker, cleared}});
}

Invalidation InvalidationLog::AssignNextIndex(Invalidation invalidation) const {
  while (invalidations_.contains(invalidation)) ++invalidation.index;
  return invalidation;
}

Duration InvalidationLog::GetDisputeTimeout(Step step) const {
  return milliseconds(context_.options.settings.replay_delay_ms) *
         (1 << std::min(AssignNextIndex({.step = step}).index % kMaxDisputeCount,
                        kMaxDoublingCount));
}

// The work is void even if the run fails, so that a restart on repaired machines computes it anew.
void InvalidationLog::RepeatWork(Step step, const std::string& reason) {
  const Invalidation invalidation = AssignNextIndex({.step = step});
  if ((invalidation.index + 1) % kMaxDisputeCount == 0) {
    context_.run_failure = RunFailure{fmt::format(
        "{}, again after repeating the work, and no majority shows who is wrong; replace the "
        "faulty machine or add a replica to its stage",
        reason)};
  } else {
    context_.RecordWarning(fmt::format("{}; repeating the uncommitted steps", reason));
  }
  Merge({invalidation});
}

std::set<WorkerName> InvalidationLog::ListExcluded() const {
  std::set<WorkerName> excluded;
  for (const Invalidation& invalidation : invalidations_) {
    if (!invalidation.excluded.empty()) excluded.insert(invalidation.excluded);
    if (invalidation.index % 2 == 1) excluded.erase(invalidation.excluded);
  }
  return excluded;
}

}  // namespace farpipe
