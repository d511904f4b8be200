#pragma once

#include <map>
#include <optional>
#include <string>

#include "protocol/commit/invalidation_log.h"
#include "protocol/storage/ledger.h"

namespace farpipe {

// Decides when a node ends, and with which outcome. After the cause, the node lingers until its
// writes are durable and its neighbours have the last commit, for a bounded time.
class Termination {
 public:
  Termination(const Context& context, Overlay& overlay, const Ledger& ledger,
              const InvalidationLog& invalidations)
      : context_(context), overlay_(overlay), ledger_(ledger), invalidations_(invalidations) {}

  void OnSessionOpened(const WorkerName& peer) { neighbor_commit_steps_[peer] = Step(0); }
  void OnSessionClosed(const WorkerName& peer) { neighbor_commit_steps_.erase(peer); }
  void OnPeerCommitStep(const WorkerName& peer, Step commit_step);
  // The first shutdown decides the outcome, and is flooded. An excluded worker's is ignored.
  void OnShutdown(const WorkerName& source, const Shutdown& shutdown);
  void RequestStop();
  bool IsShuttingDown() const { return shutdown_ || context_.run_failure; }
  // Ends only this node, without lingering.
  void FailLocally(const std::string& error) { outcome_ = {NodeOutcome::Kind::kFailed, error}; }

  // `is_writing`: a disk job is in progress.
  void Advance(bool is_writing);
  const std::optional<NodeOutcome>& outcome() const { return outcome_; }

 private:
  // Returns nothing while the node continues. Floods a shutdown, so call it until it has a result.
  std::optional<NodeOutcome> DecideOutcome();
  bool HasLaggingNeighbor() const;

  const Context& context_;
  Overlay& overlay_;
  const Ledger& ledger_;
  const InvalidationLog& invalidations_;
  std::map<WorkerName, Step> neighbor_commit_steps_;
  std::optional<Shutdown> shutdown_;
  std::optional<NodeOutcome> pending_outcome_;  // Becomes `outcome_` when the lingering ends.
  Time linger_start_time_{};
  std::optional<NodeOutcome> outcome_;
};

}  // namespace farpipe
