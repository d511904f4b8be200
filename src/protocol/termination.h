#pragma once

#include <functional>
#include <optional>
#include <string>

#include "protocol/commit/invalidation_log.h"
#include "protocol/durability/finish_tracker.h"

namespace farpipe {

// Decides when a node ends, and with which outcome. After the cause, the node lingers until its
// writes are durable and its neighbours have the last commit, for a bounded time.
class Termination {
 public:
  Termination(Context& context, Overlay& overlay, const Ledger& ledger,
              const InvalidationLog& invalidations, const FinishTracker& finish)
      : context_(context),
        overlay_(overlay),
        ledger_(ledger),
        invalidations_(invalidations),
        finish_(finish) {}

  // The first shutdown decides the outcome, and is flooded. An excluded worker's is ignored.
  void OnShutdown(const WorkerName& source, const Shutdown& shutdown);
  void RequestStop();
  // Such a worker may linger, but must start no commit.
  bool IsShuttingDown() const;
  // These two end only this node, without lingering.
  void EndLocally(NodeOutcome outcome) { outcome_ = std::move(outcome); }
  void FailLocally(const std::string& error) { outcome_ = {NodeOutcome::Kind::kFailed, error}; }

  // `is_writing`: a disk job is in progress. Call it after FinishTracker::UpdateFinishedState.
  // A finished node waits while `is_deleting`, because no later commit would free that space.
  void UpdateTermination(bool is_writing, bool is_disk_hung,
                         const std::function<bool()>& is_deleting);
  // See Context::has_safe_end.
  bool HasSafeEnd() const;
  const std::optional<NodeOutcome>& outcome() const { return outcome_; }

 private:
  // Returns nothing while the node continues. Floods a shutdown, so call it until it has a result.
  std::optional<NodeOutcome> DecideOutcome();
  void WarnOfPossibleEnd();
  // Whether a neighbour has not confirmed the stop yet.
  bool AwaitsConfirmation() const;

  Context& context_;
  Overlay& overlay_;
  const Ledger& ledger_;
  const InvalidationLog& invalidations_;
  const FinishTracker& finish_;
  std::optional<Shutdown> shutdown_;
  std::set<WorkerName> confirmed_peers_;        // They have sent a shutdown.
  std::vector<WorkerName> notified_peers_;      // This worker has sent them its own.
  std::optional<NodeOutcome> pending_outcome_;  // Becomes `outcome_` when the lingering ends.
  std::optional<Time> start_time_;
  Time linger_start_time_{};
  Step stop_step_;                        // The last commit that became known during the lingering.
  std::optional<Time> stall_start_time_;  // Set while a stage has no reachable replica.
  bool has_warned_ = false;
  std::optional<NodeOutcome> outcome_;
};

}  // namespace farpipe
