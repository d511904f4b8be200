#include "protocol/storage/state_fetcher.h"

namespace farpipe {
namespace {

constexpr Duration kMinDonorTimeout = seconds(2);
constexpr Duration kMaxDonorTimeout = seconds(60);

}  // namespace

SharedBytes StateFetcher::Fetch(const StateSource& source) {
  const StateInfo& info = source.info;
  if (archive_.HasFile(info.digest) && !disk_.IsHung()) return archive_.Load(info.digest);
  Transfer& transfer = transfers_[{
      .step = info.step, .kind = ObjectKind::kState, .stage = info.stage, .digest = info.digest}];
  transfer.source = source;
  transfer.is_requested = true;
  return transfer.bytes;
}

void StateFetcher::OnObject(const ReceivedObject& object) {
  Transfer* transfer = FindOrNull(transfers_, object.key);
  if (transfer == nullptr) return;
  const StateInfo& info = transfer->source.info;
  if (ComputeDigest(object.bytes.span()) == info.digest) {
    transfer->bytes = object.bytes;
    context_.RecordStateEvent(EventKind::kLoad, info, object.source);
  } else {
    context_.RecordStateEvent(EventKind::kRefuse, info,
                              fmt::format("the state from {} has another digest", object.source));
    transfer->last_progress_time = context_.now - 2 * kMaxDonorTimeout;
    transfer->received_size = 0;
  }
}

void StateFetcher::SelectDonor(Transfer& transfer, size_t received_size) const {
  const std::vector<WorkerName>& donors = transfer.source.donors;
  // Leaving a donor behind a congested link would send the same bytes over that link again.
  const bool has_backlog = receiver_.HasBacklog(transfer.donor);
  if (std::exchange(transfer.received_size, received_size) != received_size || has_backlog) {
    transfer.last_progress_time = transfer.last_arrival_time = context_.now;
  }
  // A donor that has begun keeps the bytes in memory, even if it has deleted its checkpoint since.
  const auto current = std::find(donors.begin(), donors.end(), transfer.donor);
  const bool is_usable = current != donors.end() || received_size > 0 || has_backlog;
  if (is_usable && context_.now <= transfer.last_progress_time + transfer.timeout) return;
  if (donors.empty()) return;
  const bool has_next = current != donors.end() && current + 1 != donors.end();
  transfer.donor = has_next ? *(current + 1) : donors.front();
  transfer.last_progress_time = context_.now;
  // The timeout grows, because a donor may need long to read a large checkpoint.
  transfer.timeout = std::clamp(2 * transfer.timeout, kMinDonorTimeout, kMaxDonorTimeout);
}

std::vector<Digest> StateFetcher::ListIncomingStates() const {
  std::vector<Digest> digests;
  for (const auto& [key, transfer] : transfers_) {
    if (!transfer.bytes.empty() || context_.now < transfer.last_arrival_time + kMessageLifetime) {
      digests.push_back(transfer.source.info.digest);
    }
  }
  return digests;
}

void StateFetcher::AddRequests(ObjectSources& requests) {
  std::erase_if(transfers_, [](const auto& entry) { return !entry.second.is_requested; });
  for (auto& [key, transfer] : transfers_) {
    transfer.is_requested = false;
    if (!transfer.bytes.empty()) continue;
    SelectDonor(transfer, receiver_.GetReceivedSize(key));
    if (!transfer.donor.empty()) requests[key] = transfer.donor;
  }
}

}  // namespace farpipe
