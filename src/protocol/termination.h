#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/commit/invalidation_log.h"
#include "protocol/storage/checkpoint_manager.h"
#include "store/retention_files.h"

namespace farpipe {

// Decides when a node ends, and with which outcome. The run is finished for this worker while an
// EndRecord covers two sites, or the only site that it can reach. After the cause, the node lingers
// until its writes are durable and its neighbours have the last commit, for a bounded time.
class Termination {
 public:
  Termination(Context& context, Overlay& overlay, Disk& disk, const Ledger& ledger,
              const InvalidationLog& invalidations, const CheckpointManager& checkpoints)
      : context_(context),
        overlay_(overlay),
        disk_(disk),
        ledger_(ledger),
        invalidations_(invalidations),
        checkpoints_(checkpoints) {}

  void OnSessionOpened(const WorkerName& peer) { neighbor_gossip_[peer] = {}; }
  void OnSessionClosed(const WorkerName& peer) { neighbor_gossip_.erase(peer); }
  void OnGossip(const WorkerName& peer, const Gossip& gossip);
  void OnFinishedMarkerFound(const FinishedMarker& marker);
  // Sets what Context says about the members. Call it before any leader's round.
  void ObserveMembers();
  // For this worker's Gossip.
  std::optional<EndRecord> GetEndRecord() const;
  // The first shutdown decides the outcome, and is flooded. An excluded worker's is ignored.
  void OnShutdown(const WorkerName& source, const Shutdown& shutdown);
  void RequestStop();
  // Such a worker may linger, but must start no commit.
  bool IsShuttingDown() const;
  // Ends only this node, without lingering.
  void FailLocally(const std::string& error) { outcome_ = {NodeOutcome::Kind::kFailed, error}; }

  // `is_writing`: a disk job is in progress.
  void UpdateTermination(bool is_writing);
  const std::optional<NodeOutcome>& outcome() const { return outcome_; }

 private:
  // Returns nothing while the node continues. Floods a shutdown, so call it until it has a result.
  std::optional<NodeOutcome> DecideOutcome();
  bool HasLaggingNeighbor() const;
  // Returns the first stage without a reachable replica.
  std::optional<Stage> FindMissingStage() const;
  void MergeMarkerSites(const std::set<std::string>& sites);
  bool AreMarkersSufficient() const;
  void WarnOfPossibleEnd();
  bool HasUntriedAddress() const;
  // Whether the run is finished for this worker if the final step is in `sites`.
  bool CoversSites(const std::set<std::string>& sites) const;
  // The steps of the active pins that are not in EndRecord::checked_pins.
  std::set<Step> ListUncheckedPinSteps() const;
  // Whether there are such steps, and the workers that can mirror them are reachable or expected.
  bool MustMirrorNewPins() const;
  // Returns null unless the run is finished for this worker.
  const std::set<std::string>* FindFinalSites() const;
  void UpdateDiskFailures();
  bool HasUnverifiedFinalStep() const;
  // Whether the checkpoints that this worker's marker counts are still being read.
  bool IsVerifying() const;
  std::string DescribeFinalSites() const;
  // So that a restart does not wait for workers that have exited.
  void UpdateFinishedMarker();

  Context& context_;
  Overlay& overlay_;
  Disk& disk_;
  const Ledger& ledger_;
  const InvalidationLog& invalidations_;
  const CheckpointManager& checkpoints_;
  std::map<WorkerName, Gossip> neighbor_gossip_;
  // See EndRecord.
  std::optional<std::set<std::string>> marker_sites_;
  bool are_markers_void_ = false;
  bool has_late_worker_ = false;
  std::optional<bool> had_commits_;  // When the store was opened.
  std::optional<FinishedMarker> stored_marker_;
  // The workers with a disk error just before the run finished, and those with a new one since.
  std::set<WorkerName> early_disk_failures_;
  std::set<WorkerName> late_disk_failures_;
  uint64_t membership_version_ = 0;
  bool reaches_other_site_ = false;
  bool has_finished_marker_ = false;  // At the start.
  bool is_writing_marker_ = false;
  std::optional<Shutdown> shutdown_;
  std::optional<NodeOutcome> pending_outcome_;  // Becomes `outcome_` when the lingering ends.
  std::optional<Time> start_time_;
  Time linger_start_time_{};
  Time ready_time_{};                     // When the disk became ready.
  std::optional<Time> stall_start_time_;  // Set while a stage has no reachable replica.
  bool has_warned_ = false;
  std::optional<NodeOutcome> outcome_;
};

}  // namespace farpipe
