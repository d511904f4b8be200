#pragma once

// The facts from which a stage's part of a commit is decided. They are plain values, keyed by
// worker name: a worker counts once, however many stages it hosts and however often it restarts.

#include <algorithm>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/host.h"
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

// When the leader knows a machine to have run with one ID.
struct MachinePeriod {
  Time first_seen_time = Time::min();
  Time last_report_time = Time::min();
};

struct StageEvidence {
  std::vector<ReplicaEvidence> replicas;
  WorkerSites working_disks;  // The reachable workers, of any stage, that report no disk error.
  std::map<Step, StepEvidence> steps;
  std::map<WorkerName, MachineId> machines;  // A worker without an entry has its own machine.
  std::set<WorkerName> suspects;             // Those whose Suspicion applies to the stage.
  std::map<MachineId, WorkerName> suspect_machines;    // Where `suspects` ran in their disputes.
  bool is_second_site_overdue = false;                 // See SecondSiteLag.
  std::optional<Step> recorded_dispute_step;           // See InvalidationLog::FindDisputedStep.
  std::map<MachineId, MachinePeriod> machine_periods;  // See MachineTracker.

  bool AreOnOneMachine(const WorkerName& left, const WorkerName& right) const {
    const auto left_entry = machines.find(left);
    const auto right_entry = machines.find(right);
    return left == right || (left_entry != machines.end() && right_entry != machines.end() &&
                             left_entry->second == right_entry->second);
  }
  // Two IDs may be those of one machine before and after a reboot, unless each has reported since
  // the other appeared.
  bool AreOnTwoMachines(const WorkerName& left, const WorkerName& right) const {
    if (AreOnOneMachine(left, right)) return false;
    const MachinePeriod* left_period = FindMachinePeriod(left);
    const MachinePeriod* right_period = FindMachinePeriod(right);
    return left_period == nullptr || right_period == nullptr ||
           (left_period->last_report_time >= right_period->first_seen_time &&
            right_period->last_report_time >= left_period->first_seen_time);
  }
  // Whether two of the keys of `workers` are on two machines.
  template <typename Value>
  bool SpansMachines(const std::map<WorkerName, Value>& workers) const {
    for (auto left = workers.begin(); left != workers.end(); ++left) {
      if (left != workers.begin() && AreOnOneMachine(left->first, workers.begin()->first)) continue;
      const auto is_on_other_machine = [&](const auto& right) {
        return AreOnTwoMachines(left->first, right.first);
      };
      if (std::any_of(std::next(left), workers.end(), is_on_other_machine)) return true;
    }
    return false;
  }
  // Whether two of the keys of `workers` are on the machine of the first replica.
  template <typename Value>
  bool HasTwoOnStageMachine(const std::map<WorkerName, Value>& workers) const {
    return std::ranges::count_if(workers, [&](const auto& entry) {
             return AreOnOneMachine(entry.first, replicas.front().name);
           }) >= 2;
  }
  const MachinePeriod* FindMachinePeriod(const WorkerName& worker) const {
    const auto machine = machines.find(worker);
    if (machine == machines.end()) return nullptr;
    const auto period = machine_periods.find(machine->second);
    return period != machine_periods.end() ? &period->second : nullptr;
  }
};

}  // namespace farpipe
