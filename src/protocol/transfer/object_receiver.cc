#include "protocol/transfer/object_receiver.h"

namespace farpipe {
namespace {

constexpr uint64_t kAcknowledgeEveryBytes = uint64_t{512} << 10;
// Inside a site, three quarters of the data stream's window suffice, and a small packet costs as
// much CPU time as ten full ones (journal/traffic-cpu-time.md).
constexpr uint64_t kLocalAcknowledgeEveryBytes = uint64_t{2} << 20;
constexpr uint64_t kMaxObjectBytes = uint64_t{64} << 30;

}  // namespace

void ObjectReceiver::AddRequest(const ObjectKey& key, Request& request) {
  request.id = ++request_count_;
  const auto [entry, inserted] = sources_.try_emplace(request.source);
  Source& source = entry->second;
  if (inserted) source.generation = ++sequence_;
  source.keys.emplace(request.id, key);
  source.changed = true;
}

void ObjectReceiver::SetRequests(const ObjectSources& sources) {
  const bool epoch_changed = std::exchange(epoch_, context_.epoch) != context_.epoch;
  // Both maps have the same order and mostly the same keys, so one pass compares them.
  auto next = sources.begin();
  for (auto entry = requests_.begin(); entry != requests_.end();) {
    auto& [key, request] = *entry;
    if (next == sources.end() || next->first != key) next = sources.lower_bound(key);
    const WorkerName* source =
        next != sources.end() && next->first == key ? &next++->second : nullptr;
    if (source != nullptr && *source == request.source && !epoch_changed) {
      ++entry;
      continue;
    }
    Source& previous_source = sources_.at(request.source);
    previous_source.keys.erase(request.id);
    previous_source.ended_keys.push_back(key);
    previous_source.changed = true;
    // Only a state is named by the digest of its bytes; a sum has two encodings.
    if (source != nullptr && key.kind == ObjectKind::kState) {
      request.source = *source;
      AddRequest(key, request);
      ++entry;
    } else {
      entry = requests_.erase(entry);
    }
  }
  for (const auto& [key, source] : sources) {
    if (requests_.size() == sources.size()) break;
    const auto [entry, inserted] = requests_.try_emplace(key);
    if (!inserted) continue;
    entry->second = {.source = source, .recompute = refused_.contains(key)};
    AddRequest(key, entry->second);
  }
  refused_.clear();
  for (auto& [name, source] : sources_) {
    if (source.changed) {
      UpdatePoolUse(source.keys, &decltype(source.keys)::value_type::second, source.uses_pool);
    }
    const uint64_t route_version = overlay_.GetGatewayRouteVersion(name, source.FindProducer(name));
    const bool is_whole = !source.sequence || source.keys.empty() || epoch_changed ||
                          source.timer.IsDue(context_.now, route_version);
    if (is_whole || source.changed) Subscribe(name, source, is_whole);
    if (source.GetStream(StreamKind::kBackground).is_acknowledgement_withheld) {
      Acknowledge(name, source, StreamKind::kBackground);
    }
  }
  std::erase_if(sources_, [](const auto& entry) { return entry.second.keys.empty(); });
}

void ObjectReceiver::Subscribe(const WorkerName& name, Source& source, bool is_whole) {
  Subscription subscription{++sequence_, source.generation, epoch_};
  if (is_whole) {
    source.timer = {context_.now, overlay_.GetGatewayRouteVersion(name, source.FindProducer(name))};
    source.last_request_id = 0;
  } else {
    subscription.base_sequence = source.sequence;
    subscription.ended_keys = std::move(source.ended_keys);
  }
  for (auto entry = source.keys.upper_bound(source.last_request_id); entry != source.keys.end();
       ++entry) {
    const auto& [id, key] = *entry;
    subscription.requests.push_back(
        {id, key, GetReceivedSize(key), requests_.at(key).recompute,
         key.IsSynchronization() && context_.secondary_stages.contains(key.GetConsumer())});
  }
  source.sequence = sequence_;
  source.last_request_id = request_count_;
  source.ended_keys.clear();
  source.changed = false;
  overlay_.SendThroughGateways(name, source.FindProducer(name), std::move(subscription));
}

void ObjectReceiver::Restart(const WorkerName& name, Source& source) {
  source.generation = ++sequence_;
  source.streams = {};
  Subscribe(name, source, true);
}

uint64_t ObjectReceiver::GetReceivedSize(const ObjectKey& key) const {
  return key.kind == ObjectKind::kState ? states_.GetReceivedSize(key)
                                        : requests_.at(key).assembly.GetReceivedSize();
}

void ObjectReceiver::Acknowledge(const WorkerName& name, Source& source, StreamKind kind) {
  Stream& stream = source.GetStream(kind);
  const bool background = kind == StreamKind::kBackground;
  stream.is_acknowledgement_withheld =
      background && std::any_of(source.keys.begin(), source.keys.end(), [&](const auto& entry) {
        return states_.IsBacklogged(entry.second);
      });
  if (stream.is_acknowledgement_withheld) return;
  stream.acknowledged_position = stream.position;
  overlay_.SendThroughGateways(
      name, source.FindProducer(name),
      ChunkAck{source.generation, background, stream.position, kind == StreamKind::kDetour});
}

bool ObjectReceiver::IsAcknowledgementDue(const WorkerName& name, const Stream& stream,
                                          StreamKind kind) const {
  const uint64_t unacknowledged_bytes = stream.position - stream.acknowledged_position;
  if (unacknowledged_bytes < kAcknowledgeEveryBytes) return false;
  const WorkerInfo* source = overlay_.membership().FindRecord(name);
  const bool is_local = source != nullptr && source->site == context_.options.site;
  return !is_local || kind != StreamKind::kData ||
         unacknowledged_bytes >= kLocalAcknowledgeEveryBytes;
}

const ObjectKey* ObjectReceiver::FindKey(const WorkerName& source, const Chunk& chunk) const {
  const Source* entry = FindOrNull(sources_, source);
  return entry != nullptr ? FindOrNull(entry->keys, chunk.request_id) : nullptr;
}

ObjectReader ObjectReceiver::CreateReader(const ObjectKey& key) const {
  const Request* request = FindOrNull(requests_, key);
  return request != nullptr && epoch_ == context_.epoch ? request->assembly.CreateReader()
                                                        : nullptr;
}

bool ObjectReceiver::HasBacklog(const WorkerName& name) const {
  const Source* source = FindOrNull(sources_, name);
  return source != nullptr && context_.now < source->backlog_time + kRefreshInterval;
}

void ObjectReceiver::OnBacklog(const WorkerName& name, const ChunkBacklog& backlog) {
  Source* source = FindOrNull(sources_, name);
  if (source != nullptr && source->generation == backlog.generation) {
    source->backlog_time = context_.now;
  }
}

std::optional<ReceivedObject> ObjectReceiver::OnChunk(const WorkerName& source_name,
                                                      const Chunk& chunk,
                                                      const SharedBytes& payload) {
  if (chunk.object_size > kMaxObjectBytes || chunk.offset > chunk.object_size ||
      payload.size() > chunk.object_size - chunk.offset) {
    throw Error("a chunk of {} bytes at offset {} does not fit an object of {} bytes (limit {})",
                payload.size(), chunk.offset, chunk.object_size, kMaxObjectBytes);
  }
  Source* source = FindOrNull(sources_, source_name);
  if (source == nullptr || chunk.generation != source->generation) return std::nullopt;
  const StreamKind kind = chunk.GetStreamKind();
  Stream& stream = source->GetStream(kind);
  const auto key = source->keys.find(chunk.request_id);
  Request* request = key != source->keys.end() ? &requests_.at(key->second) : nullptr;
  if (chunk.position != stream.position || (stream.position > 0 && chunk.stream_id != stream.id) ||
      (request != nullptr && (chunk.offset != GetReceivedSize(key->second) || payload.empty()))) {
    if (request != nullptr && payload.empty()) {
      request->assembly = {};
      states_.DiscardChunks(key->second);
    }
    Restart(source_name, *source);
    return std::nullopt;
  }
  stream.id = chunk.stream_id;
  stream.position += payload.size();
  // The window of a detour counts objects.
  if (payload.empty() || IsAcknowledgementDue(source_name, stream, kind) ||
      (kind == StreamKind::kDetour && chunk.offset + payload.size() == chunk.object_size)) {
    Acknowledge(source_name, *source, kind);
  }
  // What was requested before an invalidation may be void, and must not be stored under the new
  // epoch.
  if (request == nullptr || epoch_ != context_.epoch) return std::nullopt;
  if (key->second.kind == ObjectKind::kState) {
    states_.AppendChunk(key->second, chunk.object_size, payload);
    if (chunk.offset + payload.size() == chunk.object_size) {
      requests_.erase(source->keys.extract(key).mapped());
    }
    return std::nullopt;
  }

  SharedBytes bytes = request->assembly.AppendChunk(chunk.object_size, payload);
  if (bytes.empty()) return std::nullopt;
  if (key->second.kind == ObjectKind::kActivation) context_.host.InterceptActivation(bytes);
  ReceivedObject object{std::move(key->second), source_name, std::move(bytes)};
  source->keys.erase(key);
  requests_.erase(object.key);
  return object;
}

}  // namespace farpipe
