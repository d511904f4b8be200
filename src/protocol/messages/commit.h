#pragma once

// Messages that spread commits, audit findings and the end of the run between neighbours.

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/failure.h"
#include "protocol/host.h"
#include "protocol/messages/membership.h"
#include "protocol/messages/message_fields.h"
#include "protocol/messages/mirror_check.h"
#include "store/checkpoint_file.h"
#include "store/pins.h"

namespace farpipe {

// Declares all uncommitted work void, because some of it may be wrong. Each starts a new epoch.
struct Invalidation {
  WorkerName excluded;  // Empty if the faulty worker is unknown and the work is only repeated.
  Step step;            // The disputed step, if no worker is excluded.
  int index = 0;        // The number of earlier invalidations with the same `step`.
  FARPIPE_MESSAGE(Invalidation, excluded, step, index)
  bool operator<(const Invalidation& other) const { return GetFields() < other.GetFields(); }
};

// The earliest disputed step of an epoch.
struct DisputeMark {
  uint32_t invalidation_count = 0;  // It grows with each epoch.
  Step step;
  FARPIPE_MESSAGE(DisputeMark, invalidation_count, step)
};

// A worker's part in a disagreement that no majority has settled.
struct Suspicion {
  uint32_t version = 0;  // Odd while the worker is a suspect in every stage, until any audit.
  Step step;             // Only an audit of this step or a later one clears the worker.
  std::set<WorkerName> opponents;  // Those with whom it disagreed, as far as they are known.
  std::set<Stage> stages;          // Of its disputes; it is a suspect in each until an audit there.
  std::set<MachineId> machine_ids;               // Where it ran. It applies to every worker there.
  std::optional<RunStep> legacy_unaudited_step;  // Only in the metadata of releases before 0.4.0.
  int exclusion_run_index = 0;                   // The run in which it was last excluded.
  std::map<Stage, DisputeMark> last_disputes;    // No audit removes them.
  int run_index = 0;                             // The run in which `step` was disputed.
  FARPIPE_MESSAGE(Suspicion, version, step, opponents, stages, machine_ids, legacy_unaudited_step,
                  exclusion_run_index, last_disputes, run_index)
  bool AppliesTo(Stage stage) const { return version % 2 == 1 || stages.contains(stage); }
};
using Suspicions = std::map<WorkerName, Suspicion>;

// Lets a neighbour find out what it has missed.
struct Gossip {
  Digest membership_digest;
  Step agreed_step;
  std::set<Invalidation> invalidations;
  std::optional<EndRecord> end_record;  // Unset if it would be empty.
  Suspicions suspicions;
  std::set<std::string> absent_sites;  // See SiteTracker.
  FARPIPE_MESSAGE(Gossip, membership_digest, agreed_step, invalidations, end_record, suspicions,
                  absent_sites)
};

// The record of a step on which all stages agree.
struct CommitProposal {
  CommitRecord record;
  // Every state is on enough disks, so the record commits this step and all before it. The step may
  // have been agreed on earlier, without that.
  bool is_durable = false;
  std::set<MachineId> unaudited_machines;  // Those of all receipts.
  FARPIPE_MESSAGE(CommitProposal, record, is_durable, unaudited_machines)
};

// Consecutive records of agreed steps.
struct CommitUpdate {
  std::vector<CommitRecord> records;
  Step committed_step;  // The records up to this step are in the commit log of some worker.
  // If not 0, the sender's log lacks the requested records, from this step up to `records`.
  Step first_missing_step;
  Digest exclusions_digest;        // See Context::exclusions_digest.
  UnauditedSteps unaudited_steps;  // Empty if this session has carried the same value.
  std::map<MachineId, Step> pending_unaudited_steps;  // The same for uncommitted steps of this run.
  FARPIPE_MESSAGE(CommitUpdate, records, committed_step, first_missing_step, exclusions_digest,
                  unaudited_steps, pending_unaudited_steps)
};

struct CommitRequest {
  Step first_step;
  FARPIPE_MESSAGE(CommitRequest, first_step)
};

struct Shutdown {
  std::optional<RunFailure> failure;  // Empty if a user stopped the run.
  FARPIPE_MESSAGE(Shutdown, failure)
};

}  // namespace farpipe
