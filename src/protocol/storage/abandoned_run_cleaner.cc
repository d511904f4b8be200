#include "protocol/storage/abandoned_run_cleaner.h"

#include "store/abandoned_retention.h"
#include "store/store.h"

namespace farpipe {
namespace {

constexpr Duration kRetryDelay = seconds(30);
// They are part of the worker's record, which is flooded.
constexpr size_t kMaxReportedStepCount = 64;

}  // namespace

// The run does not depend on these files, so the disk does not count as failed.
void AbandonedRunCleaner::OnJobFailed(const std::string& error) {
  is_busy_ = false;
  listed_version_.reset();
  retry_time_ = context_.now + kRetryDelay;
  context_.RecordWarning(error);
}

void AbandonedRunCleaner::ListFiles(StepId snapshot) {
  is_busy_ = true;
  disk_.Submit(
      [this, snapshot, pins = context_.pins.entries()](Store& store) -> Completion {
        return [this, files = ListAbandonedFiles(store.reader(), context_.options.history, pins,
                                                 snapshot)] {
          is_busy_ = false;
          files_ = files.expired_files;
          std::set<StepId>& steps = context_.unlisted_steps = files.unlisted_steps;
          while (steps.size() > kMaxReportedStepCount) steps.erase(steps.begin());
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
        DeleteCheckpointFiles(store.reader().file_system(), {expired_file});
        return [this] { is_busy_ = false; };
      },
      std::bind_front(&AbandonedRunCleaner::OnJobFailed, this));
  files_.erase(file);
}

// A run in one site has no mirror, so there it counts once no further copy is possible.
Step AbandonedRunCleaner::FindSafeStep(const WorkerRoster& roster) const {
  if (context_.has_safe_end) return ledger_.GetDurableStep();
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
  const StepId snapshot = FindSafeSnapshot(options.history, context_.retention, safe_step_);
  // A later snapshot of the same run expires only unlisted steps.
  if (listed_version_ && listed_version_->first.run_index == snapshot.run_index &&
      context_.unlisted_steps.empty()) {
    listed_version_->first = snapshot;
  }
  const std::pair version(snapshot, context_.pins.entries().size());
  if (std::exchange(listed_version_, version) != version) return ListFiles(snapshot);
  DeleteNextFile();
}

}  // namespace farpipe
