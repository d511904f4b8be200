#pragma once

// Messages from a stage's leader.

#include <map>
#include <optional>
#include <vector>

#include "base/microbatch_set.h"
#include "protocol/host.h"
#include "protocol/messages/commit.h"
#include "protocol/messages/message_fields.h"
#include "stage/state_info.h"
#include "store/checkpoint_file.h"

namespace farpipe {

// The workers from which a microbatch's activation and gradient come; empty while unknown.
struct Route {
  WorkerName upstream;
  WorkerName downstream;
  FARPIPE_FIELDS(upstream, downstream)
  auto operator<=>(const Route&) const = default;
};

// Few routes serve all of a replica's microbatches, so assignments stay small however many there
// are.
using Routes = std::map<Route, MicrobatchSet>;

// Returns null if `routes` does not cover `microbatch`.
inline const Route* FindRoute(const Routes& routes, Microbatch microbatch) {
  for (const auto& [route, microbatches] : routes) {
    if (microbatches.Contains(microbatch)) return &route;
  }
  return nullptr;
}

struct SumSource {
  WorkerName worker;
  MicrobatchSet microbatches;
  FARPIPE_MESSAGE(SumSource, worker, microbatches)
};

// One node of the tree that reduces one shard. It merges its own sum with its children's and serves
// the result. It gets the total from its parent, or else by adding its peers' sums.
struct ShardAssignment {
  std::vector<SumSource> children;
  std::vector<SumSource> peers;
  WorkerName parent;
  bool compact = false;  // Its sum crosses a link between sites.
  FARPIPE_MESSAGE(ShardAssignment, children, peers, parent, compact)
};

struct ReductionAssignment {
  uint64_t plan_version = 0;
  MicrobatchSet own;
  std::vector<ShardAssignment> shards;  // By SumShard::index. Empty until the step can start.
  WorkerName feedback_source;
  FARPIPE_MESSAGE(ReductionAssignment, plan_version, own, shards, feedback_source)
};

struct TaskAssignment {
  // Whether the routes' gradients are still to be summed. Otherwise the stage has its total, and
  // they only say which messages to recompute if a neighbouring stage asks.
  bool contribute = false;
  Routes routes;
  MicrobatchSet subtract;  // Summed here and by their owner too.
  std::map<Microbatch, Route> audits;
  Routes validation_routes;  // Of groups; see ValidationTasks.
  WorkerName codec_source;
  bool is_secondary = false;  // See Context::secondary_stages.
  Routes validation_audits;   // The groups to compute even if the next stage does not ask for them.
  FARPIPE_MESSAGE(TaskAssignment, contribute, routes, subtract, audits, validation_routes,
                  codec_source, is_secondary, validation_audits)
};

// A replica's part in an update that the replicas of its site divide. See DividedUpdates.
struct UpdateAssignment {
  // Indexes of ListMuonParameters, in the order in which each worker computes them.
  std::map<WorkerName, std::vector<uint16_t>> matrices;
  bool audits = false;  // It is one of the two that recompute the others' matrices.
  FARPIPE_MESSAGE(UpdateAssignment, matrices, audits)
};

struct StateSource {
  StateInfo info;
  std::vector<WorkerName> source_workers;  // Nearest first.
  FARPIPE_MESSAGE(StateSource, info, source_workers)
};

// The steps from which the run would continue after the loss of a site. Each is 0 if there is none.
struct TakeoverSteps {
  Step standby_step;    // The newest that every standby could compute without its stage's replicas.
  Step mirrored_step;   // The newest checkpoint step that is in two sites for every stage.
  Step mirroring_step;  // The later one that all stages are mirroring.
  FARPIPE_MESSAGE(TakeoverSteps, standby_step, mirrored_step, mirroring_step)
};

// How far every stage has come; a worker deletes no checkpoint that is still needed by this.
struct RetentionLimits {
  Step common_step;     // The newest committed step whose state every stage holds.
  Step mirrored_step;   // The newest snapshot that is in two sites for every stage.
  Step mirroring_step;  // The later snapshot that all stages are mirroring, or 0.
  // The next steps whose states the leader needs on disk. A replica's own settings may differ.
  std::vector<Step> checkpoint_steps;
  Step copied_step;  // The newest of all stages' StageSummary::copied_steps, or 0.
  TakeoverSteps takeover;
  FARPIPE_MESSAGE(RetentionLimits, common_step, mirrored_step, mirroring_step, checkpoint_steps,
                  copied_step, takeover)
};

struct Assignment {
  Digest epoch;
  Step base_step;  // Work continues from this state: the last commit, or an older one in replay.
  std::optional<StateSource> load;  // A state to load or fetch. State 0 is computed.
  std::map<Step, TaskAssignment> tasks;
  std::map<Step, ReductionAssignment> reductions;
  Step oldest_needed_total;
  std::optional<CommitProposal> proposal;
  RetentionLimits retention;
  Stage stage;
  // For a replica that is leaving: the stage loses nothing if it drops the states up to this step.
  std::optional<Step> replaced_step;
  Step agreed_step;               // As the leader knows it.
  int32_t unavailability_ms = 0;  // See RunTracker::GetUnavailability.
  std::map<Step, UpdateAssignment> updates;
  bool is_lagging = false;  // See LagMeter.
  FARPIPE_MESSAGE(Assignment, is_lagging, epoch, base_step, load, tasks, reductions,
                  oldest_needed_total, proposal, retention, stage, replaced_step, agreed_step,
                  unavailability_ms, updates)
};

// Asks a worker of any stage to store states of the sender's stage.
struct CopyAssignment {
  Stage stage;
  Digest epoch;
  std::vector<StateSource> states;
  std::optional<RetentionLimits> retention;  // For a worker that hosts no stage.
  std::vector<Step> optional_steps;          // Of `states`. See Inventory::lacks_snapshot_space.
  // To a draining worker, once the stage no longer needs its states: the sender's last commit.
  std::optional<Step> handed_over_step;
  bool needs_auditors = false;  // The stage needs even a worker that delays its commits.
  FARPIPE_MESSAGE(CopyAssignment, stage, epoch, states, retention, optional_steps, handed_over_step,
                  needs_auditors)
};

}  // namespace farpipe
