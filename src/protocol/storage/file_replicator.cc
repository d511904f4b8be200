#include "protocol/storage/file_replicator.h"

#include "protocol/batching.h"
#include "protocol/durability/shared_file_rule.h"
#include "protocol/storage/read_ahead_cache.h"
#include "protocol/storage/shared_files.h"
#include "store/store.h"
#include "store/stored_record.h"

namespace farpipe {
namespace {

constexpr Duration kListInterval = seconds(5);
// How long a worker that has join addresses waits for a peer before it records its own inputs.
constexpr Duration kPeerInputTimeout = seconds(2);
// A scan visits every member, and a large cluster's membership changes often.
constexpr int kScanDelayFactor = 16;
// A listing reads the header or the commit of each key, while the checkpoints wait for the disk.
constexpr Duration kListIntervalPerKey = milliseconds(5);
constexpr int64_t kMaxPromptKeyCount = 256;
// While this many copies remain, only the periodic listing publishes those that have arrived. Every
// worker fetches and scans each published list.
constexpr size_t kMinCopyBatchSize = 16;

// No checkpoint has the default step, so the key of a file is never that of a state.
StateInfo CreateFileInfo(const SharedFileKey& key) {
  StateInfo info;
  info.digest = key.digest;
  return info;
}

size_t CountLongestList(const WorkerList& members) {
  size_t key_count = 0;
  for (const WorkerInfo* member : members) {
    key_count = std::max(key_count, member->shared_files->keys.size());
  }
  return key_count;
}

// Returns the log of the pin of `state` among `keys`, or null.
const SharedFileKey* FindLog(const std::set<SharedFileKey>& keys, const SharedFileKey& state) {
  const auto log = keys.lower_bound({SharedFileKind::kPinnedLog, state.run_index, state.step});
  const bool is_found = log != keys.end() && log->kind == SharedFileKind::kPinnedLog &&
                        log->GetPinKey() == state.GetPinKey();
  return is_found ? &*log : nullptr;
}

}  // namespace

void FileReplicator::ReadBlock(const SharedFileKey& key, uint64_t offset,
                               const std::shared_ptr<Buffer<uint8_t>>& buffer,
                               const std::function<void(bool)>& on_end) {
  disk_.Submit(
      [this, key, offset, buffer, on_end](Store& /*store*/) -> Completion {
        files_->ReadBlock(key, offset, buffer->span());
        return [on_end] { on_end(true); };
      },
      [this, key, on_end](const std::string& error) {
        context_.RecordWarning(error);
        if (key.kind == SharedFileKind::kPinnedState) {
          verified_bytes_.erase(key);
          retry_times_[key] = context_.now + kListInterval;
          if (unread_keys_.erase(key) > 0) disk_.ReportWriteError(error);
          PublishList();
        }
        RequestRefresh();
        on_end(false);
      });
}

ObjectReader FileReplicator::OpenFile(const ObjectKey& object) {
  if (!list_ || object.step != Step(0)) return nullptr;
  const auto key = std::ranges::find(list_->keys, object.digest, &SharedFileKey::digest);
  if (key == list_->keys.end()) return nullptr;
  const auto blocks =
      std::make_shared<ReadAheadCache>(key->size_bytes, context_.options.GetTransferBlockBytes());
  const auto next_read_time = std::make_shared<Time>(Time::min());
  const auto start_read = [this, key = *key, next_read_time](uint64_t offset, const auto& buffer,
                                                             const auto& on_read) {
    *next_read_time = Time::max();
    ReadBlock(key, offset, buffer, [this, next_read_time, on_read](bool has_succeeded) {
      *next_read_time = has_succeeded ? Time::min() : context_.now + kListInterval;
      if (has_succeeded) on_read();
    });
  };
  return [this, blocks, next_read_time, start_read](uint64_t offset) {
    return blocks->ReadPart(offset, context_.now >= *next_read_time, start_read);
  };
}

bool FileReplicator::IsUnverified(const SharedFileKey& key) const {
  const uint64_t* verified_bytes = FindOrNull(verified_bytes_, key);
  return key.kind == SharedFileKind::kPinnedState &&
         (verified_bytes == nullptr || *verified_bytes < key.size_bytes);
}

// Each change is flooded, so the unverified steps shrink only when the last one is verified.
void FileReplicator::PublishList() {
  unverified_keys_ = disk_list_.keys;
  std::erase_if(unverified_keys_,
                std::not_fn(std::bind_front(&FileReplicator::IsUnverified, this)));
  SharedFileList list = disk_list_;
  std::erase_if(list.keys, [&](const SharedFileKey& key) { return retry_times_.contains(key); });
  const bool has_unverified_key =
      std::ranges::any_of(list.keys, std::bind_front(&FileReplicator::IsUnverified, this));
  constexpr auto kUnverified = PendingPin::Cause::kUnverified;
  for (const SharedFileKey& key : list.keys) {
    if (has_unverified_key &&
        (IsUnverified(key) || (list_ && list_->IsPending(kUnverified, key.GetPinKey())))) {
      list.AddPendingPin(kUnverified, key.GetPinKey());
    }
  }
  if (list_ && list_->pin_count == list.pin_count &&
      !std::ranges::includes(list.keys, list_->keys)) {
    ++context_.evidence_version;
  }
  membership_version_ = 0;
  list_ = list;
  overlay_.SetSharedFiles(list);
}

void FileReplicator::VerifyNextBlock() {
  const auto key = std::ranges::find_if(unverified_keys_, [&](const SharedFileKey& candidate) {
    const Time* retry_time = FindOrNull(retry_times_, candidate);
    return retry_time == nullptr || context_.now >= *retry_time;
  });
  if (is_verifying_ || key == unverified_keys_.end()) return;
  is_verifying_ = true;
  const uint64_t offset = verified_bytes_[*key];
  const uint64_t size_bytes =
      std::min<uint64_t>(context_.options.disk_block_bytes, key->size_bytes - offset);
  ReadBlock(*key, offset, std::make_shared<Buffer<uint8_t>>(size_bytes),
            [this, key = *key, end = offset + size_bytes](bool has_succeeded) {
              is_verifying_ = false;
              if (!has_succeeded) return;
              verified_bytes_[key] = end;
              if (end < key.size_bytes) return;
              unread_keys_.erase(key);
              unverified_keys_.erase(key);
              // The keys of `retry_times_` are not published.
              if (retry_times_.erase(key) > 0 || unverified_keys_.size() <= retry_times_.size()) {
                PublishList();
              }
            });
}

void FileReplicator::WriteBlock(const SharedFileKey& key,
                                const std::shared_ptr<StateWrite>& write) {
  using Status = StateWrite::Status;
  is_writing_ = has_partial_file_ = true;
  const uint64_t offset = write->GetAppendedSize() - write->GetQueuedSize();
  const std::vector<SharedBytes> parts = write->TakeBlock(context_.options.disk_block_bytes);
  const bool is_last = write->GetAppendedSize() - write->GetQueuedSize() == key.size_bytes;
  disk_.Submit(
      [this, key, write, offset, parts, is_last](Store& store) -> Completion {
        try {
          files_->WriteBlock(store, key, offset, parts);
        } catch (const DamageError& error) {
          return [this, write, error] {
            is_writing_ = false;
            write->Close(Status::kRefused);
            context_.RecordWarning(error.what());
          };
        }
        return [this, key, write, is_last] {
          is_writing_ = false;
          if (!is_last) return;
          write->Close(Status::kSaved);
          has_partial_file_ = false;
          verified_bytes_[key] = 0;  // A state counts once VerifyNextBlock has read it back.
          if (key.kind == SharedFileKind::kPinnedState) unread_keys_.insert(key);
          retry_times_.erase(key);
          OnFileReceived(key);
        };
      },
      [this, write](const std::string& error) {
        is_writing_ = false;
        write->Close(Status::kFailed);
        disk_.ReportWriteError(error);
      });
}

void FileReplicator::OnFileReceived(const SharedFileKey& key) {
  received_keys_.insert(key);
  std::erase_if(needed_copies_, [&](const Copy& copy) { return copy.key == key; });
  copy_.reset();
  // A log includes those of earlier pins, and StateFetcher tells transfers apart by their digests.
  if (key.kind == SharedFileKind::kPinnedLog || needed_copies_.size() < kMinCopyBatchSize ||
      needed_copies_.front().key.digest == key.digest) {
    return RequestRefresh();
  }
  copy_ = needed_copies_.front();
}

void FileReplicator::ContinueCopy(StateFetcher& fetcher) {
  if (!copy_) return;
  const auto write = fetcher.CopyFile(copy_->source, copy_->key.size_bytes);
  if (write && !is_writing_ && write->HasBlock(context_.options.GetTransferBlockBytes())) {
    WriteBlock(copy_->key, write);
  }
}

// The settings beside a new worker's token files must not compete with the recorded ones.
std::shared_ptr<const Dataset> FileReplicator::FindDatasetToRecord(Step agreed_step) const {
  const bool has_ready_peer =
      std::ranges::any_of(overlay_.membership().ListReachable(), [&](const WorkerInfo* worker) {
        return worker->ready && worker->name != context_.GetName();
      });
  // A worker that commits alone may finish its run before the timeout.
  const bool is_due =
      recorded_dataset_ || agreed_step > Step(0) || has_ready_peer ||
      context_.options.join_addresses.empty() ||
      context_.now >= context_.start_time.value_or(context_.now) + kPeerInputTimeout;
  return is_due ? context_.options.dataset : nullptr;
}

bool FileReplicator::IsListCurrent() const {
  return !files_ || (listed_pin_version_ == GetPinVersion() &&
                     list_ == *overlay_.membership().FindRecord(context_.GetName())->shared_files);
}

void FileReplicator::RefreshList() {
  is_listing_ = true;
  next_refresh_time_ =
      context_.now + kListInterval +
      kListIntervalPerKey * std::max<int64_t>(std::ssize(disk_list_.keys) - kMaxPromptKeyCount, 0);
  const auto set_list = [this, pin_version = GetPinVersion()](const SharedFileList& list) {
    is_listing_ = false;
    listed_pin_version_ = pin_version;
    received_keys_.clear();
    disk_list_ = list;
    if (context_.options.history.size() > 1) disk_list_.pin_count = pin_version;
    PublishList();
  };
  // A disk that cannot be written still serves its files.
  disk_.Submit(
      [this, inputs = peer_inputs_, dataset = recorded_dataset_](Store& /*store*/) -> Completion {
        files_->RecordInputs(inputs, dataset.get());
        return [] {};
      },
      [this](const std::string& error) { disk_.ReportWriteError(error); });
  disk_.Submit(
      [this, set_list, known_pins = context_.pins.entries()](Store& store) -> Completion {
        // Context::pins is still empty after a start, and the disk lacks the newest.
        PinSet pins = store.GetRetentionFiles().ReadPins();
        pins.insert(known_pins.begin(), known_pins.end());
        return std::bind_front(set_list, files_->ListFiles(pins));
      },
      [this, set_list](const std::string& error) {
        set_list({});
        disk_.ReportWriteError(error);
      });
}

std::vector<FileReplicator::Copy> FileReplicator::ListNeededCopies() const {
  const WorkerList& members = overlay_.membership().ListReachable();
  const WorkerInfo* self = overlay_.membership().FindReachable(context_.GetName());
  const std::set<SharedFileKey>& own_keys = list_.value().keys;
  const auto is_local = [&](const WorkerInfo* worker) {
    return worker->site == context_.options.site && worker->ready && worker->disk_error.empty();
  };
  // An input crosses a link once for each site.
  const auto first_local = std::ranges::find_if(members, is_local);
  const bool fetches_for_site = first_local == members.end() || *first_local == self;
  const auto all_holders = ListFileHolders(members);
  std::map<std::pair<const WorkerList*, int>, bool> mirror_targets;  // By holders and stage.
  const auto is_mirror_target = [&](const SharedFileKey& key, const WorkerList& holders) {
    const auto [entry, is_new] = mirror_targets.try_emplace({&holders, key.stage_index});
    if (is_new) entry->second = FindMirrorTarget(key, holders, members) == self;
    return entry->second;
  };
  std::vector<Copy> copies;
  const auto add_copy = [&](const SharedFileKey& key) {
    WorkerList holders = *all_holders.at(key);
    std::erase(holders, self);
    if (holders.empty()) return;
    const auto first_index = static_cast<int64_t>(context_.options.incarnation % holders.size());
    std::rotate(holders.begin(), holders.begin() + first_index, holders.end());
    std::stable_partition(holders.begin(), holders.end(), is_local);
    if (key.kind == SharedFileKind::kInput && !fetches_for_site && !is_local(holders.front()))
      return;
    Copy& copy = copies.emplace_back(Copy{key, {CreateFileInfo(key)}});
    for (const WorkerInfo* holder : holders) copy.source.source_workers.push_back(holder->name);
  };
  for (const auto& [key, holders] : all_holders) {
    if (own_keys.contains(key) || received_keys_.contains(key)) continue;
    if (key.kind == SharedFileKind::kPinnedLog) {
      // This worker saved the state, and switched to the fork before it logged the commit.
      if (list_->IsPending(PendingPin::Cause::kUnlogged, key.GetPinKey())) add_copy(key);
    } else if (key.kind == SharedFileKind::kInput) {
      if (std::ranges::count(peer_inputs_, key.digest, &InputReference::digest) > 0) add_copy(key);
    } else if (is_mirror_target(key, *holders)) {
      // A state is listed only together with its commit, so the log comes first.
      if (FindLog(own_keys, key) != nullptr) {
        add_copy(key);
      } else if (const SharedFileKey* log = FindLog(holders->front()->shared_files->keys, key)) {
        add_copy(*log);
      }
    }
  }
  // The log of a run's last pin saves the transfers of the others.
  std::ranges::stable_sort(copies, {}, [](const Copy& copy) {
    return std::pair(copy.key.kind,
                     copy.key.kind == SharedFileKind::kPinnedLog ? -copy.key.step : 0);
  });
  return copies;
}

void FileReplicator::SelectCopy() {
  const std::vector<Copy>& copies = needed_copies_ = ListNeededCopies();
  const auto current = std::ranges::find_if(
      copies, [&](const Copy& copy) { return copy_ && copy.key == copy_->key; });
  // A long copy of a state does not delay an input.
  const bool continues = current != copies.end() && (current->key.kind == SharedFileKind::kInput ||
                                                     copies[0].key.kind != SharedFileKind::kInput);
  copy_ = continues ? *current : copies.empty() ? std::optional<Copy>() : copies.front();
  if (continues || !std::exchange(has_partial_file_, false)) return;
  disk_.Submit(
      [this](Store& store) -> Completion {
        files_->DiscardPartialFile(store);
        return [] {};
      },
      [this](const std::string& error) { disk_.ReportWriteError(error); });
}

void FileReplicator::ReplicateFiles(Step agreed_step) {
  if (!files_ || !disk_.IsOpen()) return;
  const Membership& membership = overlay_.membership();
  const bool is_settled = membership_version_ != 0 && recorded_dataset_ == context_.options.dataset;
  const bool has_changed =
      (!is_settled || context_.now >= next_scan_time_) &&
      std::exchange(membership_version_, membership.GetVersion()) != membership.GetVersion();
  if (has_changed) {
    next_scan_time_ =
        context_.now +
        std::min(kScanDelayFactor * ComputeBatchingDelay(context_, membership) +
                     ComputeCheckpointScanInterval(CountLongestList(membership.ListReachable())),
                 kRefreshInterval);
    std::set<InputReference> inputs = ListHeldInputs(membership.ListReachable());
    if (std::exchange(peer_inputs_, inputs) != inputs) RequestRefresh();
  }
  if (recorded_dataset_ != context_.options.dataset) {
    const auto dataset = FindDatasetToRecord(agreed_step);
    if (std::exchange(recorded_dataset_, dataset) != dataset) RequestRefresh();
  }
  if (!is_listing_ && listed_pin_version_ != GetPinVersion()) RequestRefresh();
  if (!is_listing_ && context_.now >= next_refresh_time_) RefreshList();
  if (is_listing_) return;
  if (has_changed) SelectCopy();
  VerifyNextBlock();
}

}  // namespace farpipe
