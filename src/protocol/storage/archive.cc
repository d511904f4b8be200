#include "protocol/storage/archive.h"

#include "store/store.h"

namespace farpipe {

void Archive::OnStoreOpened(const std::vector<CheckpointEntry>& checkpoints) {
  is_store_open_ = true;
  for (const CheckpointEntry& entry : checkpoints) {
    entries_[entry.info.digest] = entry;
    stages_.insert(entry.info.stage);
  }
}

bool Archive::IsSaved(const StateInfo& info) const {
  const CheckpointEntry* entry = FindOrNull(entries_, info.digest);
  return entry != nullptr && ledger_.IsValid(entry->info, entry->epoch);
}

std::vector<CheckpointEntry> Archive::ListValid(Stage stage) const {
  std::vector<CheckpointEntry> valid;
  for (const auto& [digest, entry] : entries_) {
    if (entry.info.stage == stage && ledger_.IsValid(entry.info, entry.epoch)) {
      valid.push_back(entry);
    }
  }
  return valid;
}

void Archive::Save(const StateInfo& info, const SharedBytes& bytes) {
  const CheckpointEntry entry{info, context_.epoch};
  if (info.step == Step(0) || (IsSaved(info) && !disk_.IsProbeDue()) ||
      !ledger_.IsValid(info, entry.epoch))
    return;
  if (IsExpired(entry)) return;
  // The next commit waits for the oldest uncommitted state; committed ones are on other disks.
  const auto get_rank = [&](Step step) { return std::pair(step <= ledger_.GetCommitStep(), step); };
  if (!save_request_ || get_rank(info.step) < get_rank(save_request_->entry.info.step)) {
    save_request_ = {entry, bytes};
  }
}

SharedBytes Archive::Load(Digest digest) {
  load_requests_.insert(digest);
  const SharedBytes* bytes = FindOrNull(loaded_, digest);
  return bytes != nullptr ? *bytes : SharedBytes();
}

// A checkpoint expires only after a later commit is durable here, and every stage holds that state.
bool Archive::IsExpired(const CheckpointEntry& entry) const {
  const RuntimeSettings& settings = context_.options.settings;
  const Step step = entry.info.step;
  if (step > std::min(ledger_.GetDurableStep(), limits_.common_step) - settings.keep_last) {
    return false;
  }
  const int64_t snapshot_span = int64_t{settings.keep_snapshots} * settings.snapshot_every;
  return !context_.IsSnapshotStep(step) || step <= limits_.mirrored_step - snapshot_span ||
         !ledger_.IsValid(entry.info, entry.epoch);
}

bool Archive::StartLoad() {
  for (const Digest digest : load_requests_) {
    const CheckpointEntry* entry = FindOrNull(entries_, digest);
    if (entry == nullptr || loaded_.contains(digest)) continue;
    disk_.Submit(
        [this, info = entry->info](Store& store) -> Completion {
          return [this, info, bytes = store.LoadCheckpoint(info)] {
            is_busy_ = false;
            loaded_[info.digest] = bytes;
            context_.RecordStateEvent(EventKind::kLoad, info, "disk");
          };
        },
        [this, digest](const std::string& error) {
          is_busy_ = false;
          entries_.erase(digest);
          context_.RecordWarning(error);
        });
    return true;
  }
  return false;
}

bool Archive::StartDelete() {
  const auto expired = std::find_if(entries_.begin(), entries_.end(),
                                    [&](const auto& entry) { return IsExpired(entry.second); });
  if (expired == entries_.end()) return false;
  const CheckpointEntry entry = expired->second;
  entries_.erase(expired);
  context_.RecordStateEvent(EventKind::kDelete, entry.info);
  disk_.Submit(
      [this, entry](Store& store) -> Completion {
        store.DeleteCheckpoint(entry.info);
        return [this] { is_busy_ = false; };
      },
      [this](const std::string& error) { OnWriteError(error); });
  return true;
}

bool Archive::StartSave() {
  if (!save_request_ || !disk_.IsRetryDue()) return false;
  disk_.Submit(
      [this, request = *save_request_](Store& store) -> Completion {
        store.SaveCheckpoint(request.entry, request.bytes);
        return [this, entry = request.entry] {
          is_busy_ = false;
          entries_[entry.info.digest] = entry;
          stages_.insert(entry.info.stage);
          disk_.ReportSavedCheckpoint();
          context_.RecordStateEvent(EventKind::kSave, entry.info);
        };
      },
      [this](const std::string& error) { OnWriteError(error); });
  return true;
}

void Archive::OnWriteError(const std::string& error) {
  is_busy_ = false;
  disk_.ReportWriteError(error);
}

void Archive::Advance() {
  std::erase_if(loaded_, [&](const auto& entry) { return !load_requests_.contains(entry.first); });
  // Deleting comes before saving, so that a full disk frees its space.
  if (is_store_open_ && !is_busy_) is_busy_ = StartLoad() || StartDelete() || StartSave();
  load_requests_.clear();
  save_request_.reset();
}

}  // namespace farpipe
