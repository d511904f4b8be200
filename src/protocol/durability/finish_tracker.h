#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "protocol/durability/site_tracker.h"
#include "protocol/messages/mirror_check.h"

namespace farpipe {

// Decides whether the run is finished for this worker, and whether a site may be released. Only a
// current MirrorCheck shows the latter. The `finished` marker is no evidence of any copy: it only
// tells a restarted worker that the others have exited, so that it does not wait for them for ever.
class FinishTracker {
 public:
  FinishTracker(Context& context, const Overlay& overlay, Disk& disk, const Ledger& ledger,
                const SiteTracker& sites)
      : context_(context), overlay_(overlay), disk_(disk), ledger_(ledger), sites_(sites) {}

  void OnSessionOpened(const WorkerName& peer) { neighbors_[peer] = {}; }
  void OnSessionClosed(const WorkerName& peer) { neighbors_.erase(peer); }
  void OnGossip(const WorkerName& peer, const Gossip& gossip);
  void OnFinishedMarkerFound() { has_marker_ = has_seen_end_ = is_restart_ = true; }
  // Sets Context::is_finished and Context::mirror_check.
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
  struct Neighbor {
    Step agreed_step;
    Digest check_digest;
  };

  void AddCheck(const MirrorCheck& check);
  void SelectCheck();
  bool HasNeighborWithoutCheck() const;
  // Whether this worker has waited long enough for the stages that could repeat the check.
  bool UpdateStageWait();
  void UpdateDiskFailures();
  void UpdateFinishedMarker();
  std::string DescribeUncheckedCopies() const;
  std::string DescribeSingleSite() const;
  std::string DescribeMirror() const;

  Context& context_;
  const Overlay& overlay_;
  Disk& disk_;
  const Ledger& ledger_;
  const SiteTracker& sites_;
  std::map<WorkerName, Neighbor> neighbors_;
  Time neighbor_fetch_time_ = Time::min();
  // The latest ones, oldest first. A check may arrive before the records of its members do.
  std::vector<MirrorCheck> checks_;
  Digest check_digest_;  // Of Context::mirror_check.
  // The versions of the membership and of the pins for which SelectCheck has run.
  std::optional<std::pair<uint64_t, size_t>> selection_version_;
  std::optional<Time> stage_wait_time_;
  std::optional<Time> update_time_;  // Of the last UpdateFinishedState.
  // The workers with a disk error just before the check, and those with a new one since.
  std::set<WorkerName> early_disk_failures_;
  std::set<WorkerName> late_disk_failures_;
  bool has_seen_end_ = false;  // In this process or in an earlier one.
  bool is_restart_ = false;    // See EndRecord.
  bool has_marker_ = false;
  bool is_writing_marker_ = false;
};

}  // namespace farpipe
