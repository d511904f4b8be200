#include "protocol/transfer/subscriber.h"

namespace farpipe {
namespace {

// Three times the bandwidth-delay product of 200 Mbit/s and 90 ms, because a lost packet delays the
// acknowledgements of all later chunks.
constexpr uint64_t kDataWindowBytes = uint64_t{8} << 20;
// Also bounds the memory of a subscriber whose disk is slower than the link.
constexpr uint64_t kBackgroundWindowBytes = uint64_t{4} << 20;
constexpr Duration kProbeInterval = milliseconds(500);

bool IsState(const ObjectKey& key) { return key.kind == ObjectKind::kState; }

const char* GetTrafficKind(const Context& context, const ObjectKey& key) {
  const bool is_output_boundary = key.stage == context.options.stage;
  switch (key.kind) {
    case ObjectKind::kActivation:
      return is_output_boundary ? "activation" : "relay";
    case ObjectKind::kCodec:
      return is_output_boundary ? "codec" : "relay";
    case ObjectKind::kGradient:
      return is_output_boundary ? "relay" : "gradient";
    case ObjectKind::kFeedback:
      return is_output_boundary ? "relay" : "feedback";
    case ObjectKind::kValidation:
      return "validation";
    case ObjectKind::kSum:
      return "sum";
    case ObjectKind::kState:
      break;
  }
  return "state";
}

}  // namespace

uint64_t Subscriber::GetFreeBytes(bool background) {
  const Stream& stream = GetStream(background);
  if (stream.is_draining) return 0;
  const uint64_t window_bytes = background ? kBackgroundWindowBytes : kDataWindowBytes;
  return window_bytes - std::min(stream.position - stream.acknowledged_position, window_bytes);
}

Subscriber::Subscriber(Context& context, Overlay& overlay, const Packet& packet, uint64_t stream_id)
    : context_(context),
      overlay_(overlay),
      name_(packet.source),
      incarnation_(packet.incarnation),
      stream_id_(stream_id) {}

void Subscriber::OnSubscription(const Subscription& subscription,
                                std::vector<ObjectKey>& refused_keys) {
  if (subscription.sequence < sequence_) return;
  const bool restarts = subscription.generation != generation_;
  if (restarts || subscription.requests.empty()) streams_ = {};
  sequence_ = subscription.sequence;
  generation_ = subscription.generation;
  epoch_ = subscription.epoch;
  refresh_time_ = context_.now;

  std::map<ObjectKey, Transfer> transfers;
  for (const ObjectRequest& request : subscription.requests) {
    Transfer* previous = FindOrNull(transfers_, request.key);
    Transfer& transfer = transfers[request.key];
    if (previous != nullptr && previous->request_id == request.id) {
      transfer = std::move(*previous);
      if (restarts) transfer = {request.id, request.offset, std::move(transfer.reader)};
    } else {
      transfer = {request.id, request.offset};
      if (request.recompute) refused_keys.push_back(request.key);
    }
  }
  transfers_ = std::move(transfers);
}

std::optional<DelaySample> Subscriber::OnAck(const ChunkAck& ack) {
  if (generation_ != ack.generation) return std::nullopt;
  Stream& stream = GetStream(ack.background);
  stream.acknowledged_position =
      std::clamp(ack.position, stream.acknowledged_position, stream.position);
  if (stream.acknowledged_position == stream.position) stream.is_draining = false;
  Time send_time{};
  uint64_t size_bytes = 0;
  for (std::deque<CreditedChunk>& chunks = stream.credited_chunks;
       !chunks.empty() && chunks.front().end_position <= ack.position; chunks.pop_front()) {
    send_time = chunks.front().send_time;
    size_bytes += chunks.front().size_bytes;
  }
  SendChunksWithoutCredit();
  if (size_bytes == 0) return std::nullopt;
  return DelaySample{queueing_.EstimateQueueingMs(send_time, ack.receive_time_ms),
                     ConvertToMilliseconds(context_.now - send_time), size_bytes};
}

void Subscriber::Serve(const ObjectOpener& open_object, std::set<ObjectKey>& missing) {
  remote_site_.reset();
  const Presence* presence = overlay_.membership().FindReachable(name_);
  if (epoch_ != context_.epoch || presence == nullptr) return;
  if (presence->site != context_.options.site) remote_site_ = presence->site;
  for (auto& [key, transfer] : transfers_) {
    if (transfer.is_sent || transfer.reader) continue;
    transfer.reader = open_object(key);
    if (!transfer.reader) missing.insert(key);
  }
  SendChunksWithoutCredit();
  for (const bool background : {false, true}) SendProbe(background);
}

uint64_t Subscriber::CountWaitingBytes(const Transfer& transfer) const {
  if (!remote_site_ || !transfer.reader) return 0;
  const std::optional<ObjectPart> part = transfer.reader(transfer.offset);
  return part && NeedsCredit(transfer, *part) ? part->object_size - transfer.offset : 0;
}

bool Subscriber::IsWaitingForCredit(bool background) const {
  return std::any_of(transfers_.begin(), transfers_.end(), [&](const auto& entry) {
    return IsState(entry.first) == background && CountWaitingBytes(entry.second) > 0;
  });
}

bool Subscriber::NeedsCredit(const Transfer& transfer, const ObjectPart& part) const {
  return remote_site_ && part.object_size > context_.options.thresholds.max_uncredited_bytes &&
         transfer.offset < part.object_size;
}

void Subscriber::SendChunk(const ObjectKey& key, Transfer& transfer, ObjectPart part) {
  Stream& stream = GetStream(IsState(key));
  const bool uses_credit = NeedsCredit(transfer, part);
  // An offset past the end yields an empty chunk, which makes the subscriber start again.
  const uint64_t size = part.object_size;
  const uint64_t offset = std::min(transfer.offset, size);
  const uint64_t length = part.bytes.size();
  overlay_.SendChunk(name_, stream.gateways,
                     {generation_, IsState(key), stream.position, transfer.request_id, offset, size,
                      stream_id_, uses_credit},
                     std::move(part.bytes), GetTrafficKind(context_, key));
  stream.position += length;
  stream.last_send_time = context_.now;
  if (uses_credit) stream.credited_chunks.push_back({stream.position, length, context_.now});
  transfer.offset = offset + length;
  if (transfer.offset == size) transfer = {transfer.request_id, size, {}, true};
}

void Subscriber::SendChunksWithoutCredit() {
  for (auto& [key, transfer] : transfers_) {
    while (transfer.reader && GetFreeBytes(IsState(key)) > 0) {
      std::optional<ObjectPart> part = transfer.reader(transfer.offset);
      if (!part || NeedsCredit(transfer, *part)) break;
      SendChunk(key, transfer, std::move(*part));
    }
  }
}

void Subscriber::SendProbe(bool background) {
  Stream& stream = GetStream(background);
  if (context_.now < stream.last_send_time + kProbeInterval) return;
  const bool is_state_waiting = background && IsWaitingForCredit(true);
  if (stream.acknowledged_position == stream.position && !is_state_waiting) return;
  stream.last_send_time = context_.now;
  overlay_.SendChunk(name_, stream.gateways,
                     {.generation = generation_,
                      .background = background,
                      .position = stream.position,
                      .stream_id = stream_id_},
                     {}, "control");
  if (background) overlay_.Send(name_, ChunkBacklog{generation_});
}

// Chunks on two paths could overtake one another, which would restart the stream.
void Subscriber::SelectGateways(Stream& stream, const LinkCredit& credit) {
  std::vector<WorkerName> gateways = credit.ListGateways();
  std::erase(gateways, name_);
  if (gateways == stream.gateways) return;
  stream.is_draining = stream.acknowledged_position < stream.position;
  if (!stream.is_draining) stream.gateways = std::move(gateways);
}

// A stream with an overdue chunk neither holds credit nor asks for more, so a subscriber that has
// stopped does not block the link.
uint64_t Subscriber::CollectWaiting(bool background, const LinkCredit& credit,
                                    std::vector<WaitingTransfer>& waiting) {
  Stream& stream = GetStream(background);
  const std::deque<CreditedChunk>& chunks = stream.credited_chunks;
  if (!chunks.empty() && context_.now > chunks.front().send_time + credit.GetChunkTimeout())
    return 0;
  const auto first_index = std::ssize(waiting);
  for (const auto& [key, transfer] : transfers_) {
    const uint64_t size_bytes = IsState(key) == background ? CountWaitingBytes(transfer) : 0;
    if (size_bytes == 0) continue;
    waiting.push_back({{ComputeDeadline(*context_.options.definition, key), size_bytes},
                       this,
                       &key,
                       stream.last_send_time});
  }
  if (std::ssize(waiting) > first_index) SelectGateways(stream, credit);
  std::stable_sort(waiting.begin() + first_index, waiting.end(),
                   [](const WaitingTransfer& left, const WaitingTransfer& right) {
                     return left.pending.deadline < right.pending.deadline;
                   });
  uint64_t free_bytes = GetFreeBytes(background);
  auto entry = waiting.begin() + first_index;
  for (; entry != waiting.end() && free_bytes > 0; ++entry) {
    entry->pending.size_bytes = std::min(entry->pending.size_bytes, free_bytes);
    free_bytes -= entry->pending.size_bytes;
  }
  waiting.erase(entry, waiting.end());
  uint64_t in_flight_bytes = 0;
  for (const CreditedChunk& chunk : chunks) in_flight_bytes += chunk.size_bytes;
  return in_flight_bytes;
}

void Subscriber::SendCreditedChunks(const ObjectKey& key, uint64_t size_bytes,
                                    const LinkCredit& credit) {
  Transfer& transfer = transfers_.at(key);
  while (size_bytes > 0 && transfer.reader) {
    std::optional<ObjectPart> part = transfer.reader(transfer.offset);
    if (!part) return;
    const auto length =
        std::min<uint64_t>({size_bytes, part->bytes.size(), credit.GetChunkBytes()});
    size_bytes -= length;
    SendChunk(key, transfer, {part->bytes.GetSlice(0, length), part->object_size});
  }
}

}  // namespace farpipe
