#include "protocol/transfer/subscriber.h"

#include "protocol/transfer/deadline.h"

namespace farpipe {
namespace {

// Three times the bandwidth-delay product of 200 Mbit/s and 90 ms, because a lost packet delays the
// acknowledgements of all later chunks.
constexpr uint64_t kDataWindowBytes = uint64_t{8} << 20;
// Also bounds the memory of a subscriber whose disk is slower than the link.
constexpr uint64_t kBackgroundWindowBytes = uint64_t{4} << 20;
constexpr Duration kProbeInterval = milliseconds(500);

}  // namespace

Subscriber::Subscriber(Context& context, Overlay& overlay, const Packet& packet, uint64_t stream_id)
    : context_(context),
      overlay_(overlay),
      name_(packet.source),
      incarnation_(packet.incarnation),
      stream_id_(stream_id) {}

void Subscriber::OnSubscription(const Subscription& subscription,
                                std::vector<ObjectKey>& refused_keys) {
  if (subscription.sequence < sequence_) return;
  if (subscription.base_sequence && subscription.base_sequence != sequence_) return;
  const bool restarts = subscription.generation != generation_;
  std::map<ObjectKey, Transfer> previous_transfers;
  if (!subscription.base_sequence) {
    if (restarts || subscription.requests.empty()) streams_ = {};
    previous_transfers.swap(transfers_);
  }
  sequence_ = subscription.sequence;
  generation_ = subscription.generation;
  epoch_ = subscription.epoch;
  refresh_time_ = context_.now;

  for (const ObjectKey& key : subscription.ended_keys) transfers_.erase(key);
  for (const ObjectRequest& request : subscription.requests) {
    Transfer* previous = FindOrNull(previous_transfers, request.key);
    Transfer& transfer = transfers_[request.key];
    if (previous != nullptr && previous->request_id == request.id) {
      transfer = std::move(*previous);
      if (transfer.is_sent) GetStream(transfer.background).session_version.reset();
      if (restarts) transfer = {request.id, request.offset, transfer.reader, transfer.background};
    } else {
      transfer = {request.id, request.offset};
      transfer.is_relayed = request.is_replica_copy;
      if (request.recompute) refused_keys.push_back(request.key);
    }
  }
  std::erase_if(open_transfers_, [&](const auto& entry) {
    const Transfer* transfer = FindOrNull(transfers_, entry.second);
    return transfer == nullptr || !transfer->reader;
  });
}

void Subscriber::OnAck(const ChunkAck& ack) {
  if (generation_ != ack.generation) return;
  Stream& stream = GetStream(ack.background);
  stream.acknowledged_position =
      std::clamp(ack.position, stream.acknowledged_position, stream.position);
}

void Subscriber::OpenObjects(const ObjectOpener& open_object, std::set<ObjectKey>& missing) {
  site_.reset();
  const WorkerInfo* worker_info = overlay_.membership().FindReachable(name_);
  if (epoch_ != context_.epoch || worker_info == nullptr) return;
  site_ = worker_info->site;
  if (std::vector<WorkerName> gateways = overlay_.ListGateways(name_); gateways != gateways_) {
    gateways_ = std::move(gateways);
    // An immediate probe drains the old path, or finds what was lost on it.
    for (Stream& stream : streams_) stream.last_send_time = context_.now - kProbeInterval;
  }
  for (auto& [key, transfer] : transfers_) {
    if (transfer.is_sent || transfer.reader) continue;
    OpenedObject object = open_object(key);
    transfer.reader = std::move(object.reader);
    transfer.is_relayed |= transfer.reader && object.is_relayed;
    if (!transfer.reader) {
      missing.insert(key);
      continue;
    }
    transfer.background = key.kind == ObjectKind::kState ||
                          (key.kind == ObjectKind::kSum && key.step <= overlay_.GetAgreedStep());
    open_transfers_.emplace(ComputeDeadline(*context_.options.definition, key), key);
  }
}

// Chunks on two paths could overtake one another, which would restart the stream.
bool Subscriber::UpdateGateways(Stream& stream) {
  if (stream.gateways == gateways_) return true;
  if (stream.acknowledged_position < stream.position) return false;
  stream.gateways = gateways_;
  return true;
}

bool Subscriber::AwaitsSession(const Stream& stream) {
  return stream.gateways.empty() && overlay_.AwaitsSession(name_);
}

std::optional<uint64_t> Subscriber::FindSessionVersion(const Stream& stream) const {
  if (!stream.gateways.empty() || !gateways_.empty() || !overlay_.HasSession(name_))
    return std::nullopt;
  return overlay_.GetRouteVersion(name_);
}

std::optional<Subscriber::NextChunk> Subscriber::FindReadyChunk(bool background) {
  for (const auto& [deadline, key] : open_transfers_) {
    const Transfer& transfer = transfers_.at(key);
    if (transfer.background != background) continue;
    if (std::optional<ObjectPart> part = transfer.reader(transfer.offset)) {
      return {{{deadline, GetStream(background).last_send_time}, key, *std::move(part)}};
    }
  }
  return std::nullopt;
}

std::optional<Subscriber::NextChunk> Subscriber::FindNextChunk(bool background) {
  Stream& stream = GetStream(background);
  const uint64_t window_bytes = background ? kBackgroundWindowBytes : kDataWindowBytes;
  if (!UpdateGateways(stream) || stream.position - stream.acknowledged_position >= window_bytes) {
    return std::nullopt;
  }
  std::optional<NextChunk> next = FindReadyChunk(background);
  // A microbatch's message is cheaper to repeat than to delay.
  const bool is_large =
      next && (next->key.kind == ObjectKind::kSum || next->key.kind == ObjectKind::kState);
  return is_large && AwaitsSession(stream) ? std::nullopt : next;
}

size_t Subscriber::SendChunk(bool background, const ObjectPart& part, const ObjectKey& key,
                             LinkWindow* window) {
  Transfer& transfer = transfers_.at(key);
  Stream& stream = GetStream(background);
  // An offset past the end yields an empty chunk, which makes the subscriber start again.
  const uint64_t size = part.object_size;
  const uint64_t offset = std::min(transfer.offset, size);
  const int64_t deadline = ComputeDeadline(*context_.options.definition, key);
  Chunk chunk{generation_, background, stream.position, transfer.request_id,
              offset,      size,       stream_id_};
  size_t length = part.bytes.size();
  if (window != nullptr) {
    length = std::min(length, window->GetMaxChunkBytes());
    chunk.deadline = deadline;
    chunk.link_position = window->AddChunk(length);
  }
  const char* traffic_kind = transfer.is_relayed ? "relay" : GetObjectKindName(key.kind);
  const Stage stage = transfer.is_relayed ? key.GetConsumer() : key.GetProducer();
  context_.stage_counters[stage].sent_bytes[traffic_kind] += overlay_.SendChunk(
      name_, stream.gateways, chunk, part.bytes.GetSlice(0, length), traffic_kind);
  const std::optional<uint64_t> session_version = FindSessionVersion(stream);
  const bool has_one_route =
      stream.acknowledged_position == stream.position || stream.session_version == session_version;
  stream.session_version = has_one_route ? session_version : std::nullopt;
  stream.position += length;
  stream.last_send_time = context_.now;
  transfer.offset = offset + length;
  if (transfer.offset >= size) {
    transfer.reader = nullptr;
    transfer.is_sent = true;
    if (!transfer.is_relayed) context_.message_counter.CountObject(key, context_.stage_counters);
    open_transfers_.erase({deadline, key});
  }
  return length;
}

void Subscriber::SendProbeIfDue(bool background, LinkWindow* window) {
  Stream& stream = GetStream(background);
  if (context_.now < stream.last_send_time + kProbeInterval) return;
  // A session that is still open has lost nothing.
  const bool is_delivered = stream.acknowledged_position == stream.position ||
                            (!background && stream.session_version &&
                             stream.session_version == FindSessionVersion(stream));
  if (is_delivered && !FindReadyChunk(background)) return;
  UpdateGateways(stream);
  if (stream.position == 0 && AwaitsSession(stream)) return;
  stream.last_send_time = context_.now;
  overlay_.SendChunk(name_, stream.gateways,
                     {.generation = generation_,
                      .background = background,
                      .position = stream.position,
                      .stream_id = stream_id_,
                      .link_position = window != nullptr ? window->AddChunk(0) : 0},
                     {}, "control");
  if (background) overlay_.SendThroughGateways(name_, ChunkBacklog{generation_});
}

}  // namespace farpipe
