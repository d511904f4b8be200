#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/commit/audit.h"
#include "protocol/commit/commit_rule.h"
#include "protocol/commit/invalidation_log.h"
#include "protocol/commit/machine_tracker.h"
#include "protocol/durability/second_site.h"
#include "protocol/inbox.h"
#include "protocol/storage/ledger.h"

namespace farpipe {

// Applies the commit rule for the leader of one stage, during one epoch. It remembers the results
// of uncommitted steps after their workers are lost; copies count only while they are reachable.
// Call the methods of a round in the order of their declaration.
class StageCommitter {
 public:
  StageCommitter(Context& context, Stage stage, const Membership& membership, const Ledger& ledger,
                 InvalidationLog& invalidations, const LeaderInboxes& inboxes)
      : context_(context),
        stage_(stage),
        membership_(membership),
        ledger_(ledger),
        invalidations_(invalidations),
        inboxes_(inboxes) {}

  // Reads the latest reports. Work continues from the state of `base_step`.
  void CollectEvidence(Step base_step);
  const StageEvidence& evidence() const { return evidence_; }
  bool NeedsAudit(Step step) const;
  // The steps that runtime.audit_every selects may include no validation step, so all are audited.
  bool NeedsValidationAudit(Step step) const;
  // Whether each replica must compute all of the update at once, instead of dividing it.
  bool NeedsWholeUpdate(Step step) const;
  // Whether the stage needs further machines, because of a suspect or a failed update.
  bool NeedsAuditors() const { return HasSuspect() || update_failure_time_; }
  // Whether a replica is under a suspicion that no exclusion explains.
  bool HasOpenSuspicion() const;

  std::map<Step, StageReceipt> IssueReceipts() const;
  // `receipts` holds each stage's receipt for the next step, or null.
  std::optional<CommitProposal> ProposeCommit(const std::vector<const StageReceipt*>& receipts);
  // Excludes a replica whose update has failed once two others have computed it. Fails the run if
  // that cannot happen, and no peer or guest is expected. Returns whether the epoch continues.
  bool JudgeFailedUpdates(bool is_meeting_peers);
  // Excludes outvoted workers, and has the work repeated if a dispute outlasts its timeout with
  // no further result to come. Returns whether the epoch continues.
  bool ResolveDisputes(bool is_tie_break_ordered);

  // What the next receipt lacks; empty if it is complete, or its state is still being computed.
  std::string DescribeWait() const;

 private:
  void DropAgreedSteps();
  void CollectStates();
  void CollectReplicas();
  // Publishes the suspects of the dispute at once, and clears those that have passed an audit.
  void UpdateSuspects();
  // Adds to the verdict the one machine whose replay of the disputed step contradicts its commit.
  void SuspectLoneReplay();
  // Whether a replica is on the machine of a suspect.
  bool HasSuspect() const;
  // Whether `step` is still to be agreed, and has a validation group that lacks a second machine.
  bool AwaitsValidationAudit(Step step) const;
  // Whether the majority of the present dispute also settles the earlier disputes of `worker`.
  bool IsClearedByMajority(const WorkerName& worker) const;
  // Whether the stage has replicas on two machines, or the coordinator can add the second.
  bool CanUseTwoMachines() const;
  // Whether a takeover needs the stage on two machines, and the coordinator can add the second.
  bool NeedsSecondGuest() const;
  // Whether the stage is on one machine, and a second one is about to host it.
  bool AwaitsAuditor() const;
  // Returns a suspect on the machine that has all of the stage's replicas, or null.
  const WorkerName* FindUnconfirmableSuspect() const;
  std::optional<Dispute> FindUnauditableUpdate() const;
  ReceiptDecision DecideStep(Step step) const;
  // Whether a replica is still to compute a state that may settle `dispute`.
  bool ExpectsState(const Dispute& dispute) const;

  Context& context_;
  const Stage stage_;
  const Membership& membership_;
  const Ledger& ledger_;
  InvalidationLog& invalidations_;
  const LeaderInboxes& inboxes_;
  Step base_step_;
  StageEvidence evidence_;
  // Recently agreed states with two of their authors, whose votes outlast their copies in memory.
  std::map<Step, StateEvidence> audited_states_;
  MachineTracker machine_tracker_{context_, evidence_, audited_states_};
  std::optional<uint64_t> membership_version_;  // Of `evidence_.working_disks`.
  // The home replicas that have withdrawn, delay commits or are reserves, as of
  // `membership_version_`.
  std::vector<WorkerName> delaying_workers_;
  bool has_lagging_worker_ = false;  // One of `delaying_workers_` is lagging or a reserve.
  std::optional<Time> second_guest_wait_time_;  // Since when NeedsSecondGuest holds.
  SecondSiteLag second_site_lag_;
  Step last_suspect_step_;  // The last step to which a suspect may have contributed.
  std::optional<Dispute> dispute_;
  Verdict verdict_;
  std::optional<Time> dispute_start_time_;
  std::optional<Time> update_failure_time_;  // Since when a replica has reported a failed update.
};

}  // namespace farpipe
