#pragma once

#include <map>
#include <optional>

#include "protocol/commit/invalidation_log.h"
#include "protocol/durability/handover_planner.h"
#include "protocol/membership/worker_roster.h"
#include "protocol/storage/checkpoint_manager.h"
#include "protocol/storage/file_replicator.h"

namespace farpipe {

// A worker that is about to lose its machine drains: it stays until the agreed steps are committed,
// and until each stage whose states it holds has them on workers that stay. This class runs on
// every worker, because all of them save for that commit (journal/draining.md).
class Drainer {
 public:
  Drainer(Context& context, Overlay& overlay, const Disk& disk, const Ledger& ledger,
          const CheckpointManager& checkpoints, const StageInboxes& inboxes,
          const WorkerRoster& roster, const InvalidationLog& invalidations,
          const FileReplicator& shared_files)
      : context_(context),
        overlay_(overlay),
        disk_(disk),
        ledger_(ledger),
        checkpoints_(checkpoints),
        inboxes_(inboxes),
        roster_(roster),
        invalidations_(invalidations),
        shared_files_(shared_files) {}

  // While a worker drains, makes the agreed step and all later ones checkpoint steps. Call it after
  // StopSaver has set RetentionPolicy::stop_step.
  void SaveAgreedSteps();
  // Does a leader's part of the handover for the stages that have no leader.
  void PlanLeaderlessHandovers();
  // Returns the outcome once this worker has drained, or its grace period has ended. A run that
  // `is_ending` saves nothing more.
  std::optional<NodeOutcome> UpdateDrain(bool is_ending);
  void OnUpdate(const DrainUpdate& update) {
    staying_log_end_ = std::max(staying_log_end_, update.staying_log_end);
  }
  // Sends a DrainUpdate if it has changed or is due again.
  void PublishLogEnd();

 private:
  // Returns what an exit now would put at risk, or an empty string.
  std::string DescribeRemainingWork() const;
  bool HasRecipient() const;
  // Whether a worker that cannot take a handover now may soon be able to.
  bool ExpectsRecipient() const;
  bool IsHandedOver(Stage stage) const;
  bool AreSharedFilesHandedOver() const;

  Context& context_;
  Overlay& overlay_;
  const Disk& disk_;
  const Ledger& ledger_;
  const CheckpointManager& checkpoints_;
  const StageInboxes& inboxes_;
  const WorkerRoster& roster_;
  const InvalidationLog& invalidations_;
  const FileReplicator& shared_files_;
  // Until then, a leader's handover may omit a file that this worker could not read.
  Time incomplete_report_end_ = Time::min();
  std::optional<Step> first_saved_step_;
  Step staying_log_end_;  // The highest in any DrainUpdate.
  Step published_log_end_;
  Time next_publication_time_ = Time::min();
  std::optional<Time> start_time_;       // Of this worker's drain.
  Step start_step_;                      // The last commit at that time.
  std::optional<Time> completion_time_;  // When it first had no remaining work.
  Step completion_step_;                 // The last commit at that time.
};

}  // namespace farpipe
