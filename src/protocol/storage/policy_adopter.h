#pragma once

#include <optional>

#include "protocol/membership/overlay.h"
#include "protocol/membership/worker_roster.h"
#include "protocol/storage/checkpoint_manager.h"
#include "protocol/storage/disk.h"
#include "protocol/storage/ledger.h"
#include "store/retention_files.h"

namespace farpipe {

// Carries out a change of the [checkpoint] settings. A worker that was down holds steps that the
// run has deleted since, so the pins wait until the run's last commit is known. Until then the
// steps are kept, and a restart plans the change again. If the recorded policy is damaged, the
// commit does not tell which steps are deleted, so every worker is asked. A worker with a longer
// log pins later steps, so this one keeps all of its earlier steps until those pins have arrived.
class PolicyAdopter {
 public:
  PolicyAdopter(Context& context, Overlay& overlay, Disk& disk, const Ledger& ledger,
                const CheckpointManager& checkpoints)
      : context_(context),
        overlay_(overlay),
        disk_(disk),
        ledger_(ledger),
        checkpoints_(checkpoints) {}

  // Runs on the disk thread, in the job that opens `store`. Its log ends at `log_end`.
  Completion PlanChange(Store& store, Step log_end);
  // `stored_rules` are those of other workers under which the previous process has run.
  void DropPinsOfOtherRules(const std::map<WorkerName, RetentionRule>& stored_rules);
  // That of the previous process, if it is recorded and differs from this one's.
  const std::optional<RetentionRule>& replaced_rule() const { return replaced_rule_; }
  void OnRequest(const WorkerName& source, const StoredStagesRequest& request);
  void OnReply(const WorkerName& source, const StoredStagesReply& reply);
  void ApplyChange(const WorkerRoster& roster);
  // Worker `name` has changed its rule, and may lack steps that this one has kept for the previous
  // one. Returns false, and pins nothing, until the run's last commit is known.
  bool PinStepsOfPeer(const WorkerName& name, const RetentionRule& previous_rule,
                      const RetentionRule& rule);

 private:
  struct Survey {
    Time deadline;
    Time next_request_time = Time::min();
    uint64_t request_id = 0;
    std::set<WorkerName> responders;         // To the current request.
    std::map<Step, std::set<Stage>> stages;  // What they store.
  };

  // Sets Context::planned_pin_steps.
  void UpdateKeptSteps();
  // Drops the pins of the steps with a stage that no worker stores. Returns false while it waits
  // for replies. Without the reply of every worker, all pins remain.
  bool DropPinsOfDeletedSteps(const WorkerRoster& roster, PolicyChange& change);
  bool HasAllStages() const;
  // Whether the workers of all stages have agreed on a step after `step`, or on the final one.
  bool HasRunPassed(Step step) const;
  bool IsLastCommitKnown() const { return HasRunPassed(initial_log_end_); }
  void ExpireEarlierSteps();
  void ConfirmPins(PolicyChange& change);

  Context& context_;
  Overlay& overlay_;
  Disk& disk_;
  const Ledger& ledger_;
  const CheckpointManager& checkpoints_;
  std::optional<PolicyChange> change_;  // Empty while it is being written, and afterwards.
  Step initial_log_end_;
  bool is_policy_damaged_ = false;
  std::set<Step> undecided_steps_;        // Those of `change_`, until ConfirmPins.
  std::map<Step, Time> requested_steps_;  // Of StoredStagesRequest, with their expiry times.
  std::optional<Survey> survey_;
  std::optional<RetentionRule> replaced_rule_;
  std::set<Step> earlier_steps_;  // Stored under the previous rule. Another worker may pin them.
  std::optional<Time> earlier_steps_expiry_time_;
};

}  // namespace farpipe
