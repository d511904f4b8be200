#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/durability/site_tracker.h"
#include "protocol/storage/checkpoint_manager.h"
#include "store/retention_files.h"

namespace farpipe {

// Decides whether the run is finished for this worker: while an EndRecord covers two sites, or the
// only site that it can reach. Keeps the `finished` marker in step with that.
class FinishTracker {
 public:
  FinishTracker(Context& context, const Overlay& overlay, Disk& disk, const Ledger& ledger,
                const CheckpointManager& checkpoints, const SiteTracker& sites)
      : context_(context),
        overlay_(overlay),
        disk_(disk),
        ledger_(ledger),
        checkpoints_(checkpoints),
        sites_(sites) {}

  void OnSessionOpened(const WorkerName& peer) { neighbor_gossip_[peer] = {}; }
  void OnSessionClosed(const WorkerName& peer) { neighbor_gossip_.erase(peer); }
  void OnGossip(const WorkerName& peer, const Gossip& gossip);
  void OnFinishedMarkerFound(const FinishedMarker& marker);
  // Sets Context::is_finished.
  void UpdateFinishedState();

  // For this worker's Gossip.
  std::optional<EndRecord> GetEndRecord() const;
  // Says where the retained steps are. Requires Context::is_finished.
  NodeOutcome CreateOutcome() const;
  // Whether an exit now could leave the marker unwritten, or a neighbour without the last records.
  bool NeedsLinger() const;
  // When a neighbour that missed the end last made progress with the commit log.
  Time neighbor_fetch_time() const { return neighbor_fetch_time_; }
  // Returns the first stage without a reachable replica.
  std::optional<Stage> FindMissingStage() const;

 private:
  bool HasLaggingNeighbor() const;
  void MergeMarkerSites(const std::set<std::string>& sites);
  bool AreMarkersSufficient() const;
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
  std::string DescribeSingleSite() const;
  std::string DescribeMirror(const std::set<std::string>& sites) const;
  // Returns the reasons not to release one of two or more `sites`, or an empty string.
  std::string DescribeMirrorRisks(const std::set<std::string>& sites) const;
  // So that a restart does not wait for workers that have exited.
  void UpdateFinishedMarker();

  Context& context_;
  const Overlay& overlay_;
  Disk& disk_;
  const Ledger& ledger_;
  const CheckpointManager& checkpoints_;
  const SiteTracker& sites_;
  std::map<WorkerName, Gossip> neighbor_gossip_;
  Time neighbor_fetch_time_ = Time::min();
  // See EndRecord.
  std::optional<std::set<std::string>> marker_sites_;
  bool are_markers_void_ = false;
  bool has_late_worker_ = false;
  std::optional<bool> had_commits_;  // When the store was opened.
  std::optional<FinishedMarker> stored_marker_;
  // The workers with a disk error just before the run finished, and those with a new one since.
  std::set<WorkerName> early_disk_failures_;
  std::set<WorkerName> late_disk_failures_;
  bool has_finished_marker_ = false;  // At the start.
  bool is_writing_marker_ = false;
};

}  // namespace farpipe
