#pragma once

// Messages to a stage's leader.

#include <map>
#include <optional>
#include <vector>

#include "base/microbatch_set.h"
#include "protocol/messages/message_fields.h"
#include "protocol/status.h"
#include "stage/state_info.h"
#include "store/checkpoint_file.h"

namespace farpipe {

// Travels with every encoded gradient sum, and is added up when sums are merged.
struct SumProvenance {
  // Sorted; the microbatch that each contributing worker offered for audit.
  std::vector<Microbatch> samples;
  Digest samples_digest;    // The sum of ComputeSampleDigest over the contributors' own results.
  Digest gradients_digest;  // The sum of TaskResult::outputs over all microbatches of the sum.
  FARPIPE_MESSAGE(SumProvenance, samples, samples_digest, gradients_digest)
};

// What a state was computed from, besides its parent. Empty for state 0.
struct UpdateInputs {
  SumProvenance total;
  Digest feedback_digest;         // Of the next stage's feedback.
  Digest parent_feedback_digest;  // Of the parent state's feedback, for the previous stage.
  Digest total_digest;            // See GetTotalDigest.
  FARPIPE_MESSAGE(UpdateInputs, total, feedback_digest, parent_feedback_digest, total_digest)
};

struct HeldState {
  StateInfo info;
  // Set if this worker has computed all of the update, rather than loaded the state or a direction.
  std::optional<UpdateInputs> inputs;
  bool is_audit_pending = false;  // It can still recompute those directions, and so get `inputs`.
  // What it has computed from `inputs`, if that contradicts the directions from which it made
  // `info`.
  std::optional<StateInfo> own_result;
  FARPIPE_MESSAGE(HeldState, info, inputs, is_audit_pending, own_result)
};

// What a worker holds of the receiver's stage. Each checkpoint is a receipt.
struct Inventory {
  Stage stage;
  Digest epoch;
  Step agreed_step;
  std::vector<CheckpointEntry> checkpoints;
  std::vector<HeldState> states;    // In memory, of consecutive steps.
  std::map<Step, uint64_t> totals;  // Complete update inputs, with the plan version that made them.
  std::vector<Step> blocked_tree_steps;  // See Reduction::is_blocking_tree.
  std::vector<Digest> incoming_states;   // Those whose transfer to this worker is advancing.
  // It is a poor target for copies: it stores those of kMaxCopyStageCount nearer stages, or is
  // fetching its own state.
  bool is_overloaded = false;
  bool has_slow_copy = false;  // Its disk has held up a copy for runtime.disk_timeout_ms in all.
  // The last commit after which it was its stage's only reachable replica, in this epoch.
  std::optional<Step> solo_agreed_step;
  // The newest state that its replica has ever had in memory. A replay drops it for a while.
  std::optional<Step> highest_held_step;
  // Its snapshots and pins that it has not verified, or whose commits it has not logged.
  std::vector<Step> unconfirmed_steps;
  bool lacks_snapshot_space = false;  // See NodeOptions::max_stored_stage_count.
  // Those of `checkpoints` that count as no copy. See Ledger::ListUnresumableSteps.
  std::vector<Step> unresumable_steps;
  FARPIPE_MESSAGE(Inventory, stage, epoch, agreed_step, checkpoints, states, totals,
                  blocked_tree_steps, incoming_states, is_overloaded, has_slow_copy,
                  solo_agreed_step, highest_held_step, unconfirmed_steps, lacks_snapshot_space,
                  unresumable_steps)

  // Returns its newest state in memory, if its states begin at or before `base_step`.
  std::optional<Step> GetUsableStep(Step base_step) const {
    if (states.empty() || states.front().info.step > base_step) return std::nullopt;
    return states.back().info.step;
  }
};

struct TaskCosts {
  int64_t forward_us = 0;
  int64_t backward_us = 0;
  int64_t weight_gradient_us = 0;
  int64_t update_us = 0;
  bool is_complete = false;  // Each of the three tasks has been measured.
  FARPIPE_MESSAGE(TaskCosts, forward_us, backward_us, weight_gradient_us, update_us, is_complete)
  // Of one microbatch.
  int64_t GetTotal() const { return forward_us + backward_us + weight_gradient_us; }
};

struct TaskResult {
  Digest inputs;
  Digest outputs;
  FARPIPE_FIELDS(inputs, outputs)
  auto operator<=>(const TaskResult&) const = default;
};

// The sum of the results of one group of validation microbatches; see ValidationTasks.
struct ValidationLoss {
  int64_t loss_sum = 0;  // In fixed point.
  Digest states_digest;  // The sum of the digests of the states that it has passed through.
  FARPIPE_MESSAGE(ValidationLoss, loss_sum, states_digest)
};

struct StepProgress {
  // For this step on the same worker: the remaining tasks of its other stages, and its audits.
  int64_t other_work_us = 0;
  MicrobatchSet assigned;
  MicrobatchSet forward_started;
  MicrobatchSet backward_started;
  MicrobatchSet summed;
  MicrobatchSet inputs;           // Whose activation from the previous stage it holds.
  MicrobatchSet gradients;        // Whose gradient from the next stage it holds.
  MicrobatchSet outputs;          // Whose activation for the next stage it holds or is computing.
  MicrobatchSet input_gradients;  // Whose gradient for the previous stage it holds.
  std::optional<Microbatch> sample;          // The microbatch that it offers for audit.
  std::map<Microbatch, TaskResult> results;  // Of the sample and of the audits that it ran.
  std::map<Microbatch, ValidationLoss> validation_losses;
  MicrobatchSet validation_started;  // The groups of which it has computed a microbatch.
  // Of each finished group: the sums of the digests of its input messages and states, and of its
  // output messages or losses.
  std::map<Microbatch, TaskResult> validation_results;
  bool has_stopped = false;  // It knows that the stage has its total, and sums nothing more.
  FARPIPE_MESSAGE(StepProgress, other_work_us, assigned, forward_started, backward_started, summed,
                  inputs, gradients, outputs, input_gradients, sample, results, validation_losses,
                  validation_started, validation_results, has_stopped)
};

// The times from a replica's own sum of `step` to its total, and to each other site's last sum.
struct ExchangeTimes {
  Step step;
  int64_t total_delay_us = 0;
  std::map<std::string, int64_t> site_delays_us;
  FARPIPE_MESSAGE(ExchangeTimes, step, total_delay_us, site_delays_us)
};

// An update whose result was non-finite twice. The replica does not repeat it in this epoch.
struct FailedUpdate {
  Step step;
  std::string error;
  FARPIPE_MESSAGE(FailedUpdate, step, error)
};

struct Progress {
  Digest epoch;
  TaskCosts costs;  // Zero until measured.
  std::map<Step, StepProgress> steps;
  Stage stage;
  ExchangeTimes exchange;
  bool is_leaving = false;        // It drops the stage once Assignment::replaced_step allows that.
  int32_t unavailability_ms = 0;  // Of its last assignments, for the next leader.
  std::optional<FailedUpdate> failed_update;
  FARPIPE_MESSAGE(Progress, epoch, costs, steps, stage, exchange, is_leaving, unavailability_ms,
                  failed_update)
};

struct Statistics {
  TrafficCounters sent_bytes;
  std::map<Stage, StageCounters> stage_counters;
  Stage stage;  // WorkerInfo::stage, whose leader receives it.
  RelayedPeers relayed_peers;
  FARPIPE_MESSAGE(Statistics, sent_bytes, stage_counters, stage, relayed_peers)
};

}  // namespace farpipe
