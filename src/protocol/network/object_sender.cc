#include "protocol/network/object_sender.h"

namespace farpipe {
namespace {

// Above the bandwidth-delay product of 200 Mbit/s and 90 ms, plus one acknowledgement interval.
constexpr uint64_t kWindowBytes = uint64_t{4} << 20;
constexpr Duration kProbeInterval = milliseconds(500);

}  // namespace

ObjectPart GetObjectPart(const SharedBytes& object, uint64_t offset, size_t max_size_bytes) {
  const size_t start = std::min(offset, object.size());
  return {object.GetSlice(start,
                          std::min({max_size_bytes, kMaxFramePayloadBytes, object.size() - start})),
          object.size()};
}

ObjectReader CreateMemoryReader(SharedBytes object) {
  if (object.empty()) return nullptr;
  return [object = std::move(object)](uint64_t offset) { return GetObjectPart(object, offset); };
}

void ObjectSender::OnSubscription(const Packet& packet, const Subscription& subscription) {
  Subscriber& subscriber = subscribers_[packet.source];
  if (subscriber.incarnation != packet.incarnation) {
    subscriber = {packet.incarnation, context_.options.incarnation + ++subscriber_count_};
  }
  if (subscription.sequence < subscriber.sequence) return;
  const bool restarts = subscription.generation != subscriber.generation;
  if (restarts || subscription.requests.empty()) subscriber.streams = {};
  subscriber.sequence = subscription.sequence;
  subscriber.generation = subscription.generation;
  subscriber.epoch = subscription.epoch;
  subscriber.refresh_time = context_.now;

  std::map<ObjectKey, Transfer> transfers;
  for (const ObjectRequest& request : subscription.requests) {
    Transfer* previous = FindOrNull(subscriber.transfers, request.key);
    Transfer& transfer = transfers[request.key];
    if (previous != nullptr && previous->request_id == request.id) {
      transfer = std::move(*previous);
      if (restarts) transfer = {request.id, request.offset, std::move(transfer.reader)};
    } else {
      transfer = {request.id, request.offset};
      if (request.recompute) refused_keys_.push_back(request.key);
    }
  }
  subscriber.transfers = std::move(transfers);
}

void ObjectSender::OnAck(const WorkerName& name, const ChunkAck& ack) {
  Subscriber* subscriber = FindOrNull(subscribers_, name);
  if (subscriber == nullptr || subscriber->generation != ack.generation) return;
  Stream& stream = subscriber->streams[ack.background ? 1 : 0];
  stream.acknowledged_position =
      std::clamp(ack.position, stream.acknowledged_position, stream.position);
  SendChunks(name, *subscriber);
}

std::set<ObjectKey> ObjectSender::Serve(
    const std::function<ObjectReader(const ObjectKey&)>& open_object) {
  std::erase_if(subscribers_, [&](const auto& entry) {
    return context_.now > entry.second.refresh_time + kMessageLifetime;
  });
  std::set<ObjectKey> missing;
  for (auto& [name, subscriber] : subscribers_) {
    if (subscriber.epoch != context_.epoch) continue;
    if (overlay_.membership().FindReachable(name) == nullptr) continue;
    for (auto& [key, transfer] : subscriber.transfers) {
      if (transfer.is_sent || transfer.reader) continue;
      transfer.reader = open_object(key);
      if (!transfer.reader) missing.insert(key);
    }
    SendChunks(name, subscriber);
  }
  return missing;
}

void ObjectSender::SendChunks(const WorkerName& name, Subscriber& subscriber) {
  for (auto& [key, transfer] : subscriber.transfers) {
    const bool background = key.kind == ObjectKind::kState;
    Stream& stream = subscriber.streams[background ? 1 : 0];
    while (transfer.reader && stream.position - stream.acknowledged_position < kWindowBytes) {
      std::optional<ObjectPart> part = transfer.reader(transfer.offset);
      if (!part) break;
      // An offset past the end yields an empty chunk, which makes the subscriber start again.
      const uint64_t size = part->object_size;
      const uint64_t offset = std::min(transfer.offset, size);
      const uint64_t length = part->bytes.size();
      overlay_.SendChunk(name,
                         {subscriber.generation, background, stream.position, transfer.request_id,
                          offset, size, subscriber.stream_id},
                         std::move(part->bytes), GetTrafficKind(key));
      stream.position += length;
      stream.last_send_time = context_.now;
      transfer.offset = offset + length;
      if (transfer.offset == size) transfer = {transfer.request_id, size, {}, true};
    }
  }
  for (const bool background : {false, true}) {
    Stream& stream = subscriber.streams[background ? 1 : 0];
    if (stream.acknowledged_position < stream.position &&
        context_.now >= stream.last_send_time + kProbeInterval) {
      stream.last_send_time = context_.now;
      overlay_.SendChunk(name,
                         {.generation = subscriber.generation,
                          .background = background,
                          .position = stream.position,
                          .stream_id = subscriber.stream_id},
                         {}, "control");
      if (background) overlay_.Send(name, ChunkBacklog{subscriber.generation});
    }
  }
}

const char* ObjectSender::GetTrafficKind(const ObjectKey& key) const {
  const bool is_output_boundary = key.stage == context_.options.stage;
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

}  // namespace farpipe
