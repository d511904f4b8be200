#pragma once

#include <algorithm>
#include <chrono>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/failure.h"
#include "config/run_definition.h"
#include "protocol/host.h"
#include "protocol/message_counter.h"
#include "protocol/messages/membership.h"
#include "protocol/messages/mirror_check.h"
#include "protocol/node.h"
#include "store/pins.h"
#include "store/retained_steps.h"
#include "store/retention_history.h"
#include "store/retention_policy.h"

namespace farpipe {

using std::chrono::milliseconds;
using std::chrono::seconds;

// Level-triggered messages are sent when they change, and again at this interval.
inline constexpr Duration kRefreshInterval = seconds(2);
// A level-triggered message that has not been refreshed for this long is void.
inline constexpr Duration kMessageLifetime = 4 * kRefreshInterval;
// Updates run at most this many steps ahead of the last agreed step.
inline constexpr int kMaxUncommittedSteps = 2;
// The steps of which a worker can hold checkpoints besides the retained ones: the uncommitted
// steps, one that waits for its deletion, the newest mirrored snapshot and the one that is being
// mirrored.
inline constexpr int kMaxTransientStepCount = kMaxUncommittedSteps + 3;
// The most children of a replica in the tree that reduces a site's gradient sums.
inline constexpr size_t kTreeFanIn = 4;
inline constexpr int kMinCrashLoopProcessCount = 3;

// What all of one node's state machines share.
struct Context {
  NodeOptions options;
  Host& host;
  Time now{};
  std::optional<Time> start_time;  // The first value of `now`.
  // The digest of the set of invalidations. Uncommitted work of another epoch is void.
  Digest epoch;
  // Of the set of excluded workers. Uncommitted records that predate an exclusion are void too.
  Digest exclusions_digest;
  bool has_completion = false;  // A job has completed since the last reconciliation.
  // Set by any state machine that finds that the run cannot continue correctly.
  std::optional<RunFailure> run_failure;
  // Set if only this worker cannot continue. The other replicas of its stages do.
  std::optional<std::string> worker_failure;
  std::optional<JobFailure> job_failure;
  // The JobLabel::name of a job that hung, in an earlier process too, until such a job succeeds.
  std::string hung_job_name;
  // The consecutive processes that started a job, but ended early and without finishing a
  // microbatch; and whether this one would count.
  int interrupted_process_count = 0;
  bool is_first_microbatch_pending = false;
  bool is_draining = false;   // See Drainer.
  bool is_lagging = false;    // A leader has recently found that commits wait for this worker.
  bool is_withdrawn = false;  // It is to host no stage, not even its home stage. See Withdrawal.
  bool is_reserve = false;    // Its home stage does not need it at present. See ReservePlanner.
  std::set<WorkerName> forgotten_workers;  // See Node::ForgetWorker.
  size_t unseen_worker_count = 0;          // Those of WorkerRoster that this process has never met.
  bool is_fetching_log = false;            // It lacks too many commit records to lead a stage.
  std::string data_error;                  // Why NodeOptions::dataset is null.
  bool lacks_initial_weights = false;      // A replica is assigned to compute state 0, and cannot.
  // The guest stages of the previous process, until another worker is seen to host them.
  std::set<Stage> resumed_stages;
  // The steps and errors of the jobs that have refused an intact input since the last
  // reconciliation.
  std::vector<std::pair<Step, std::string>> refusals;
  bool has_arithmetic_error = false;  // A job threw ArithmeticError, or a state changed in memory.
  // By the coordinator's measurements, this worker is too slow to lead or to coordinate.
  bool has_slow_cpu = false;
  // This directory's RosterLoss is neither repaired nor expired.
  bool has_lost_roster = options.has_lost_roster;
  ArchiveClaim archive_claim;               // See Node::SetArchiveClaim.
  std::optional<MirrorCheck> leader_check;  // A new one of this worker, for FinishTracker.
  std::optional<MirrorCheck> mirror_check;  // Set while one is current. See FinishTracker.
  bool is_finished = false;                 // See FinishTracker.
  // Increases when a verified file is damaged or removed, and after this process was suspended.
  // That voids every earlier MirrorCheck which counts this worker.
  uint32_t evidence_version = 0;
  // At the end of the run: a known worker is unreachable, or cannot report its checkpoints.
  bool has_unavailable_worker = false;
  // Covers the reachable processes and the condition of their disks.
  uint64_t members_checksum = 0;
  Time mirror_change_time{};                   // When GetMirrorChecksum last changed.
  Time other_site_contact_time = Time::min();  // When a second site was last reachable.
  // A second site was reachable just now, or a known address has not been tried for long enough.
  bool expects_other_site = false;
  const RetentionPolicy own_retention =
      CreateRetentionPolicy(options.settings, *options.definition, options.history);
  const RetentionRule default_rule =
      CreateRetentionPolicy(RuntimeSettings(), *options.definition, options.history).GetRule();
  // These four are maintained by PolicyMerger.
  RetentionPolicy retention = own_retention;            // Of all workers together.
  std::map<WorkerName, RetentionRule> differing_rules;  // From that of `own_retention`. Stored.
  std::set<RetentionRule> absent_rules;                 // Those of them whose workers are away.
  // What `retention` was before it lost a rule, whose worker may be about to pin its steps.
  std::optional<RetentionPolicy> retired_retention;
  std::optional<RetentionHistory> retention_history;  // Stored. Unset until the store is open.
  // Stored. This worker's progress when it last reached all workers. Unset while it reaches them.
  std::optional<RetentionChange> absence_start;
  // The run has finished with all its copies, so only what `retention` and the pins keep is needed.
  bool has_safe_end = false;
  PinTable pins{options.history};
  std::set<Step> planned_pin_steps;  // Kept until PolicyAdopter has decided on their pins.
  // The newest abandoned steps on its disk that stay only because no fork has listed them.
  std::set<StepId> unlisted_steps;
  const int run_index = options.replayed_run_index.value_or(GetCurrentRunIndex(options.history));
  // The highest training.steps of any run. Exclusions outlast the run that made them.
  const Step max_step = FindMaxStep(options.history, *options.definition);
  std::map<Stage, StageCounters> stage_counters;
  MessageCounter message_counter;
  // A codec version and feedback cross a boundary once, to the root of the stage's reduction tree.
  // What the replicas of these stages receive is replica traffic, wherever it comes from.
  std::set<Stage> secondary_stages;
  std::set<Stage> hosted_stages =
      options.has_home_stage ? std::set{options.stage} : std::set<Stage>();
  // The further stages whose totals it applies, so that it could take them over. A standby is no
  // replica: it has no role and no microbatch, and no step or commit waits for it.
  std::set<Stage> standby_stages;
  // The highest of the RetentionLimits in its assignments. If each new leader chose the newest step
  // instead, a slow link might never complete a mirror.
  Step mirroring_step;
  Step takeover_mirroring_step;
  // These three are maintained by TakeoverTimer.
  Duration step_duration{};           // The median of the recent steps; 0 if unknown.
  std::optional<Time> takeover_time;  // Set while a stage has no replica. See TakeoverTimer.
  // A stage has no host other than guests, and LacksMajority holds for the reachable workers.
  bool lacks_majority = false;

