#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "config/run_history.h"
#include "protocol/host.h"
#include "stage/state_info.h"

namespace farpipe {

// The phase that a worker reports until it has joined a run and knows the last commit.
inline constexpr std::string_view kStartingPhase = "starting";
// The state of a worker with NodeOptions::is_paused, and the phase if no other is reachable.
inline constexpr std::string_view kPausedState = "paused";
inline constexpr std::string_view kDrainingState = "draining";  // Of a worker; see Drainer.

// Bytes of frame headers and payloads, keyed by destination site and then by kind: "activation",
// "gradient", "validation", "codec", "feedback", "sum", "state", "control", or "relay" for objects
// that this worker only passes on: to another replica of its stage, or between two other workers.
using TrafficCounters = std::map<std::string, std::map<std::string, uint64_t>>;

// What a worker has done for one stage since it started.
struct StageCounters {
  // The distinct messages that it has sent.
  uint64_t forward_count = 0;
  uint64_t backward_count = 0;
  // By kind, as in TrafficCounters. Includes what it passes to another stage of the same worker.
  std::map<std::string, uint64_t> sent_bytes;
  FARPIPE_FIELDS(forward_count, backward_count, sent_bytes)
  bool operator==(const StageCounters&) const = default;
};

// For each site, a worker there that this one reaches only through others, because dials fail.
using RelayedPeers = std::map<std::string, WorkerName>;

struct WorkerStatus {
  WorkerName name;
  Stage stage;  // Its home stage, or else the first that it hosts. The progress is that of this
                // stage.
  std::string site;
  std::string address;
  // "computing", "standby", "catching_up", "paused", "draining", "unreachable" or "excluded".
  std::string state;
  std::string error;  // Why the worker is unreachable or its disk has failed; otherwise empty.
  std::optional<Step> state_step;  // Its newest state in memory.
  // Measured time of one microbatch's three tasks; 0 until measured.
  double microbatch_seconds = 0;
  int assigned_microbatches = 0;  // In its stage's oldest unfinished step.
  int finished_microbatches = 0;
  TrafficCounters sent_bytes;  // Since the worker started.
  std::map<Stage, StageCounters> stage_counters;
  double unreachable_seconds = 0;  // At least; as seen by the reporting worker.
  std::vector<Stage> hosted_stages;
  RelayedPeers relayed_peers;
  FARPIPE_FIELDS(name, stage, site, address, state, error, state_step, microbatch_seconds,
                 assigned_microbatches, finished_microbatches, sent_bytes, stage_counters,
                 unreachable_seconds, hosted_stages, relayed_peers)
  bool operator==(const WorkerStatus&) const = default;
};

struct StageStatus {
  Stage stage;
  WorkerName leader;                      // Empty if no replica is reachable.
  std::string waiting_for;                // What the next commit needs from this stage, or empty.
  std::map<std::string, double> metrics;  // StateInfo::metrics of its newest state.
  std::map<Step, std::vector<WorkerName>> checkpoint_holders;
  std::vector<Step> unmirrored_steps;  // See CopyPlanner::ListUnmirroredSteps.
  std::vector<Step> lost_pins;         // See CopyPlanner::ListLostPins.
  // The leader was asked, and has not answered since the last change of members or pins.
  bool is_stale = false;
  bool has_single_copy = false;  // See CopyPlanner::HasSingleCopy.
  // The newest step that each standby could compute by itself; unset while it has no state.
  std::map<WorkerName, std::optional<Step>> standby_steps;
  // The replicas that have the leader's agreed step, or the one before, in memory.
  std::vector<WorkerName> current_replicas;
  FARPIPE_FIELDS(stage, leader, waiting_for, metrics, checkpoint_holders, unmirrored_steps,
                 lost_pins, is_stale, has_single_copy, standby_steps, current_replicas)
  bool operator==(const StageStatus&) const = default;
};

// What a worker floods about its own machine, and so is known without asking any leader.
struct WorkerCondition {
  bool has_disk_error = false;
  double relative_speed = 1;  // See Host::GetRelativeSpeed.
  FARPIPE_FIELDS(has_disk_error, relative_speed)
};

// A worker's part in the oldest unfinished step of one stage that it hosts.
struct ReplicaStatus {
  Stage stage;
  double microbatch_seconds = 0;
  int assigned_microbatches = 0;
  int finished_microbatches = 0;
  FARPIPE_FIELDS(stage, microbatch_seconds, assigned_microbatches, finished_microbatches)
};

// One direction of a link that has recently had more to send than it could take.
struct LinkStatus {
  std::string source_site;
  std::string destination_site;
  double bytes_per_second = 0;
  FARPIPE_FIELDS(source_site, destination_site, bytes_per_second)
};

// What would happen if a site were lost now.
struct SiteLoss {
  std::string site;
  std::string obstacle;  // Why the other sites could not continue; empty if they could.
  Step resume_step;      // The newest step of which they have every stage.
  FARPIPE_FIELDS(site, obstacle, resume_step)
};

// The whole run, as one worker sees it.
struct RunStatus {
  WorkerName reporter;
  Digest run_id;
  Step final_step;
  std::optional<CommitRecord> last_commit;
  // "training", "stalled", "paused", "replaying", "mirroring" or "finished".
  std::string phase;
  std::string waiting_for;  // One sentence: what the next commit is waiting for.
  std::vector<StageStatus> stages;
  std::vector<WorkerStatus> workers;
  std::map<WorkerName, WorkerCondition> conditions;  // Of the reachable workers.
  std::map<WorkerName, std::vector<ReplicaStatus>> replicas;
  std::map<Stage, std::string> boundary_creep;  // See Host::DescribeBoundaryCreep.
  std::vector<LinkStatus> links;
  int64_t train_token_count = 0;  // 0 if no worker with data is reachable.
  // The newest step on which all stages agree. It is after `last_commit` between checkpoints.
  std::optional<CommitRecord> last_agreed;
  // Of the pinned steps that a rollback has abandoned.
  std::set<int64_t> unmirrored_abandoned_pins;
  std::set<int64_t> lost_abandoned_pins;
  std::set<StepId> unlisted_steps;  // Context::unlisted_steps of the reachable workers.
  // See DescribeRollbacks. These outlast the entries of `workers`.
  std::map<WorkerName, std::string> unaudited_exclusions;
  std::vector<SiteLoss> site_losses;  // Empty in one site, or while a leader's report is missing.
  // Those with RosterEntry::has_left. They raise no alert, but may still return with their files.
  std::vector<WorkerStatus> departed_workers;
  FARPIPE_FIELDS(reporter, run_id, final_step, last_commit, last_agreed, phase, waiting_for, stages,
                 workers, conditions, replicas, boundary_creep, links, train_token_count,
                 unmirrored_abandoned_pins, lost_abandoned_pins, unaudited_exclusions, site_losses,
                 departed_workers, unlisted_steps)
};

}  // namespace farpipe
