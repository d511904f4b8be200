#include "protocol/storage/abandoned_run_cleaner.h"

#include "store/abandoned_retention.h"
#include "store/store.h"

namespace farpipe {
namespace {

constexpr Duration kRetryDelay = seconds(30);

}  // namespace

// The run does not depend on these files, so the disk does not count as failed.
void AbandonedRunCleaner::OnJobFailed(const std::string& error) {
  is_busy_ = false;
  listed_run_index_and_pin_count_ = {};
  retry_time_ = context_.now + kRetryDelay;
  context_.RecordWarning(error);
}

void AbandonedRunCleaner::ListFiles(int snapshot_run_index) {
  is_busy_ = true;
  disk_.Submit(
      [this, snapshot_run_index](Store& store) -> Completion {
        return [this, files = ListExpiredAbandonedFiles(store.reader(), context_.options.history,
                                                        snapshot_run_index)] {
          is_busy_ = false;
          files_ = files;
        };
      },
      std::bind_front(&AbandonedRunCleaner::OnJobFailed, this));
}

void AbandonedRunCleaner::DeleteNextFile() {
  const auto file = std::ranges::find_if(files_, [this](const CheckpointFile& other) {
    return !checkpoints_.IsDeletionDeferred(other.run_index, other.step);
  });
  // A worker that was away learns from its neighbours what has been pinned meanwhile.
  if (file == files_.end() || !pins_.HasPinsOfNeighbors()) return;
  is_busy_ = true;
  disk_.Submit(
      [this, expired_file = *file](Store& store) -> Completion {
        DeleteAbandonedFile(store.reader().file_system(), expired_file);
        return [this] { is_busy_ = false; };
      },
      std::bind_front(&AbandonedRunCleaner::OnJobFailed, this));
  files_.erase(file);
}

// A run in one site has no mirror, so there it counts once no further copy is possible.
Step AbandonedRunCleaner::FindSafeStep(const WorkerRoster& roster) const {
  const RetentionLimits& limits = checkpoints_.limits();
  const auto is_in_other_site = [this](const RosterEntry& worker) {
    return worker.site != context_.options.site;
  };
  const bool accepts_copies = limits.copied_step > std::max(safe_step_, limits.mirrored_step) &&
                              !context_.expects_other_site &&
                              std::ranges::none_of(roster.ListAbsentWorkers(), is_in_other_site);
  return std::min(accepts_copies ? limits.copied_step : limits.mirrored_step,
                  ledger_.GetDurableStep());
}

void AbandonedRunCleaner::DeleteExpiredFiles(const WorkerRoster& roster) {
  const NodeOptions& options = context_.options;
  if (options.history.empty() || options.replayed_run_index) return;
  if (is_busy_ || !disk_.IsOpen() || context_.now < retry_time_) return;
  safe_step_ = std::max(safe_step_, FindSafeStep(roster));
  const int run_index = FindSnapshotRun(options.history, context_.retention, safe_step_);
  if (run_index == 0) return;
  const std::pair version(run_index, context_.pins.entries().size());
  if (std::exchange(listed_run_index_and_pin_count_, version) != version)
    return ListFiles(run_index);
  DeleteNextFile();
}

}  // namespace farpipe
