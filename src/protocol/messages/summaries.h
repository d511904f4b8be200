#pragma once

// Messages between leaders.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/microbatch_set.h"
#include "protocol/host.h"
#include "protocol/messages/membership.h"
#include "protocol/messages/message_fields.h"
#include "protocol/messages/reports.h"
#include "stage/state_info.h"

namespace farpipe {

// Which replica sends each microbatch's message to the neighbouring stage that receives this.
struct Placement {
  std::vector<WorkerName> members;  // From the one with the largest share.
  std::vector<uint16_t> owners;     // For each microbatch, an index into `members`.
  FARPIPE_MESSAGE(Placement, members, owners)
};

// A stage's part of a commit: the state is audited.
struct StageReceipt {
  StateInfo info;
  std::optional<int64_t> validation_loss_sum;
  bool is_durable = false;  // The state is on enough disks.
  Digest feedback_digest;   // See UpdateInputs.
  Digest parent_feedback_digest;
  Digest validation_states_digest;              // The sum of ValidationLoss::states_digest.
  std::optional<TaskResult> validation_result;  // The sum of StepProgress::validation_results.
  std::set<MachineId> unaudited_machines;       // See ListUnauditedMachines.
  FARPIPE_MESSAGE(StageReceipt, info, validation_loss_sum, is_durable, feedback_digest,
                  parent_feedback_digest, validation_states_digest, validation_result,
                  unaudited_machines)
};

// What a stage has ready for a takeover. See TakeoverSteps.
struct TakeoverSummary {
  std::optional<Step> standby_step;  // Unset unless the stage has a standby that keeps up.
  std::set<Step> mirrored_steps;     // The checkpoint steps on working disks of two sites.
  Step mirroring_step;
  bool lacks_agreed_state = false;  // Guests or lagging replicas continue from an earlier step.
  FARPIPE_MESSAGE(TakeoverSummary, standby_step, mirrored_steps, mirroring_step, lacks_agreed_state)
};

// Goes to the leaders of the neighbouring stages, and of the first stage.
struct StageSummary {
  Stage stage;
  Digest epoch;
  Step agreed_step;
  bool replaying = false;
  std::set<Step> available_steps;
  std::set<Step> mirrored_steps;  // The snapshots on working disks of two sites.
  Step mirroring_step;            // See RetentionLimits.
  std::map<Step, StageReceipt> receipts;
  // The senders of activations for the next stage's leader, and of gradients for the previous
  // one's.
  std::map<Step, Placement> forward_placements;
  std::map<Step, Placement> backward_placements;
  // The next two fields depend on who is reachable. See Context::GetMirrorChecksum.
  uint64_t mirror_checksum = 0;
  std::set<Step> copied_steps;        // The snapshots of which no further copy can be made.
  std::set<std::string> final_sites;  // See CopyPlanner::ListFinalSites.
  // With two `final_sites`: see CopyPlanner::ListUncopyableSteps.
  std::set<Step> unmirrored_steps;
  std::set<Step> missing_steps;  // Those of them that are not pinned, and that no report lists.
  TakeoverSummary takeover;
  std::set<Step> durable_steps;  // See ListDurableSteps.
  FARPIPE_MESSAGE(StageSummary, stage, epoch, agreed_step, replaying, available_steps,
                  mirrored_steps, mirroring_step, receipts, forward_placements, backward_placements,
                  mirror_checksum, copied_steps, final_sites, unmirrored_steps, missing_steps,
                  takeover, durable_steps)
};

// What the first stage's leader has collected from every stage's, so that the messages between
// leaders grow with the stages and not with their square.
struct RunSummary {
  // The steps that all summaries list, the unmirrored steps of any, and the latest agreed and
  // mirroring steps. Its epoch is that of the sender. Unset while some stage's summary is missing.
  std::optional<StageSummary> common;
  std::set<Stage> replaying_stages;
  std::vector<StageReceipt> receipts;  // Every stage's for the sender's next commit, or none.
  FARPIPE_MESSAGE(RunSummary, common, replaying_stages, receipts)
};

}  // namespace farpipe
