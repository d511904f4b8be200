#pragma once

// The facts from which a stage's part of a commit is decided. They are plain values, keyed by
// worker name: a worker counts once, however many stages it hosts and however often it restarts.

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/messages/membership.h"
#include "protocol/messages/reports.h"

namespace farpipe {

using WorkerSites = std::map<WorkerName, std::string>;
using ResultsByWorker = std::map<WorkerName, TaskResult>;

// A reachable replica of the stage.
struct ReplicaEvidence {
  WorkerName name;
  std::optional<Step> state_step;         // Its newest usable state; empty if it has reported none.
  std::optional<Step> solo_agreed_step;   // See Inventory::solo_agreed_step.
  std::optional<Step> highest_held_step;  // See Inventory::highest_held_step.
  bool has_report = true;                 // The leader has a recent inventory of it.
};

// One candidate for the stage's state after a step.
struct StateEvidence {
  StateInfo info;
  std::map<WorkerName, UpdateInputs> authors;  // The workers that computed it in this epoch.
  // The reachable workers that have fsynced it, and could resume from it.
  WorkerSites disk_holders;
};

struct StepEvidence {
  std::map<Digest, StateEvidence> states;
  std::optional<Digest> committed_digest;
  std::map<Microbatch, ResultsByWorker> results;
  std::map<Microbatch, ValidationLoss> validation_losses;
  std::map<Microbatch, ResultsByWorker> validation_results;  // By group.
};

struct StageEvidence {
  std::vector<ReplicaEvidence> replicas;
  WorkerSites working_disks;  // The reachable workers, of any stage, that report no disk error.
  std::map<Step, StepEvidence> steps;
  std::map<WorkerName, MachineId> machines;  // A worker without an entry has its own machine.
  std::set<WorkerName> suspects;             // Those whose Suspicion applies to the stage.
  std::map<MachineId, WorkerName> suspect_machines;  // Where `suspects` ran in their disputes.
  bool is_second_site_overdue = false;               // See SecondSiteLag.
  std::optional<Step> recorded_dispute_step;         // See InvalidationLog::FindDisputedStep.

  bool AreOnOneMachine(const WorkerName& left, const WorkerName& right) const {
    const auto left_entry = machines.find(left);
    const auto right_entry = machines.find(right);
    return left == right || (left_entry != machines.end() && right_entry != machines.end() &&
                             left_entry->second == right_entry->second);
  }
  // Whether the keys of `workers` are on two machines or more.
  template <typename Value>
  bool SpansMachines(const std::map<WorkerName, Value>& workers) const {
    return std::any_of(workers.begin(), workers.end(), [&](const auto& entry) {
      return !AreOnOneMachine(entry.first, workers.begin()->first);
    });
  }
};

}  // namespace farpipe
