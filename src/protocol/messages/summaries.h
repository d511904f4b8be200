#pragma once

// Messages between leaders.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/microbatch_set.h"
#include "protocol/host.h"
#include "protocol/messages/message_fields.h"
#include "stage/state_info.h"

namespace farpipe {

// How many microbatches of a step stay in each site through all stages; empty if none do.
using SiteShares = std::map<std::string, int>;
// The microbatches that have moved to each site since.
using LaneMoves = std::map<std::string, MicrobatchSet>;

struct SiteLanes {
  SiteShares shares;
  LaneMoves moves;
  FARPIPE_MESSAGE(SiteLanes, shares, moves)
};

// Which replica sends each microbatch's message to the neighbouring stage that receives this.
struct Placement {
  std::vector<WorkerName> members;
  std::vector<uint16_t> owners;  // For each microbatch, an index into `members`.
  FARPIPE_MESSAGE(Placement, members, owners)
};

// A stage's part of a commit: the state is audited.
struct StageReceipt {
  StateInfo info;
  std::optional<int64_t> validation_loss_sum;
  bool is_durable = false;  // The state is on enough disks.
  Digest feedback_digest;   // See UpdateInputs.
  Digest parent_feedback_digest;
  FARPIPE_MESSAGE(StageReceipt, info, validation_loss_sum, is_durable, feedback_digest,
                  parent_feedback_digest)
};

// The current replicas of one stage in one site.
struct SiteCapacity {
  int replica_count = 0;
  float microbatches_per_second = 0;
  FARPIPE_MESSAGE(SiteCapacity, replica_count, microbatches_per_second)
};
using Capacities = std::map<std::string, SiteCapacity>;

// A replica that its stage would give up first.
struct SpareReplica {
  WorkerName name;
  float microbatches_per_second = 0;
  FARPIPE_MESSAGE(SpareReplica, name, microbatches_per_second)
};
// The new stage of each worker that is to move.
using StageMoves = std::map<WorkerName, Stage>;

struct StageSummary {
  Stage stage;
  Digest epoch;
  Step commit_step;
  bool replaying = false;
  std::set<Step> available_steps;
  std::set<Step> mirrored_steps;
  Step mirroring_step;  // See RetentionLimits.
  std::map<Step, StageReceipt> receipts;
  std::map<Step, Placement> placements;  // Only for the neighbouring stages.
  Capacities capacities;
  std::map<Step, SiteLanes> lanes;           // Only from stage 0.
  std::vector<SpareReplica> spare_replicas;  // Only for stage 0.
  StageMoves moves;                          // Only from stage 0.
  FARPIPE_MESSAGE(StageSummary, stage, epoch, commit_step, replaying, available_steps,
                  mirrored_steps, mirroring_step, receipts, placements, capacities, lanes,
                  spare_replicas, moves)
};

}  // namespace farpipe
