#pragma once

#include <map>

#include "protocol/messages/commit.h"

namespace farpipe {

// Identifies the machine of a worker in UnauditedSteps, even if it has no MachineId.
MachineId GetMachineKey(const WorkerName& worker, MachineId machine_id);

// Not a result of GetMachineKey. It has step 1 for each run that a release before 0.4.0 may have
// computed. Those releases stored a machine's unaudited steps only in that machine's directories.
inline constexpr MachineId kUnrecordedMachines = kUnsharedMachine;

// The part of the commit log that says which steps rest on one machine's results. It is outside
// the records, because it depends on the schedule and their digests do not. It travels with the
// records, and is on a worker's disk before they are.
class UnauditedStepLog {
 public:
  explicit UnauditedStepLog(int run_index) : run_index_(run_index) {}

  // `step` is agreed or proposed, and may still be retracted.
  void AddPendingStep(MachineId machine, Step step);
  void CommitSteps(Step committed_step);
  void RetractSteps(Step agreed_step);
  void MergeSteps(const UnauditedSteps& steps);

  void OnSessionOpened(const WorkerName& peer) { sent_versions_.erase(peer); }
  bool HasUpdateFor(const WorkerName& peer) const;
  // Adds what `peer` may lack.
  void FillUpdate(const WorkerName& peer, CommitUpdate& update);

  const UnauditedSteps& steps() const { return steps_; }
  // Grows with each change of `steps`.
  uint64_t version() const { return version_; }
  void ReportSavedVersion(uint64_t version) { saved_version_ = version; }
  bool IsSaved() const { return saved_version_ == version_; }

 private:
  void AddStep(MachineId machine, int run_index, Step step);

  const int run_index_;
  UnauditedSteps steps_;
  std::map<MachineId, Step> pending_steps_;  // The first of each machine.
  uint64_t version_ = 0;
  uint64_t saved_version_ = 0;
  std::map<WorkerName, uint64_t> sent_versions_;
};

}  // namespace farpipe