  const WorkerName& GetName() const { return options.name; }
  MachineId GetMachineId() const {
    return options.machine.empty() ? kUnsharedMachine : ComputeDigest(AsBytes(options.machine)).low;
  }
  const TrainingSettings& GetTraining() const { return options.definition->training; }
  int GetStageCount() const { return options.definition->GetStageCount(); }
  bool IsCrashLooping() const { return interrupted_process_count >= kMinCrashLoopProcessCount; }
  // The last step that this node computes. Except in a replay of an earlier run, that is
  // `retention.final_step`.
  Step GetFinalStep() const {
    return options.replayed_run_index ? GetLastSharedStep(options.history, run_index)
                                      : retention.final_step;
  }
  // A report on what is mirrored is valid only for a worker that has the same value.
  uint64_t GetMirrorChecksum() const { return members_checksum + pins.entries().size(); }
  std::map<StepId, RetentionReason> ListRetainedSteps(Step commit_step) const {
    return farpipe::ListRetainedSteps(retention, options.history, pins.entries(), commit_step);
  }
  // Those of ListRetainedSteps that are not abandoned.
  std::map<Step, RetentionReason> ListLineageSteps(Step commit_step) const {
    std::map<Step, RetentionReason> steps;
    for (const auto& [id, reason] : ListRetainedSteps(commit_step)) {
      if (IsInLine(options.history, id.run_index, id.step)) steps.emplace(id.step, reason);
    }
    return steps;
  }
  // Whether the checkpoints of `step` never expire.
  bool IsPermanent(Step step) const {
    return step == retention.final_step || pins.Contains(step) ||
           retention.origin_steps.contains(step);
  }
  int GetValidationGroupCount() const {
    return std::min(GetTraining().validation_microbatches, GetTraining().microbatches);
  }
  bool NeedsValidation(Step step) const {
    return GetTraining().validation_microbatches > 0 && options.definition->IsValidationStep(step);
  }

  void RecordEvent(Event event) const {
    event.epoch = epoch;
    host.RecordEvent(event);
  }
  void RecordWarning(std::string detail) const {
    RecordEvent({.kind = EventKind::kWarning, .stage = options.stage, .detail = std::move(detail)});
  }
  void RecordStateEvent(EventKind kind, const StateInfo& info, std::string detail = "") const {
    RecordEvent({.kind = kind,
                 .stage = info.stage,
                 .step = info.step,
                 .digest = info.digest,
                 .detail = std::move(detail)});
  }
};

// Returns a pointer to the value of `key` in `map`, or null.
template <typename Map>
auto* FindOrNull(Map& map, const typename Map::key_type& key) {
  const auto entry = map.find(key);
  return entry == map.end() ? nullptr : &entry->second;
}

template <typename Container, typename Value>
bool ContainsValue(const Container& container, const Value& value) {
  return std::find(container.begin(), container.end(), value) != container.end();
}

}  // namespace farpipe
