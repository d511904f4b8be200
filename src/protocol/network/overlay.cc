#include "protocol/network/overlay.h"

#include "base/random.h"
#include "base/serialize.h"
#include "protocol/network/message_validation.h"

namespace farpipe {
namespace {

constexpr size_t kRingDegree = 2;
constexpr size_t kMinAdvertisedSessions = 6;
constexpr size_t kMaxFloodPeers = 12;
constexpr int kMaxHopCount = 128;
// With more sessions than this, the unused ones are closed.
constexpr size_t kMaxIdleSessions = 24;
constexpr Duration kIdleSessionTimeout = seconds(20);
constexpr Duration kMaintenanceInterval = milliseconds(200);
// A membership digest that differs this often in a row is not explained by a flood in progress.
constexpr int kMaxMismatchCount = 3;
constexpr size_t kMaxRecordsPerUpdate = 256;
// In a large cluster, changes are batched for this long per worker.
constexpr Duration kBatchingPerWorker = std::chrono::microseconds(250);
constexpr size_t kMaxUnbatchedWorkers = 64;

Priority GetPriority(const Message& message) {
  const auto* chunk = std::get_if<Chunk>(&message);
  if (chunk == nullptr) return Priority::kControl;
  return chunk->background ? Priority::kBackground : Priority::kData;
}

}  // namespace

Overlay::Overlay(Context& context)
    : context_(context),
      membership_(context.GetName(), context.GetStageCount()),
      dialer_(context, membership_),
      own_record_{.name = context.GetName(),
                  .incarnation = context.options.incarnation,
                  .stage = context.options.stage,
                  .site = context.options.site,
                  .address = context.options.address,
                  .has_data = context.options.dataset != nullptr} {
  PublishOwnRecord();
  membership_.Recompute(excluded_, context.now);
}

void Overlay::OnSessionOpened(const WorkerName& peer) {
  sessions_[peer] = {.id = ++session_count_, .last_use = context_.now};
  AdvertiseSessions();
}

void Overlay::OnSessionClosed(const WorkerName& peer) {
  const auto closed = sessions_.extract(peer);
  if (closed && closed.mapped().is_advertised) own_record_changed_ = true;
}

std::optional<Packet> Overlay::OnFrame(const WorkerName& peer, const Frame& frame) {
  auto packet = Deserialize<Packet>(frame.header.span(), "frame header");
  const bool is_flood = HoldsAnyOf<PresenceUpdate, Gossip, CommitUpdate>(packet.message);
  if (Session* session = FindOrNull(sessions_, peer); session != nullptr && !is_flood) {
    session->last_use = context_.now;
  }
  if (packet.destination != context_.GetName()) {
    if (packet.hop_count >= 0 && packet.hop_count < kMaxHopCount) {
      ++packet.hop_count;
      Forward(packet, frame.payload, frame.payload.empty() ? "control" : "relay");
    }
    return std::nullopt;
  }
  ValidateMessage(context_, packet.message);
  if (const auto* update = std::get_if<PresenceUpdate>(&packet.message)) {
    const Session* session = FindOrNull(sessions_, peer);
    if (update->is_snapshot && session != nullptr && !session->has_snapshot) {
      SendReachableRecords(peer);
    }
    MergeRecords(peer, update->records);
    return std::nullopt;
  }
  return packet;
}

void Overlay::MergeRecords(const WorkerName& peer, const std::vector<Presence>& records) {
  for (const Presence& record : records) {
    if (record.name == context_.GetName()) {
      // A record of an earlier incarnation is superseded by outnumbering it; no clock is involved.
      if (record.incarnation != own_record_.incarnation &&
          record.sequence >= own_record_.sequence) {
        own_record_.sequence = record.sequence;
        own_record_changed_ = true;
      }
    } else if (membership_.Merge(record)) {
      unflooded_records_[record.name] = peer;
      routes_outdated_ = true;
    } else if (const Presence* stored = membership_.FindRecord(record.name);
               stored->incarnation != record.incarnation) {
      // If the stored record is the obsolete one, it must travel to its worker to be superseded.
      Send(peer, PresenceUpdate{{*stored}});
    }
  }
}

void Overlay::OnMembershipDigest(const WorkerName& peer, Digest digest) {
  Session* session = FindOrNull(sessions_, peer);
  if (session == nullptr) return;
  if (digest == membership_.GetDigest()) {
    session->mismatch_count = 0;
  } else if (context_.now >= session->last_mismatch_time + kRefreshInterval / 2) {
    session->last_mismatch_time = context_.now;
    if (++session->mismatch_count == kMaxMismatchCount) {
      session->mismatch_count = 0;
      SendReachableRecords(peer);
    }
  }
}

void Overlay::SendReachableRecords(const WorkerName& peer) {
  sessions_.at(peer).has_snapshot = true;
  PresenceUpdate update{.is_snapshot = true};
  for (const Presence* record : membership_.ListReachable()) {
    update.records.push_back(*record);
    if (update.records.size() < kMaxRecordsPerUpdate) continue;
    Send(peer, update);
    update.records.clear();
  }
  if (!update.records.empty()) Send(peer, std::move(update));
}

void Overlay::SetOwnCondition(bool ready, const std::string& disk_error) {
  const Stage stage = context_.options.stage;
  if (std::tie(own_record_.ready, own_record_.disk_error, own_record_.stage) ==
      std::tie(ready, disk_error, stage)) {
    return;
  }
  own_record_.stage = stage;
  own_record_.ready = ready;
  own_record_.disk_error = disk_error;
  own_record_changed_ = true;
}

void Overlay::SetExcluded(std::set<WorkerName> excluded) {
  excluded_ = std::move(excluded);
  routes_outdated_ = true;
}

// Every change of a record is flooded to all workers, and data sessions come and go with the plans.
// So beyond the first few, a session is advertised only if the overlay needs it.
void Overlay::AdvertiseSessions() {
  auto advertised_count =
      static_cast<size_t>(std::count_if(sessions_.begin(), sessions_.end(), [](const auto& entry) {
        return entry.second.is_advertised;
      }));
  for (auto& [peer, session] : sessions_) {
    if (session.is_advertised) continue;
    const Presence* record = membership_.FindReachable(peer);
    if (advertised_count < kMinAdvertisedSessions || record == nullptr ||
        ContainsValue(ring_neighbors_, peer) ||
        ContainsValue(record->neighbors, own_record_.name)) {
      session.is_advertised = own_record_changed_ = true;
      ++advertised_count;
    }
  }
}

void Overlay::PublishOwnRecord() {
  own_record_changed_ = false;
  ++own_record_.sequence;
  own_record_.neighbors.clear();
  for (const auto& [peer, session] : sessions_) {
    if (session.is_advertised) own_record_.neighbors.push_back(peer);
  }
  membership_.Merge(own_record_);
  unflooded_records_[own_record_.name] = "";
  routes_outdated_ = true;
}

void Overlay::FloodRecords() {
  for (const WorkerName& peer : ListFloodPeers()) {
    PresenceUpdate update;
    for (const auto& [name, origin] : unflooded_records_) {
      if (origin != peer) update.records.push_back(*membership_.FindRecord(name));
      if (update.records.size() == kMaxRecordsPerUpdate) Send(peer, std::exchange(update, {}));
    }
    if (!update.records.empty()) Send(peer, std::move(update));
  }
  unflooded_records_.clear();
  for (auto& [peer, session] : sessions_) {
    if (!session.is_advertised || !std::exchange(session.is_new, false)) continue;
    // A peer that was reachable already has received the floods.
    if (membership_.FindReachable(peer) == nullptr && !session.has_snapshot) {
      SendReachableRecords(peer);
    } else {
      Send(peer, PresenceUpdate{{own_record_}});
    }
  }
}

void Overlay::UpdateRing() {
  const std::vector<const Presence*>& ring = membership_.ListReachable();
  const size_t own_index =
      std::find(ring.begin(), ring.end(), membership_.FindRecord(context_.GetName())) -
      ring.begin();
  ring_successors_.clear();
  ring_neighbors_.clear();
  for (size_t distance = 1; distance <= std::min(kRingDegree, ring.size() - 1); ++distance) {
    ring_successors_.push_back(ring[(own_index + distance) % ring.size()]->name);
    ring_neighbors_.push_back(ring_successors_.back());
    ring_neighbors_.push_back(ring[(own_index + ring.size() - distance) % ring.size()]->name);
  }
}

void Overlay::MaintainSessions() {
  for (const WorkerName& name : ring_successors_) {
    if (!sessions_.contains(name)) dialer_.Dial(membership_.FindRecord(name)->address);
  }
  for (const auto& [peer, session] : sessions_) {
    if (const Presence* record = membership_.FindRecord(peer)) dialer_.OnConnected(record->address);
    const bool is_needed =
        session.is_advertised &&
        (own_record_.neighbors.size() <= kMaxFloodPeers || ContainsValue(ring_neighbors_, peer));
    if (sessions_.size() > kMaxIdleSessions && !is_needed &&
        context_.now > session.last_use + kIdleSessionTimeout) {
      context_.host.Disconnect(peer);
    }
  }
  std::erase_if(publications_, [&](const auto& entry) {
    return context_.now > entry.second.timer.sent_time + kMessageLifetime;
  });
}

Time Overlay::Advance() {
  if ((own_record_changed_ || routes_outdated_) && context_.now >= next_recompute_time_) {
    if (own_record_changed_) PublishOwnRecord();
    FloodRecords();
    membership_.Recompute(excluded_, context_.now);
    routes_outdated_ = false;
    UpdateRing();
    AdvertiseSessions();
    const size_t worker_count = membership_.ListReachable().size();
    if (worker_count > kMaxUnbatchedWorkers) {
      next_recompute_time_ = context_.now + kBatchingPerWorker * worker_count;
    }
  }
  if (context_.now >= next_maintenance_time_) {
    next_maintenance_time_ = context_.now + kMaintenanceInterval;
    MaintainSessions();
  }
  dialer_.DialUnreachable();
  return own_record_changed_ || routes_outdated_ ? next_recompute_time_ : Time::max();
}

Packet Overlay::CreatePacket(const WorkerName& destination, Message message) const {
  return {context_.GetName(), context_.options.incarnation, destination, 0, std::move(message)};
}

void Overlay::Forward(const Packet& packet, SharedBytes payload, const char* traffic_kind) {
  auto session = sessions_.find(packet.destination);
  if (session == sessions_.end()) {
    const WorkerName* next_hop = membership_.FindNextHop(packet.destination);
    if (next_hop == nullptr) return;
    if (packet.hop_count == 0) dialer_.Dial(membership_.FindRecord(packet.destination)->address);
    session = sessions_.find(*next_hop);
    if (session == sessions_.end()) return;
  }
  Frame frame{SharedBytes(Serialize(packet)), std::move(payload)};
  if (const Presence* record = membership_.FindRecord(session->first)) {
    sent_bytes_[record->site][traffic_kind] += frame.header.size() + frame.payload.size();
  }
  context_.host.Send(session->first, GetPriority(packet.message), std::move(frame));
}

void Overlay::Send(const WorkerName& destination, Message message) {
  Packet packet = CreatePacket(destination, std::move(message));
  if (destination == context_.GetName()) {
    loopback_.push_back(std::move(packet));
  } else {
    Forward(packet, {}, "control");
  }
}

void Overlay::SendChunk(const WorkerName& destination, const Chunk& chunk, SharedBytes payload,
                        const char* traffic_kind) {
  Forward(CreatePacket(destination, chunk), std::move(payload), traffic_kind);
}

void Overlay::Publish(const WorkerName& destination, Message message) {
  Publication& publication = publications_[{destination, message.index()}];
  const uint64_t route_version = GetRouteVersion(destination);
  if (!publication.timer.IsDue(context_.now, route_version) && publication.message == message) {
    return;
  }
  publication = {message, {context_.now, route_version}};
  Send(destination, std::move(message));
}

uint64_t Overlay::GetRouteVersion(const WorkerName& destination) const {
  if (destination == context_.GetName()) return 0;
  if (const Session* session = FindOrNull(sessions_, destination)) return 2 * session->id;
  return 2 * membership_.GetVersion() + 1;
}

std::vector<WorkerName> Overlay::ListNeighbors() const {
  std::vector<WorkerName> neighbors;
  neighbors.reserve(sessions_.size());
  for (const auto& entry : sessions_) neighbors.push_back(entry.first);
  return neighbors;
}

// The ring keeps the flood graph connected, and a fixed random sample keeps its diameter small.
std::vector<WorkerName> Overlay::ListFloodPeers() const {
  const RandomStream random{context_.options.incarnation};
  std::vector<std::pair<uint64_t, const WorkerName*>> ranking;
  for (const auto& [peer, session] : sessions_) {
    if (!session.is_advertised) continue;
    const bool is_on_ring = ContainsValue(ring_neighbors_, peer);
    ranking.emplace_back(is_on_ring ? session.id : random.GetBits(session.id), &peer);
  }
  std::sort(ranking.begin(), ranking.end());
  ranking.resize(std::min(ranking.size(), kMaxFloodPeers));
  std::vector<WorkerName> peers;
  peers.reserve(ranking.size());
  for (const auto& entry : ranking) peers.push_back(*entry.second);
  return peers;
}

}  // namespace farpipe
