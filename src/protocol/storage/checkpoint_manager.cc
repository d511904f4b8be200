#include "protocol/storage/checkpoint_manager.h"

#include "protocol/batching.h"
#include "protocol/commit/retention_limits.h"
#include "store/store.h"

namespace farpipe {

using Status = StateWrite::Status;

// Writes and commits wait behind at most this many reads.
constexpr int kMaxReadJobCount = 4;
// The delay before a file is used again doubles with each I/O error.
constexpr Duration kFileRetryDelay = seconds(5);
constexpr int kMaxFileRetryDoublingCount = 8;
constexpr Duration kFileCheckInterval = seconds(5);
// A slow disk always has a new state to save, and would never write a mirror.
constexpr int kMaxOvertakeCount = 2;

namespace {

// A file that becomes unavailable may be a state's only copy, which would start a replay.
void ReadBlockWithRetries(Store& store, CheckpointReader& reader, uint64_t offset,
                          std::span<uint8_t> output) {
  constexpr int kMaxAttemptCount = 3;
  for (int attempt_count = 1;; ++attempt_count) {
    try {
      return store.ReadCheckpointBlock(reader, offset, output);
    } catch (const DamageError&) {
      throw;
    } catch (const Error&) {
      if (attempt_count == kMaxAttemptCount) throw;
    }
  }
}

}  // namespace

void CheckpointManager::OnStoreOpened(const std::vector<CheckpointHeader>& checkpoints) {
  for (const CheckpointHeader& header : checkpoints) {
    AddEntry(header, false);
    const StateInfo& info = header.entry.info;
    if (context_.retention.IsRetained(info.step, ledger_.GetDurableStep()) ||
        context_.retention.IsSnapshotStep(info.step)) {
      startup_digests_.insert(info.digest);
    }
  }
}

// The first attempts precede a replay. Later ones are rare, since a bad sector blocks the disk.
void CheckpointManager::SetUnreadablePaths(std::vector<std::filesystem::path> paths) {
  unreadable_paths_ = std::move(paths);
  reread_time_ =
      context_.now + seconds(1 << std::min(reread_count_++ / 10, kMaxFileRetryDoublingCount));
}

void CheckpointManager::RereadHeaders() {
  if (unreadable_paths_.empty() || context_.now < reread_time_) return;
  reread_time_ = Time::max();
  disk_.Submit(
      [this, paths = unreadable_paths_](Store& store) -> Completion {
        return [this, contents = store.RereadCheckpoints(paths)] {
          for (const CheckpointHeader& header : contents.checkpoints) {
            if (table_.Find(header.entry.info.digest) == nullptr) AddEntry(header, false);
          }
          SetUnreadablePaths(contents.unreadable_paths);
        };
      },
      [this](const std::string& /*error*/) { SetUnreadablePaths(unreadable_paths_); });
}

void CheckpointManager::AddFile(const std::filesystem::path& path) {
  disk_.Submit(
      [this, path](Store& store) -> Completion {
        return [this, contents = store.RereadCheckpoints({path})] {
          for (const CheckpointHeader& header : contents.checkpoints) AddEntry(header, false);
        };
      },
      [this](const std::string& error) { context_.RecordWarning(error); });
}

void CheckpointManager::AddEntry(const CheckpointHeader& header, bool is_written) {
  const StateInfo& info = header.entry.info;
  Entry entry{.header = header, .file_version = ++file_count_, .is_unread = is_written};
  if (const Entry* replaced = table_.Find(info.digest)) entry.reads = replaced->reads;
  table_.Insert(std::move(entry));
  damaged_.erase(info.digest);
  stages_.insert(info.stage);
}

void CheckpointManager::SuspendEntry(Entry entry) {
  entry.file_version = ++file_count_;
  entry.is_verified = entry.is_unread = false;
  entry.retry_time = context_.now + kFileRetryDelay * (1 << std::min(entry.failure_count++,
                                                                     kMaxFileRetryDoublingCount));
  table_.Insert(std::move(entry));
}

bool CheckpointManager::HasFile(Digest digest) const {
  const Entry* entry = table_.Find(digest);
  return entry != nullptr && entry->IsAvailable();
}

bool CheckpointManager::HasUnreadableFile() const {
  return !unreadable_paths_.empty() || table_.FindNewestUnverified([&](const Entry& entry) {
    return !entry.IsAvailable() && !IsExpired(entry.header.entry);
  }) != nullptr;
}

bool CheckpointManager::IsValid(const CheckpointEntry& entry) const {
  return ledger_.IsValid(entry.info, entry.epoch);
}

// A mirror's holder may be away for a while, so the newest mirrored step never goes back.
void CheckpointManager::SetRetentionLimits(const RetentionLimits& limits) {
  TakeoverSteps takeover = limits.takeover;
  takeover.mirrored_step = std::max(takeover.mirrored_step, limits_.takeover.mirrored_step);
  limits_ = {limits.common_step,    std::max(limits.mirrored_step, limits_.mirrored_step),
             limits.mirroring_step, /*checkpoint_steps=*/{},
             limits.copied_step,    takeover};
  ordered_steps_.insert(limits.checkpoint_steps.begin(), limits.checkpoint_steps.end());
  ordered_steps_.erase(ordered_steps_.begin(), ordered_steps_.lower_bound(ledger_.GetAgreedStep()));
  if (startup_digests_.empty()) return;
  const Step safe_step = std::max(
      limits_.mirrored_step, CountFiles(limits.copied_step) > 0 ? limits.copied_step : Step(0));
  std::erase_if(startup_digests_, [&](Digest digest) {
    const Entry* entry = table_.Find(digest);
    return entry == nullptr || entry->header.entry.info.step < safe_step;
  });
}

// A worker that starts does not know which of its steps is the last one that its site has in full.
// It keeps its snapshots until a later one is in two sites, or is here and cannot be copied
// further. It keeps another state only until it has a later one of that stage.
bool CheckpointManager::IsKeptSinceStart(const StateInfo& info) const {
  if (!startup_digests_.contains(info.digest)) return false;
  return context_.retention.IsSnapshotStep(info.step) ||
         std::ranges::none_of(table_.entries(), [&](const auto& entry) {
           const StateInfo& other = entry.second.header.entry.info;
           return other.stage == info.stage && other.step > info.step &&
                  !startup_digests_.contains(other.digest);
         });
}

int CheckpointManager::CountFiles(Step step) const {
  std::set<Stage> stages;
  for (const Entry* entry : table_.ListStep(step)) {
    if (entry->IsAvailable() && IsValid(entry->header.entry)) stages.insert(entry->GetInfo().stage);
  }
  return static_cast<int>(stages.size());
}

std::vector<Step> CheckpointManager::ListUnconfirmedSteps(Stage stage) const {
  std::vector<Step> steps;
  for (const auto& [digest, entry] : table_.entries()) {
    const StateInfo& info = entry.header.entry.info;
    if (info.stage == stage && (!entry.is_verified || info.step > ledger_.GetDurableStep()) &&
        NeedsMirror(info.step) && IsValid(entry.header.entry)) {
      steps.push_back(info.step);
    }
  }
  return steps;
}

bool CheckpointManager::ReserveSnapshotSpace(Stage stage) {
  if (context_.options.max_stored_stage_count >= context_.GetStageCount()) return true;
  snapshot_stages_.insert(context_.hosted_stages.begin(), context_.hosted_stages.end());
  snapshot_stages_.insert(context_.standby_stages.begin(), context_.standby_stages.end());
  snapshot_stages_.merge(table_.ListStages([&](const Entry& entry) {
    const Step step = entry.GetInfo().step;
    return context_.retention.IsSnapshotStep(step) && !context_.IsPermanent(step);
  }));
  if (std::ssize(snapshot_stages_) < context_.options.max_stored_stage_count) {
    snapshot_stages_.insert(stage);
  }
  refused_stages_.insert(stage);
  std::erase_if(refused_stages_, [&](Stage other) { return snapshot_stages_.contains(other); });
  return snapshot_stages_.contains(stage);
}

void CheckpointManager::CheckFiles() {
  const bool has_error = !disk_.GetError().empty();
  const bool is_new_error = !std::exchange(had_disk_error_, has_error) && has_error;
  if (!disk_.IsOpen() || (!is_new_error && context_.now < next_check_time_)) return;
  std::vector<StateInfo> states;
  for (const auto& [digest, entry] : table_.entries()) {
    const StateInfo& info = entry.header.entry.info;
    if (!entry.is_verified || info.step > ledger_.GetCommittedStep() || !NeedsMirror(info.step)) {
      continue;
    }
    table_.SetVerified(digest, !is_new_error);
    states.push_back(info);
  }
  if (is_new_error) return;
  const auto schedule_check = [this] { next_check_time_ = context_.now + kFileCheckInterval; };
  if (states.empty()) return schedule_check();
  next_check_time_ = Time::max();
  disk_.Submit(
      [this, states, schedule_check](Store& store) mutable -> Completion {
        std::erase_if(states, [&](const StateInfo& info) { return store.HasCheckpointFile(info); });
        return [this, states, schedule_check] {
          for (const StateInfo& info : states) {
            if (table_.Find(info.digest) != nullptr) ++context_.evidence_version;
            table_.SetVerified(info.digest, false);
          }
          schedule_check();
        };
      },
      [this, schedule_check](const std::string& error) {
        schedule_check();
        disk_.ReportWriteError(error);
      });
}

bool CheckpointManager::IsExpired(const CheckpointEntry& entry) const {
  const Step step = entry.info.step;
  const Step log_end = ledger_.GetDurableStep();
  if (!IsValid(entry)) return step < log_end;
  if (context_.planned_pin_steps.contains(step) || context_.pins.Contains(step)) return false;
  // The leaders may have exited before their last limits arrived.
  if (context_.has_safe_end) return !context_.retention.IsRetained(step, log_end);
  return !IsRetainedByWorker(context_.retention, limits_, log_end, step) &&
         !IsKeptSinceStart(entry.info);
}

bool CheckpointManager::IsDeletionDeferred(int run_index, Step step) const {
  return context_.options.is_paused || !context_.pins.IsLoaded() ||
         context_.pins.IsKept(run_index, step) || context_.options.is_leased(step);
}

// An invalid checkpoint is of no commit, so no client needs it.
bool CheckpointManager::IsDeletionDeferred(const CheckpointEntry& entry) const {
  const Step step = entry.info.step;
  const bool may_be_pinned = context_.retired_retention && !context_.has_safe_end &&
                             context_.retired_retention->IsRetained(step, ledger_.GetDurableStep());
  return (may_be_pinned ||
          IsDeletionDeferred(GetCurrentRunIndex(context_.options.history), step)) &&
         IsValid(entry);
}

bool CheckpointManager::IsDeletionDue(const Entry& entry) const {
  return !entry.HasReads() && context_.now >= entry.retry_time && IsExpired(entry.header.entry) &&
         !IsDeletionDeferred(entry.header.entry);
}

bool CheckpointManager::IsDeleting() const {
  if (is_deleting_) return true;
  // StartNextChange is not called while a compute job of an earlier epoch hangs.
  if (!is_writing_ && context_.now > next_expiry_scan_time_ + kRefreshInterval) return false;
  return std::ranges::any_of(table_.entries(),
                             [this](const auto& entry) { return IsDeletionDue(entry.second); });
}

bool CheckpointManager::IsNeeded(const StateInfo& info) const {
  const Entry* existing = table_.Find(info.digest);
  if (existing != nullptr && existing->IsAvailable() && IsValid(existing->header.entry))
    return false;
  const CheckpointEntry entry{info, context_.epoch};
  return info.step > Step(0) && IsValid(entry) && !IsExpired(entry);
}

// A committed state had its receipts before the restart, and every read of it is verified.
// Deferred deletions have no limit, unlike the size of an Inventory.
std::vector<CheckpointEntry> CheckpointManager::ListValid(Stage stage) const {
  std::vector<CheckpointEntry> valid;
  for (const auto& [digest, stored] : table_.entries()) {
    const CheckpointEntry& entry = stored.header.entry;
    if (entry.info.stage == stage && stored.IsAvailable() && IsValid(entry) &&
        (stored.is_verified || stored.is_unread || entry.info.step <= ledger_.GetCommittedStep()) &&
        !(IsDeletionDeferred(entry) && IsExpired(entry))) {
      valid.push_back(entry);
    }
  }
  return valid;
}

bool CheckpointManager::NeedsMirror(Step step) const {
  return context_.retention.IsSnapshotStep(step) || context_.pins.Contains(step);
}

bool CheckpointManager::IsVerificationDue(const Entry& entry) const {
  return !entry.is_verified && (!entry.is_unread || NeedsMirror(entry.GetInfo().step)) &&
         context_.now >= entry.retry_time && !IsExpired(entry.header.entry);
}

std::vector<const StateInfo*> CheckpointManager::ListUnverified(Step step) const {
  std::vector<const StateInfo*> unverified;
  for (const Entry* entry : table_.ListStep(step)) {
    if (!entry->is_unread && IsVerificationDue(*entry)) unverified.push_back(&entry->GetInfo());
  }
  return unverified;
}

const StateInfo* CheckpointManager::FindNewestUnverified() const {
  const Entry* newest =
      table_.FindNewestUnverified([&](const Entry& entry) { return IsVerificationDue(entry); });
  return newest != nullptr ? &newest->GetInfo() : nullptr;
}

std::set<Stage> CheckpointManager::ListCurrentStages() const {
  return table_.ListStages([](const Entry& entry) { return entry.IsAvailable(); });
}

// The next commit waits for the oldest uncommitted state; committed ones are on other disks.
std::pair<bool, Step> CheckpointManager::GetWriteRank(const StateInfo& info) const {
  // A drain commits the agreed step, because it cannot wait for the next one.
  const bool is_awaited = context_.retention.stop_step && info.step == ledger_.GetAgreedStep() &&
                          info.step > ledger_.GetCommittedStep();
  return {info.step <= ledger_.GetAgreedStep() && !is_awaited, info.step};
}

void CheckpointManager::Save(const StateInfo& info, const SharedBytes& bytes) {
  const bool is_checkpoint_step = context_.retention.IsCheckpointStep(info.step) ||
                                  ordered_steps_.contains(info.step) ||
                                  info.step == ledger_.GetCommittedStep();
  const bool is_probe = disk_.IsProbeDue() && HasFile(info.digest);
  if (!is_probe && !(is_checkpoint_step && IsNeeded(info))) return;
  if (!save_request_ || GetWriteRank(info) < GetWriteRank(save_request_->first)) {
    save_request_ = {info, bytes};
  }
}

std::shared_ptr<StateWrite> CheckpointManager::BeginCopy(const StateInfo& info,
                                                         uint64_t state_size_bytes) {
  return copies_.emplace_back(std::make_shared<StateWrite>(
      CheckpointHeader{{info, context_.epoch}, state_size_bytes}, StateOrigin::kReceived));
}

std::shared_ptr<StateRead> CheckpointManager::BeginRead(Digest digest) {
  Entry* entry = table_.Find(digest);
  if (entry == nullptr || context_.now < entry->retry_time) return nullptr;
  auto read = std::make_shared<StateRead>(
      StateRead{std::make_shared<CheckpointReader>(entry->header), entry->file_version});
  std::erase_if(entry->reads, [](const auto& earlier) { return earlier.expired(); });
  entry->reads.push_back(read);
  return read;
}

CheckpointManager::Entry* CheckpointManager::FindEntry(const StateRead& read) {
  Entry* entry = table_.Find(read.GetInfo().digest);
  return entry != nullptr && entry->file_version == read.file_version ? entry : nullptr;
}

void CheckpointManager::ReadBlock(const std::shared_ptr<StateRead>& read, uint64_t offset,
                                  std::shared_ptr<Buffer<uint8_t>> buffer,
                                  std::span<uint8_t> output, std::function<void()> on_read) {
  FARPIPE_CHECK(!read->is_busy);
  read->is_busy = true;
  waiting_reads_.push_back({read, offset, std::move(buffer), output, std::move(on_read)});
  StartReads();
}

// A subscriber that comes and goes must not fill the disk's queue with blocks that nobody expects.
void CheckpointManager::StartReads() {
  std::erase_if(waiting_reads_, [](const BlockRead& block) { return block.read.expired(); });
  for (; !waiting_reads_.empty() && read_job_count_ < kMaxReadJobCount;
       waiting_reads_.pop_front()) {
    SubmitRead(waiting_reads_.front());
  }
}

void CheckpointManager::SubmitRead(const BlockRead& block) {
  ++read_job_count_;
  const std::shared_ptr<StateRead> read = block.read.lock();
  disk_.Submit(
      [this, read, block](Store& store) -> Completion {
        try {
          ReadBlockWithRetries(store, *read->reader, block.offset, block.output);
        } catch (const DamageError& error) {
          return [this, read, error] { OnReadFailed(*read, error.what(), true); };
        }
        return [this, read, on_read = block.on_read] {
          read->is_busy = false;
          --read_job_count_;
          if (Entry* entry = FindEntry(*read); entry != nullptr && read->reader->IsVerified()) {
            table_.SetVerified(read->GetInfo().digest, true);
            entry->is_unread = false;
            entry->failure_count = 0;
          }
          on_read();
        };
      },
      [this, read](const std::string& error) { OnReadFailed(*read, error, false); });
}

// An I/O error may be transient, so only a damaged file is deleted.
void CheckpointManager::OnReadFailed(StateRead& read, const std::string& error, bool is_damaged) {
  read.is_busy = false;
  read.has_failed = true;
  --read_job_count_;
  if (FindEntry(read) == nullptr) return;
  const Digest digest = read.GetInfo().digest;
  Entry failed = table_.Extract(digest);
  if (failed.is_verified) ++context_.evidence_version;
  const bool is_failed_read_back = failed.is_unread && NeedsMirror(failed.GetInfo().step);
  if (is_damaged) {
    damaged_.emplace(digest, std::move(failed));
  } else {
    // The whole disk may have failed, so the final step counts only after another read.
    for (const Entry* entry : table_.ListStep(context_.retention.final_step)) {
      if (failed.failure_count == 0) table_.SetVerified(entry->GetInfo().digest, false);
    }
    SuspendEntry(std::move(failed));
  }
  // The next copy then goes to another disk, and the status names this one.
  if (is_failed_read_back) disk_.ReportWriteError(error);
  context_.RecordWarning(error);
}

void CheckpointManager::SubmitRemoval(std::function<void(Store&)> remove_file,
                                      std::optional<Entry> entry) {
  disk_.Submit(
      [this, remove_file = std::move(remove_file)](Store& store) -> Completion {
        remove_file(store);
        return [this] { is_writing_ = false; };
      },
      [this, entry = std::move(entry)](const std::string& error) {
        OnRemovalFailed(entry, error);
      });
}

void CheckpointManager::OnRemovalFailed(const std::optional<Entry>& entry,
                                        const std::string& error) {
  if (entry) SuspendEntry(*entry);
  is_writing_ = is_deleting_ = false;
  disk_.ReportWriteError(error);
}

bool CheckpointManager::StartDiscard() {
  const auto cancelled = std::find_if(copies_.begin(), copies_.end(), [](const auto& copy) {
    return copy->status() == Status::kCancelled;
  });
  if (cancelled == copies_.end()) return false;
  SubmitRemoval(
      [writer = (*cancelled)->writer()](Store& store) { store.DiscardPartialCheckpoint(*writer); },
      std::nullopt);
  copies_.erase(cancelled);
  return true;
}

bool CheckpointManager::StartDelete() {
  if (context_.options.is_paused) return false;
  if (!damaged_.empty()) {
    const Entry entry = damaged_.extract(damaged_.begin()).mapped();
    SubmitRemoval(
        [info = entry.header.entry.info](Store& store) { store.QuarantineCheckpoint(info); },
        entry);
    return true;
  }
  if (context_.now < next_expiry_scan_time_) return false;
  const auto& entries = table_.entries();
  const auto expired = std::find_if(entries.begin(), entries.end(),
                                    [&](const auto& entry) { return IsDeletionDue(entry.second); });
  if (expired == entries.end()) {
    next_expiry_scan_time_ = context_.now + ComputeCheckpointScanInterval(entries.size());
    return false;
  }
  const Entry entry = table_.Extract(expired->first);
  is_deleting_ = true;
  disk_.Submit(
      [this, entry](Store& store) -> Completion {
        store.DeleteCheckpoint(entry.header.entry.info);
        return [this, entry] {
          is_writing_ = is_deleting_ = false;
          context_.RecordStateEvent(EventKind::kDelete, entry.header.entry.info);
        };
      },
      [this, entry](const std::string& error) { OnRemovalFailed(entry, error); });
  return true;
}

bool CheckpointManager::StartWrite() {
  // No checkpoint expires while the log cannot advance, so further ones would fill the disk.
  if (!disk_.IsRetryDue() || disk_.HasLogError()) return false;
  if (!resident_write_ && save_request_) {
    const auto& [info, bytes] = *save_request_;
    resident_write_ = std::make_shared<StateWrite>(
        CheckpointHeader{{info, context_.epoch}, bytes.size()}, StateOrigin::kResident);
    resident_write_->Append(bytes);
  }
  const NodeOptions& options = context_.options;
  std::shared_ptr<StateWrite> write = resident_write_;
  const auto get_rank = [&](const std::shared_ptr<StateWrite>& candidate) {
    const auto [is_agreed, step] = GetWriteRank(candidate->header().entry.info);
    return std::pair(is_agreed != (overtake_count_ >= kMaxOvertakeCount), step);
  };
  bool has_agreed_copy = false;
  for (const std::shared_ptr<StateWrite>& copy : copies_) {
    if (!copy->HasBlock(options.GetTransferBlockBytes())) continue;
    has_agreed_copy |= GetWriteRank(copy->header().entry.info).first;
    if (!write || get_rank(copy) < get_rank(write)) write = copy;
  }
  if (!write) return false;
  const bool overtakes = has_agreed_copy && !GetWriteRank(write->header().entry.info).first;
  overtake_count_ = overtakes ? overtake_count_ + 1 : 0;
  disk_.Submit(
      [this, write, writer = write->writer(),
       parts = write->TakeBlock(options.disk_block_bytes)](Store& store) -> Completion {
        try {
          if (!store.AppendCheckpointBlock(*writer, parts)) return [this] { is_writing_ = false; };
          return [this, write] { OnWriteEnded(*write, Status::kSaved); };
        } catch (const DamageError&) {
          return [this, write] { OnWriteEnded(*write, Status::kRefused); };
        }
      },
      [this, write](const std::string& error) {
        OnWriteEnded(*write, Status::kFailed);
        disk_.ReportWriteError(error);
      });
  return true;
}

void CheckpointManager::OnWriteEnded(StateWrite& write, Status status) {
  is_writing_ = false;
  write.Close(status);
  if (&write == resident_write_.get()) {
    resident_write_.reset();
    if (status == Status::kRefused) {
      const StateInfo& info = write.header().entry.info;
      context_.RecordWarning(fmt::format(
          "the state of stage {} after step {} has changed in memory", info.stage, info.step));
      context_.has_arithmetic_error = true;
    }
  }
  std::erase_if(copies_, [&](const auto& copy) { return copy.get() == &write; });
  if (status != Status::kSaved) return;
  AddEntry(write.header(), true);
  disk_.ReportSavedCheckpoint();
  context_.RecordStateEvent(EventKind::kSave, write.header().entry.info);
}

void CheckpointManager::StartNextChange() {
  RereadHeaders();
  CheckFiles();
  StartReads();
  // One change at a time, so that a deletion never meets a write of the same file. Removing comes
  // before writing, so that a full disk frees its space.
  if (disk_.IsOpen() && !is_writing_) is_writing_ = StartDiscard() || StartDelete() || StartWrite();
  save_request_.reset();
}

}  // namespace farpipe
