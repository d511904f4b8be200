#pragma once

#include <map>
#include <optional>
#include <vector>

#include "protocol/inbox.h"
#include "protocol/storage/ledger.h"

namespace farpipe {

struct ReplicaView {
  const WorkerInfo* worker_info = nullptr;
  const Inventory* inventory = nullptr;
  const Progress* progress = nullptr;  // May be null.
  TaskCosts costs;                     // The stage's median until it has been measured.
  bool is_standby = false;

  const WorkerName& GetName() const { return worker_info->name; }
  // Returns its newest state, if its states begin at or before `base_step`.
  std::optional<Step> GetUsableStep(Step base_step) const;
  // The last step to which its own totals lead from `step`.
  Step FollowTotals(Step step) const;
  const StepProgress* FindProgress(Step step) const;
  bool IsLeaving() const { return progress != nullptr && progress->is_leaving; }
};

// One state of the stage, and who holds it.
struct StateView {
  StateInfo info;
  std::vector<const WorkerInfo*> disk_holders;
  // Those of `disk_holders` that count as copies. See Inventory::unresumable_steps.
  std::vector<const WorkerInfo*> resumable_holders;
  std::vector<const WorkerInfo*> memory_holders;
  // Those of `disk_holders` from which `export` would succeed: the disk works, and has the verified
  // state, its commit and the tokenizer.
  std::vector<const WorkerInfo*> confirmed_holders;
  // Those of `disk_holders` that do not list the step in Inventory::unconfirmed_steps.
  std::vector<const WorkerInfo*> verified_holders;

  // Orders the holders for `target`: nearest first, and differently for each target.
  StateSource CreateSource(const WorkerInfo& target) const;
};

// A leader's snapshot of its stage, from the latest reports. Valid until the next input.
struct StageView {
  StageView(const Context& context, Stage stage, const Membership& membership, const Ledger& ledger,
            const LeaderInboxes& inboxes);

  // Completes the view once the step that work continues from is known.
  void SetBaseStep(Step step);

  const ReplicaView* FindReplica(const WorkerName& name) const;
  // Whether the replica has the parent state of `step`, or is about to compute it.
  bool IsCurrent(const ReplicaView& replica, Step step) const;
  // Returns the replica nearest to `target` that holds the inputs of the update of `step`, or null.
  const ReplicaView* FindTotalHolder(Step step, const WorkerInfo& target) const;
  // See Progress::unavailability_ms. Returns 0 if the replica has reported another agreed step.
  Duration GetReportedUnavailability(const ReplicaView& replica) const;
  // See Assignment::replaced_step.
  std::optional<Step> FindReplacedStep(const ReplicaView& replica) const;
  // Whether the stage needs no more gradients for `step`. An uncommitted state does not suffice:
  // without its total, no second replica could confirm it.
  bool IsFinished(Step step) const {
    return totals.contains(step) || (step <= agreed_step && states.contains(step));
  }

  Stage stage;
  Step agreed_step;
  Step committed_step;  // See Ledger::GetCommittedStep.
  Step base_step;
  Step newest_state_step;  // The newest usable state of any replica.
  // The newest commit that any report mentions; beyond `agreed_step` while the ledger lags.
  Step reported_agreed_step;
  bool has_all_reports = true;
  size_t replica_count = 0;           // Including those that have not reported.
  std::vector<ReplicaView> replicas;  // Those that have reported, sorted by site and name.
  std::vector<ReplicaView> standbys;  // Those that have reported. They have no `progress`.
  std::map<Step, std::vector<const ReplicaView*>> totals;  // Of `replicas`.
  // See Inventory::has_slow_copy and Inventory::is_overloaded.
  std::vector<const WorkerInfo*> slow_copy_targets;
  std::vector<WorkerName> overloaded_workers;
  std::vector<const WorkerInfo*> workers_without_space;  // See Inventory::lacks_snapshot_space.
  std::vector<WorkerName> stageless_holders;  // They hold checkpoints, and host no stage.
  // The committed or undisputed states.
  std::map<Step, StateView> states;

 private:
  void CollectStates(const Context& context, const Ledger& ledger, const Inbox<Inventory>& reports,
                     const std::set<InputReference>& inputs);
  void CollectReplicas(const Context& context, const Membership& membership,
                       const LeaderInboxes& inboxes);
  void EstimateCosts();

  std::map<WorkerName, const ReplicaView*> replicas_by_name_;
};

}  // namespace farpipe
