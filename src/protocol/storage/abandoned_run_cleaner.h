#pragma once

#include <vector>

#include "protocol/membership/worker_roster.h"
#include "protocol/storage/checkpoint_manager.h"
#include "protocol/storage/pin_replicator.h"
#include "store/store_reader.h"

namespace farpipe {

// Deletes the checkpoints that forks have abandoned, as store/abandoned_retention.h decides, one
// per disk job. CheckpointManager has only those of the current lineage. Maintains
// Context::unlisted_steps.
class AbandonedRunCleaner {
 public:
  AbandonedRunCleaner(Context& context, Disk& disk, const Ledger& ledger,
                      const CheckpointManager& checkpoints, const PinReplicator& pins)
      : context_(context), disk_(disk), ledger_(ledger), checkpoints_(checkpoints), pins_(pins) {}

  void DeleteExpiredFiles(const WorkerRoster& roster);
  bool IsBusy() const { return is_busy_; }

 private:
  // Returns the newest snapshot that is mirrored, and in this worker's log.
  Step FindSafeStep(const WorkerRoster& roster) const;
  void ListFiles(StepId snapshot);
  void DeleteNextFile();
  void OnJobFailed(const std::string& error);

  Context& context_;
  Disk& disk_;
  const Ledger& ledger_;
  const CheckpointManager& checkpoints_;
  const PinReplicator& pins_;
  bool is_busy_ = false;
  Step safe_step_;                     // The maximum of FindSafeStep.
  std::vector<CheckpointFile> files_;  // Expired, but their deletion may be deferred.
  // The snapshot and the pin count that `files_` was listed for. The copies of pinned steps arrive
  // at any time.
  std::optional<std::pair<StepId, size_t>> listed_version_;
  Time retry_time_ = Time::min();
};

}  // namespace farpipe
