#include "protocol/storage/state_fetcher.h"

namespace farpipe {
namespace {

constexpr Duration kMinSourceWorkerTimeout = seconds(2);
constexpr Duration kMaxSourceWorkerTimeout = seconds(60);
// A partial copy outlasts its order, which lapses with every change of leader.
constexpr Duration kPartialCopyLifetime = seconds(30);

}  // namespace

uint64_t StateFetcher::Transfer::GetReceivedSize() const {
  if (write) return write->GetAppendedSize();
  return assembly ? assembly->GetAppendedSize() : 0;
}

void StateFetcher::Transfer::DiscardChunks() {
  if (write) write->Close(StateWrite::Status::kCancelled);
  write.reset();
  assembly.reset();
  is_verified = false;
}

StateFetcher::Transfer& StateFetcher::RequestTransfer(const StateSource& source, bool is_copy) {
  Transfer& transfer = transfers_[GetStateKey(source.info)];
  if (std::exchange(transfer.is_copy, is_copy) != is_copy) transfer.DiscardChunks();
  transfer.source = source;
  transfer.is_requested = true;
  transfer.request_time = context_.now;
  return transfer;
}

SharedBytes StateFetcher::Fetch(const StateSource& source, uint64_t max_size_bytes) {
  if (checkpoint_manager_.HasFile(source.info.digest) && !disk_.IsHung()) {
    return loader_.Load(source.info.digest);
  }
  Transfer& transfer = RequestTransfer(source, false);
  transfer.max_size_bytes = max_size_bytes;
  CheckResult(transfer);
  return transfer.is_verified ? transfer.assembly->GetBytes() : SharedBytes();
}

void StateFetcher::Copy(const StateSource& source) {
  const Transfer* existing = FindOrNull(transfers_, GetStateKey(source.info));
  if ((existing != nullptr && existing->is_requested) || !checkpoint_manager_.IsNeeded(source.info))
    return;
  RequestTransfer(source, true).max_size_bytes = UINT64_MAX;
}

std::shared_ptr<StateWrite> StateFetcher::CopyFile(const StateSource& source, uint64_t size_bytes) {
  Transfer& transfer = RequestTransfer(source, true);
  transfer.is_file = true;
  transfer.max_size_bytes = size_bytes;
  return transfer.write;
}

uint64_t StateFetcher::GetReceivedSize(const ObjectKey& key) const {
  const Transfer* transfer = FindOrNull(transfers_, key);
  return transfer != nullptr ? transfer->GetReceivedSize() : 0;
}

bool StateFetcher::IsBacklogged(const ObjectKey& key) const {
  const Transfer* transfer = FindOrNull(transfers_, key);
  return transfer != nullptr && transfer->write &&
         transfer->write->GetQueuedSize() > 2 * context_.options.GetTransferBlockBytes();
}

void StateFetcher::AppendChunk(const ObjectKey& key, uint64_t object_size,
                               const SharedBytes& bytes) {
  Transfer* transfer = FindOrNull(transfers_, key);
  if (transfer == nullptr) return;
  const StateInfo& info = transfer->source.info;
  if (object_size > transfer->max_size_bytes) {
    throw Error("the state of stage {} has {} bytes, above the model's {}", info.stage, object_size,
                transfer->max_size_bytes);
  }
  if (transfer->GetReceivedSize() == 0) {
    transfer->state_size_bytes = object_size;
    if (transfer->is_file) {
      transfer->write = std::make_shared<StateWrite>(CheckpointHeader{{info}, object_size},
                                                     StateOrigin::kReceived);
    } else if (transfer->is_copy) {
      transfer->write = checkpoint_manager_.BeginCopy(info, object_size);
    } else {
      transfer->assembly = std::make_shared<StateAssembly>(context_, info.step, object_size);
    }
  } else if (object_size != transfer->state_size_bytes) {
    return transfer->DiscardChunks();
  }
  transfer->last_progress_time = transfer->last_arrival_time = context_.now;
  if (transfer->assembly) return transfer->assembly->Append(bytes.span());
  const size_t block_bytes = context_.options.GetTransferBlockBytes();
  const bool had_block = transfer->write->HasBlock(block_bytes);
  transfer->write->Append(bytes);
  context_.has_completion |= !had_block && transfer->write->HasBlock(block_bytes);
}

void StateFetcher::DiscardChunks(const ObjectKey& key) {
  if (Transfer* transfer = FindOrNull(transfers_, key)) transfer->DiscardChunks();
}

void StateFetcher::CheckResult(Transfer& transfer) {
  using Status = StateWrite::Status;
  const StateInfo& info = transfer.source.info;
  Status status = transfer.write ? transfer.write->status() : Status::kOpen;
  if (transfer.assembly && transfer.assembly->digest()) {
    status = transfer.assembly->digest() == info.digest ? Status::kSaved : Status::kRefused;
  }
  if (status == Status::kOpen || transfer.is_verified) return;
  if (status == Status::kSaved) {
    transfer.is_verified = true;
    if (!transfer.is_file)
      context_.RecordStateEvent(EventKind::kLoad, info, transfer.source_worker);
    return;
  }
  transfer.DiscardChunks();
  if (status != Status::kRefused) return;
  if (!transfer.is_file) {
    context_.RecordStateEvent(
        EventKind::kRefuse, info,
        fmt::format("the state from {} has another digest", transfer.source_worker));
  }
  transfer.last_progress_time = context_.now - 2 * kMaxSourceWorkerTimeout;
}

bool StateFetcher::IsAbandoned(const Transfer& transfer) const {
  if (!transfer.write) return !transfer.is_requested;
  if (transfer.is_file) return transfer.is_verified || !transfer.is_requested;
  return transfer.is_verified || !checkpoint_manager_.IsNeeded(transfer.source.info) ||
         context_.now > transfer.request_time + kPartialCopyLifetime;
}

void StateFetcher::SelectSourceWorker(Transfer& transfer, bool has_backlog) const {
  const std::vector<WorkerName>& source_workers = transfer.source.source_workers;
  // Leaving a source worker behind a congested link would send the same bytes over that link again.
  if (has_backlog) transfer.last_progress_time = transfer.last_arrival_time = context_.now;
  // A source worker that has begun keeps the state, even if it no longer reports it.
  const auto current =
      std::find(source_workers.begin(), source_workers.end(), transfer.source_worker);
  const bool is_usable =
      current != source_workers.end() || transfer.GetReceivedSize() > 0 || has_backlog;
  if (is_usable && context_.now <= transfer.last_progress_time + transfer.timeout) return;
  if (source_workers.empty()) return;
  const bool has_next = current != source_workers.end() && current + 1 != source_workers.end();
  transfer.source_worker = has_next ? *(current + 1) : source_workers.front();
  transfer.last_progress_time = context_.now;
  // The timeout grows, because every source worker may be slow to begin.
  transfer.timeout =
      std::clamp(2 * transfer.timeout, kMinSourceWorkerTimeout, kMaxSourceWorkerTimeout);
}

bool StateFetcher::IsFetching() const {
  return std::any_of(transfers_.begin(), transfers_.end(),
                     [](const auto& entry) { return !entry.second.is_copy; });
}

bool StateFetcher::HasSlowCopy(Stage stage) const {
  const Duration timeout = milliseconds(context_.options.settings.disk_timeout_ms);
  return std::any_of(transfers_.begin(), transfers_.end(), [&](const auto& entry) {
    return entry.first.stage == stage && !entry.second.is_file &&
           entry.second.backlog_duration > timeout;
  });
}

std::vector<Digest> StateFetcher::ListIncomingStates() const {
  std::vector<Digest> digests;
  for (const auto& [key, transfer] : transfers_) {
    if (transfer.is_file) continue;
    if (transfer.IsReceived() || context_.now < transfer.last_arrival_time + kMessageLifetime) {
      digests.push_back(transfer.source.info.digest);
    }
  }
  return digests;
}

// A source worker divides its disk and link among all transfers, so they would all end last.
bool StateFetcher::WouldDelayFetch(const Transfer& transfer) const {
  return transfer.is_copy && std::ranges::any_of(transfers_, [&](const auto& entry) {
           const Transfer& other = entry.second;
           return !other.is_copy && !other.IsReceived() &&
                  other.source_worker == transfer.source_worker;
         });
}

void StateFetcher::AddRequests(const ObjectReceiver& receiver, ObjectSources& requests) {
  const Duration elapsed = context_.now - std::exchange(previous_round_time_, context_.now);
  for (auto entry = transfers_.begin(); entry != transfers_.end();) {
    auto& [key, transfer] = *entry;
    CheckResult(transfer);
    if (IsAbandoned(transfer)) {
      transfer.DiscardChunks();
      entry = transfers_.erase(entry);
      continue;
    }
    if (IsBacklogged(key)) transfer.backlog_duration += elapsed;
    const bool can_begin = !transfer.is_copy || transfer.write || disk_.IsRetryDue();
    if (std::exchange(transfer.is_requested, false) && !transfer.IsReceived() && can_begin) {
      SelectSourceWorker(transfer, receiver.HasBacklog(transfer.source_worker));
      if (!transfer.source_worker.empty() && !WouldDelayFetch(transfer)) {
        requests[key] = transfer.source_worker;
      }
    }
    ++entry;
  }
}

}  // namespace farpipe
