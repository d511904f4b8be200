#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/commit/invalidation_log.h"
#include "protocol/storage/ledger.h"

namespace farpipe {

// Decides when a node ends, and with which outcome. A run is finished once its final step is
// mirrored. After the cause, the node lingers until its writes are durable and its neighbours have
// the last commit, for a bounded time.
class Termination {
 public:
  Termination(Context& context, Overlay& overlay, Disk& disk, const Ledger& ledger,
              const InvalidationLog& invalidations)
      : context_(context),
        overlay_(overlay),
        disk_(disk),
        ledger_(ledger),
        invalidations_(invalidations) {}

  void OnSessionOpened(const WorkerName& peer) { neighbor_gossip_[peer] = {}; }
  void OnSessionClosed(const WorkerName& peer) { neighbor_gossip_.erase(peer); }
  void OnGossip(const WorkerName& peer, const Gossip& gossip);
  void OnFinishedMarkerFound() { context_.is_final_step_mirrored = has_finished_marker_ = true; }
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
  void WarnOfPossibleEnd();
  // So that a restart does not wait for workers that have exited.
  void WriteFinishedMarker();

  Context& context_;
  Overlay& overlay_;
  Disk& disk_;
  const Ledger& ledger_;
  const InvalidationLog& invalidations_;
  std::map<WorkerName, Gossip> neighbor_gossip_;
  bool has_finished_marker_ = false;
  bool is_writing_marker_ = false;
  std::optional<Shutdown> shutdown_;
  std::optional<NodeOutcome> pending_outcome_;  // Becomes `outcome_` when the lingering ends.
  std::optional<Time> start_time_;
  Time linger_start_time_{};
  std::optional<Time> stall_start_time_;  // Set while a stage has no reachable replica.
  bool has_warned_ = false;
  std::optional<NodeOutcome> outcome_;
};

}  // namespace farpipe
