#include "protocol/transfer/subscriber.h"

#include "protocol/transfer/deadline.h"

namespace farpipe {
namespace {

// Three times the bandwidth-delay product of 200 Mbit/s and 90 ms, because a lost packet delays the
// acknowledgements of all later chunks.
constexpr uint64_t kDataWindowBytes = uint64_t{8} << 20;
// Also bounds the memory of a subscriber whose disk is slower than the link.
constexpr uint64_t kBackgroundWindowBytes = uint64_t{4} << 20;
// The gateway's credit covers only the first link of a detour, so this bounds what waits for the
// second. A message is on each of the two links for a part of its round trip.
constexpr size_t kDetourWindowObjectCount = 3;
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
      if (transfer.is_sent) GetStream(transfer.stream_kind).session_version.reset();
      if (!restarts) continue;
      if (transfer.stream_kind == StreamKind::kDetour) transfer.stream_kind = StreamKind::kData;
      transfer = {request.id, request.offset, transfer.reader, transfer.stream_kind};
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
  UpdatePoolUse(transfers_, &decltype(transfers_)::value_type::first, uses_pool_);
}

void Subscriber::OnAck(const ChunkAck& ack) {
  if (generation_ != ack.generation) return;
  Stream& stream = GetStream(ack.GetStreamKind());
  stream.acknowledged_position =
      std::clamp(ack.position, stream.acknowledged_position, stream.position);
  std::erase_if(stream.end_positions,
                [&](uint64_t position) { return position <= stream.acknowledged_position; });
}

void Subscriber::SetPaths(Path path, Path detour_path) {
  if (path != path_ || detour_path != detour_path_) {
    path_ = std::move(path);
    detour_path_ = std::move(detour_path);
    // An immediate probe drains the old path, or finds what was lost on it.
    for (Stream& stream : streams_) stream.last_send_time = context_.now - kProbeInterval;
  }
  // What has begun on a detour that has ended continues on the link.
  if (GetStream(StreamKind::kDetour).position == 0 || !GetRelaySite().empty() ||
      !UpdatePath(StreamKind::kDetour)) {
    return;
  }
  for (auto& [key, transfer] : transfers_) {
    if (transfer.stream_kind == StreamKind::kDetour) transfer.stream_kind = StreamKind::kData;
  }
}

void Subscriber::OpenObjects(const ObjectOpener& open_object, std::set<ObjectKey>& missing) {
  site_.reset();
  const WorkerInfo* worker_info = overlay_.membership().FindReachable(name_);
  if (epoch_ != context_.epoch || worker_info == nullptr) return;
  site_ = worker_info->site;
  const WorkerName* producer = uses_pool_ ? &context_.GetName() : nullptr;
  const std::string& relay_site = overlay_.FindRelaySite(*site_);
  SetPaths({overlay_.ListGateways(name_, producer)},
           {overlay_.membership().gateways().ListPath(relay_site), relay_site});
  for (auto& [key, transfer] : transfers_) {
    if (transfer.is_sent || transfer.reader) continue;
    OpenedObject object = open_object(key);
    transfer.reader = std::move(object.reader);
    transfer.is_relayed |= transfer.reader && object.is_relayed;
    if (!transfer.reader) {
      missing.insert(key);
      continue;
    }
    const bool is_background_sum = ContainsValue(worker_info->standby_stages, key.stage) ||
                                   key.step <= overlay_.GetAgreedStep();
    const bool is_background =
        key.kind == ObjectKind::kState || (key.kind == ObjectKind::kSum && is_background_sum);
    if (transfer.stream_kind != StreamKind::kDetour) {
      transfer.stream_kind = is_background ? StreamKind::kBackground : StreamKind::kData;
    }
    open_transfers_.emplace(ComputeDeadline(*context_.options.definition, key), key);
  }
}

void Subscriber::CloseObjects(const std::function<bool(const ObjectKey&)>& should_close) {
  std::erase_if(open_transfers_, [&](const auto& entry) {
    if (!should_close(entry.second)) return false;
    transfers_.at(entry.second).reader = nullptr;
    return true;
  });
}

// Chunks on two paths could overtake one another, which would restart the stream.
bool Subscriber::UpdatePath(StreamKind kind) {
  Stream& stream = GetStream(kind);
  const Path& path = kind == StreamKind::kDetour ? detour_path_ : path_;
  if (stream.path == path) return true;
  if (stream.acknowledged_position < stream.position) return false;
  stream.path = path;
  return true;
}

bool Subscriber::AwaitsSession(const Stream& stream) {
  return stream.path.gateways.empty() && overlay_.AwaitsSession(name_);
}

std::optional<uint64_t> Subscriber::FindSessionVersion(const Stream& stream) const {
  if (!stream.path.gateways.empty() || UsesGateways() || !overlay_.HasSession(name_))
    return std::nullopt;
  return overlay_.GetRouteVersion(name_);
}

bool Subscriber::MayStartDetour(const ObjectKey& key, const Transfer& transfer) {
  return transfer.offset == 0 &&
         (key.kind == ObjectKind::kActivation || key.kind == ObjectKind::kGradient ||
          key.kind == ObjectKind::kValidation) &&
         GetStream(StreamKind::kDetour).end_positions.size() < kDetourWindowObjectCount;
}

std::optional<Subscriber::NextChunk> Subscriber::FindReadyChunk(StreamKind kind) {
  if (kind == StreamKind::kDetour && GetRelaySite().empty()) return std::nullopt;
  for (const auto& [deadline, key] : open_transfers_) {
    const Transfer& transfer = transfers_.at(key);
    if (transfer.stream_kind != kind &&
        (kind != StreamKind::kDetour || !MayStartDetour(key, transfer))) {
      continue;
    }
    if (std::optional<ObjectPart> part = transfer.reader(transfer.offset)) {
      return {{{deadline, GetStream(kind).last_send_time}, key, *std::move(part)}};
    }
  }
  return std::nullopt;
}

std::optional<Subscriber::NextChunk> Subscriber::FindNextChunk(StreamKind kind) {
  Stream& stream = GetStream(kind);
  const uint64_t window_bytes =
      kind == StreamKind::kBackground ? kBackgroundWindowBytes : kDataWindowBytes;
  if (!UpdatePath(kind) || stream.position - stream.acknowledged_position >= window_bytes) {
    return std::nullopt;
  }
  std::optional<NextChunk> next = FindReadyChunk(kind);
  // A microbatch's message is cheaper to repeat than to delay.
  const bool is_large =
      next && (next->key.kind == ObjectKind::kSum || next->key.kind == ObjectKind::kDirection ||
               next->key.kind == ObjectKind::kState);
  return is_large && AwaitsSession(stream) ? std::nullopt : next;
}

size_t Subscriber::SendChunk(StreamKind kind, const ObjectPart& part, const ObjectKey& key,
                             LinkWindow* window) {
  Transfer& transfer = transfers_.at(key);
  Stream& stream = GetStream(kind);
  // An offset past the end yields an empty chunk, which makes the subscriber start again.
  const uint64_t size = part.object_size;
  const uint64_t offset = std::min(transfer.offset, size);
  const int64_t deadline = ComputeDeadline(*context_.options.definition, key);
  Chunk chunk{.generation = generation_,
              .background = kind == StreamKind::kBackground,
              .position = stream.position,
              .request_id = transfer.request_id,
              .offset = offset,
              .object_size = size,
              .stream_id = stream_id_,
              .relay_site = stream.path.relay_site};
  transfer.stream_kind = kind;
  size_t length = part.bytes.size();
  if (window != nullptr) {
    length = std::min(length, window->GetMaxChunkBytes());
    chunk.deadline = deadline;
    chunk.link_position = window->AddChunk(length);
  }
  const char* traffic_kind = transfer.is_relayed ? "relay" : GetObjectKindName(key.kind);
  const Stage stage = transfer.is_relayed ? key.GetConsumer() : key.GetProducer();
  context_.stage_counters[stage].sent_bytes[traffic_kind] += overlay_.SendChunk(
      name_, stream.path.gateways, chunk, part.bytes.GetSlice(0, length), traffic_kind);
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
    if (kind == StreamKind::kDetour) stream.end_positions.push_back(stream.position);
    if (!transfer.is_relayed) context_.message_counter.CountObject(key, context_.stage_counters);
    open_transfers_.erase({deadline, key});
  }
  return length;
}

void Subscriber::SendProbeIfDue(StreamKind kind, LinkWindow* window) {
  const bool background = kind == StreamKind::kBackground;
  Stream& stream = GetStream(kind);
  if (context_.now < stream.last_send_time + kProbeInterval) return;
  // A session that is still open has lost nothing.
  const bool is_delivered = stream.acknowledged_position == stream.position ||
                            (!background && stream.session_version &&
                             stream.session_version == FindSessionVersion(stream));
  if (is_delivered && !FindReadyChunk(kind)) return;
  UpdatePath(kind);
  if (stream.position == 0 && AwaitsSession(stream)) return;
  stream.last_send_time = context_.now;
  overlay_.SendChunk(name_, stream.path.gateways,
                     {.generation = generation_,
                      .background = background,
                      .position = stream.position,
                      .stream_id = stream_id_,
                      .link_position = window != nullptr ? window->AddChunk(0) : 0,
                      .relay_site = stream.path.relay_site},
                     {}, "control");
  if (background)
    overlay_.SendThroughGateways(name_, /*producer=*/nullptr, ChunkBacklog{generation_});
}

}  // namespace farpipe
