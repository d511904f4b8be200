#pragma once

#include <map>
#include <set>

#include "audit/history_auditor.h"
#include "simulation/exemption_checker.h"
#include "simulation/machine.h"
#include "simulation/oracle.h"
#include "store/retention_policy.h"

namespace farpipe::simulation {

// Checks what must hold at every moment, and throws Violation otherwise. It learns about saves,
// deletions and commits from the disks, not from what the workers say.
class SafetyChecker {
 public:
  // Returns the healthy machines that `machine` has been able to reach for so long that it must
  // know them, itself included; none shortly after a fault of its own or of the network.
  using SettledPeerLister = std::function<std::vector<Machine*>(const Machine& machine)>;

  SafetyChecker(const World& world, const Oracle& oracle, const RunHistory& history,
                const ExemptionChecker& exemptions, SettledPeerLister list_settled_peers);

  // For a fork: its commits up to `step` are those that `parent` has checked.
  void InheritCommits(const SafetyChecker& parent, Step step);

  void OnEvent(Machine& machine, const Event& event);
  // Call after the worker has changed its disk, or a power loss has.
  void OnDiskChanged(Machine& machine);
  // Call after a fault has destroyed data, for which the worker is not to blame.
  void OnDiskReplaced(Machine& machine);
  // Allows logs to lack the records that are missing on this disk after a fault.
  void RecordLogDamage(Machine& machine);
  // The same for the records that a fault has just cut off the end of the log segment at `path`.
  void RecordLogTruncation(Machine& machine, const std::filesystem::path& path);
  // Call when the worker exits because the run is finished.
  void OnFinished(const Machine& machine);
  // Call when the faulty worker is killed. Only in the uncommitted steps to which it has
  // contributed in its current epoch may correct workers disagree without an audit that discards
  // the work.
  void ExcuseUncommittedResults();
  // Call when `worker`, whose only peer was the faulty worker, leaves for good. It can then not
  // repeat the steps that an audit has discarded, and `verify` reports its states of those.
  void ExcuseDiscardedStates(const WorkerName& worker);
  // Runs the checks of `farpipe verify` that need the whole history.
  void FinishAudit();

  // When each step was first durable in any commit log, from step 1.
  const std::vector<Time>& GetCommitTimes() const { return commit_times_; }
  Step GetCommitStep() const { return Step(std::ssize(commit_times_)); }
  // The end of the durable commit log on `machine`.
  Step GetLogEnd(const Machine& machine) { return disks_[machine.worker.name].log_end; }
  const std::map<EventKind, size_t>& GetEventCounts() const { return event_counts_; }
  // The microbatches that replicas have added to their sums, repetitions included.
  int GetAddCount(Stage stage, Step step) { return add_counts_[{stage, step}]; }
  // The steps from `step` on are checkpoint steps, as after a stop request.
  void SetStopStep(Step step) { retention_.stop_step = step; }

 private:
  // What survives a power loss on one machine.
  struct DurableContents {
    Step log_end;
    std::set<Step> missing_steps;                  // The gaps of the log.
    std::map<std::string, StateInfo> checkpoints;  // By file name.
  };

  // Compares the records after `contents.log_end` with the oracle's.
  Step ReadDurableLog(const Machine& machine, DurableContents& contents) const;
  void AddDurableCheckpoints(Machine& machine, DurableContents& contents);
  bool IsCommittedState(const StateInfo& info) const;
  // Returns the first checkpoint step from `step` on.
  Step FindCheckpointStep(Step step) const;
  // Returns the step whose checkpoints commit the next one, if a log ends at `log_end`.
  Step FindCommittingStep(Step log_end) const;
  // The machines that have saved the state, and whose log has been close enough to resume from it.
  std::set<const Machine*> ListResumableHolders(Step step, int stage);
  std::set<std::string> ListHolderSites(Step step, int stage);
  void CheckCopies(const Machine& committer, Step step);
  bool IsCausedByFaultyWorker(const std::string& message) const;
  void CheckFindings() const;

  const World& world_;
  const Oracle& oracle_;
  RunHistory history_;  // Also for a run that is not a fork.
  RetentionPolicy retention_;
  const ExemptionChecker& exemptions_;
  SettledPeerLister list_settled_peers_;
  VerificationFindings findings_;
  HistoryAuditor auditor_;
  std::map<WorkerName, DurableContents> disks_;
  std::set<Step> damaged_record_steps_;  // In the middle of any log.
  // Includes machines whose copy a fault has destroyed since.
  std::map<Digest, std::set<const Machine*>> holders_;
  std::map<const Machine*, Step> highest_log_ends_;  // Likewise.
  std::map<Digest, Time> first_save_times_;
  std::map<Digest, Time> first_update_times_;
  std::map<Digest, std::map<const Machine*, Time>> update_times_;  // By their current process.
  std::vector<Time> commit_times_;
  std::set<Step> faulty_steps_;  // Whose uncommitted results the faulty worker may have changed.
  std::set<Step> excused_steps_;
  std::set<Step> discarded_steps_;  // The `faulty_steps_` that an audit has discarded.
  std::set<std::pair<WorkerName, Step>> excused_states_;
  std::map<EventKind, size_t> event_counts_;
  std::map<std::pair<Stage, Step>, int> add_counts_;
};

}  // namespace farpipe::simulation
