#include "protocol/network/overlay.h"

#include "base/random.h"
#include "base/serialize.h"
#include "protocol/network/message_validation.h"

namespace farpipe {
namespace {

constexpr size_t kMinAdvertisedSessions = 6;
constexpr size_t kMaxFloodPeers = 12;
constexpr int kMaxHopCount = 128;
// Longer than the refresh interval of subscriptions and publications, with one of them lost.
constexpr Duration kIdleSessionTimeout = 3 * kRefreshInterval;
constexpr Duration kMaintenanceInterval = milliseconds(200);
// A membership digest that differs this often in a row is not explained by a flood in progress.
constexpr int kMaxMismatchCount = 2;
constexpr Duration kRequestInterval = milliseconds(500);
constexpr size_t kMaxRecordsPerUpdate = 256;
// In a large cluster, changes are batched for this long per worker.
constexpr Duration kBatchingPerWorker = std::chrono::microseconds(250);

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
  const bool is_flood =
      HoldsAnyOf<PresenceUpdate, PresenceRequest, Gossip, CommitUpdate>(packet.message);
  if (Session* session = FindOrNull(sessions_, peer); session != nullptr && !is_flood) {
    session->last_use = context_.now;
  }
  if (packet.destination != context_.GetName()) {
    if (packet.hop_count >= 0 && packet.hop_count < kMaxHopCount) {
      ++packet.hop_count;
      Forward(std::move(packet), frame.payload, frame.payload.empty() ? "control" : "relay");
    }
    return std::nullopt;
  }
  if (!ExpandDelta(packet)) return std::nullopt;
  ValidateMessage(context_, packet.message);
  if (ConsumePacket(peer, packet)) return std::nullopt;
  return packet;
}

bool Overlay::ExpandDelta(Packet& packet) {
  const auto* delta = std::get_if<Delta>(&packet.message);
  if (delta == nullptr) return true;
  std::optional<Message> message = delta_decoder_.Decode(packet.source, *delta, context_.now);
  if (!message) {
    Send(packet.source, DeltaRefusal{delta->type});
    return false;
  }
  packet.message = std::move(*message);
  return true;
}

bool Overlay::ConsumePacket(const WorkerName& peer, const Packet& packet) {
  if (const auto* update = std::get_if<PresenceUpdate>(&packet.message)) {
    const Session* session = FindOrNull(sessions_, peer);
    if (update->is_snapshot && session != nullptr && !session->has_snapshot) {
      SendReachableRecords(peer);
    }
    MergeRecords(peer, update->records);
  } else if (const auto* request = std::get_if<PresenceRequest>(&packet.message)) {
    SendRecords(peer, membership_.ListMissingRecords(request->known_checksums), false);
  } else if (const auto* refusal = std::get_if<DeltaRefusal>(&packet.message)) {
    if (Publication* publication = FindOrNull(publications_, {packet.source, refusal->type})) {
      publication->base.clear();
      SendPublication(packet.source, *publication);
    }
  } else {
    return false;
  }
  return true;
}

void Overlay::MergeRecords(const WorkerName& peer, const std::vector<Presence>& records) {
  const Session* session = FindOrNull(sessions_, peer);
  const uint64_t session_id = session != nullptr ? session->id : 0;
  for (const Presence& record : records) {
    if (record.name == context_.GetName()) {
      // A record of an earlier incarnation is superseded by outnumbering it; no clock is involved.
      if (record.incarnation != own_record_.incarnation &&
          record.sequence >= own_record_.sequence) {
        own_record_.sequence = record.sequence;
        own_record_changed_ = true;
      }
    } else if (membership_.Merge(record)) {
      unflooded_records_[record.name] = {session_id};
      routes_outdated_ = true;
    } else if (const Presence* stored = membership_.FindRecord(record.name);
               stored->incarnation != record.incarnation) {
      // If the stored record is the obsolete one, it must travel to its worker to be superseded.
      Send(peer, PresenceUpdate{{*stored}});
    } else if (auto* origins = FindOrNull(unflooded_records_, record.name);
               origins != nullptr && stored->sequence == record.sequence) {
      origins->push_back(session_id);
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
    if (++session->mismatch_count >= kMaxMismatchCount && context_.now >= next_request_time_) {
      session->mismatch_count = 0;
      RequestMissingRecords(peer);
    }
  }
}

void Overlay::RequestMissingRecords(const WorkerName& peer) {
  next_request_time_ = context_.now + kRequestInterval;
  Send(peer, PresenceRequest{membership_.ListChecksums()});
}

void Overlay::SendRecords(const WorkerName& peer, const std::vector<const Presence*>& records,
                          bool is_snapshot) {
  for (size_t begin = 0; begin < records.size(); begin += kMaxRecordsPerUpdate) {
    PresenceUpdate update{.is_snapshot = is_snapshot};
    const size_t end = std::min(begin + kMaxRecordsPerUpdate, records.size());
    for (size_t index = begin; index < end; ++index) update.records.push_back(*records[index]);
    Send(peer, std::move(update));
  }
}

void Overlay::SendReachableRecords(const WorkerName& peer) {
  sessions_.at(peer).has_snapshot = true;
  SendRecords(peer, membership_.ListReachable(), true);
}

bool Overlay::IsLargeCluster() const {
  return membership_.ListReachable().size() > context_.options.thresholds.max_small_cluster_workers;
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
// So a session is advertised only if the overlay may need it.
void Overlay::AdvertiseSessions() {
  auto advertised_count =
      static_cast<size_t>(std::count_if(sessions_.begin(), sessions_.end(), [](const auto& entry) {
        return entry.second.is_advertised;
      }));
  for (auto& [peer, session] : sessions_) {
    const Presence* record = membership_.FindReachable(peer);
    const bool is_needed = record == nullptr || ContainsValue(ring_.neighbors, peer) ||
                           (!ring_.is_sufficient &&
                            (session.is_advertised || advertised_count < kMinAdvertisedSessions ||
                             ContainsValue(record->neighbors, own_record_.name)));
    if (std::exchange(session.is_advertised, is_needed) == is_needed) continue;
    own_record_changed_ = true;
    advertised_count += is_needed ? 1 : 0;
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
  unflooded_records_[own_record_.name] = {};
  routes_outdated_ = true;
}

void Overlay::FloodRecords() {
  std::vector<const Presence*> records;
  for (const auto& entry : unflooded_records_)
    records.push_back(membership_.FindRecord(entry.first));
  for (const WorkerName& peer : ListFloodPeers()) {
    const uint64_t session_id = sessions_.at(peer).id;
    std::vector<const Presence*> unknown_records;
    auto record = records.begin();
    for (const auto& [name, origins] : unflooded_records_) {
      if (!ContainsValue(origins, session_id)) unknown_records.push_back(*record);
      ++record;
    }
    SendRecords(peer, unknown_records, false);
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

void Overlay::MaintainSessions() {
  for (const WorkerName& name : ring_.successors) {
    if (!sessions_.contains(name)) dialer_.Dial(membership_.FindRecord(name)->address);
  }
  for (const auto& [peer, session] : sessions_) {
    if (const Presence* record = membership_.FindRecord(peer)) dialer_.OnConnected(record->address);
    const bool is_needed =
        session.is_advertised &&
        (own_record_.neighbors.size() <= kMaxFloodPeers || ContainsValue(ring_.neighbors, peer));
    if (sessions_.size() > context_.options.thresholds.max_idle_sessions && !is_needed &&
        context_.now > session.last_use + kIdleSessionTimeout) {
      context_.host.Disconnect(peer);
    }
  }
  std::erase_if(publications_, [&](const auto& entry) {
    return context_.now > entry.second.timer.sent_time + kMessageLifetime;
  });
  delta_decoder_.DropExpired(context_.now);
}

Time Overlay::Advance() {
  if ((own_record_changed_ || routes_outdated_) && context_.now >= next_recompute_time_) {
    if (own_record_changed_) PublishOwnRecord();
    FloodRecords();
    membership_.Recompute(excluded_, context_.now);
    routes_outdated_ = false;
    ring_ = FindRingPosition(context_, membership_);
    AdvertiseSessions();
    if (IsLargeCluster()) {
      next_recompute_time_ = context_.now + kBatchingPerWorker * membership_.ListReachable().size();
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

void Overlay::Forward(Packet packet, SharedBytes payload, const char* traffic_kind) {
  std::vector<WorkerName>& waypoints = packet.waypoints;
  const bool passes_gateways = !payload.empty() && !waypoints.empty();
  // A relay that is no waypoint must not open a session for other workers' messages.
  const bool may_dial = std::erase(waypoints, context_.GetName()) > 0 || packet.hop_count == 0;
  std::erase_if(waypoints,
                [&](const WorkerName& name) { return membership_.FindReachable(name) == nullptr; });
  const WorkerName& target = waypoints.empty() ? packet.destination : waypoints.front();
  auto session = sessions_.find(target);
  if (session == sessions_.end()) {
    const WorkerName* next_hop = membership_.FindNextHop(target);
    if (next_hop == nullptr) return;
    if (may_dial) dialer_.Dial(membership_.FindRecord(target)->address);
    session = sessions_.find(*next_hop);
    if (session == sessions_.end()) return;
  }
  Frame frame{SharedBytes(Serialize(packet)), std::move(payload)};
  // A gateway counts a chunk for its own site, because the source has counted it for the link.
  const WorkerName& counted_name = !passes_gateways        ? session->first
                                   : packet.hop_count == 0 ? packet.destination
                                                           : context_.GetName();
  if (const Presence* record = membership_.FindRecord(counted_name)) {
    sent_bytes_[record->site][traffic_kind] += frame.header.size() + frame.payload.size();
  }
  context_.host.Send(session->first, GetPriority(packet.message), std::move(frame));
}

void Overlay::Send(const WorkerName& destination, Message message) {
  Packet packet = CreatePacket(destination, std::move(message));
  if (destination == context_.GetName()) {
    loopback_.push_back(std::move(packet));
  } else {
    Forward(std::move(packet), {}, "control");
  }
}

void Overlay::SendChunk(const WorkerName& destination, std::vector<WorkerName> gateways,
                        const Chunk& chunk, SharedBytes payload, const char* traffic_kind) {
  Packet packet = CreatePacket(destination, chunk);
  packet.waypoints = std::move(gateways);
  Forward(std::move(packet), std::move(payload), traffic_kind);
}

void Overlay::Publish(const WorkerName& destination, Message message) {
  Publication& publication = publications_[{destination, message.index()}];
  const uint64_t version = membership_.GetVersion();
  if (std::exchange(publication.membership_version, version) != version) {
    publication.waypoints = ListWaypoints(context_, membership_, destination);
  }
  const bool is_direct = publication.waypoints.empty() && sessions_.contains(destination);
  const uint64_t route_version =
      publication.waypoints.empty() ? GetRouteVersion(destination) : 2 * version + 1;
  if (!publication.timer.IsDue(context_.now, route_version) && publication.message == message) {
    return;
  }
  // After a new session the receiver probably lacks the base, and a refusal would cost a round
  // trip.
  if (is_direct && route_version != publication.timer.route_version) publication.base.clear();
  publication.message = std::move(message);
  publication.timer = {context_.now, route_version};
  SendPublication(destination, publication);
}

void Overlay::SendPublication(const WorkerName& destination, Publication& publication) {
  if (destination == context_.GetName()) return Send(destination, publication.message);
  Bytes encoding = Serialize(publication.message);
  const bool is_plain = encoding.size() <= context_.options.thresholds.max_plain_message_bytes;
  Packet packet = CreatePacket(
      destination, is_plain ? publication.message
                            : EncodeDelta(publication.message.index(), encoding, publication.base));
  if (!is_plain) publication.base = std::move(encoding);
  packet.waypoints = publication.waypoints;
  Forward(std::move(packet), {}, "control");
}

// A change of the digest alone is not urgent, because the flood that caused it is on its way.
void Overlay::PublishGossip(Step commit_step, const std::set<Verdict>& verdicts) {
  const bool has_changed = gossip_.commit_step != commit_step || gossip_.verdicts != verdicts;
  gossip_ = {membership_.GetDigest(), commit_step, verdicts};
  for (auto& [peer, session] : sessions_) {
    if (!has_changed && context_.now < session.next_gossip_time) continue;
    session.next_gossip_time = context_.now + kRefreshInterval;
    Send(peer, gossip_);
  }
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

// The rings keep the flood graph connected. Until they are complete, a fixed random sample of the
// other sessions adds to them, without the workers that many have joined through: those would
// receive each record from everyone.
std::vector<WorkerName> Overlay::ListFloodPeers() const {
  const RandomStream random{context_.options.incarnation};
  std::vector<std::pair<uint64_t, const WorkerName*>> ranking;
  std::vector<const WorkerName*> hubs;
  for (const auto& [peer, session] : sessions_) {
    if (!session.is_advertised) continue;
    const Presence* record = membership_.FindRecord(peer);
    if (ContainsValue(ring_.neighbors, peer)) {
      ranking.emplace_back(session.id, &peer);
    } else if (record != nullptr &&
               record->neighbors.size() > context_.options.thresholds.max_small_cluster_workers) {
      hubs.push_back(&peer);
    } else {
      ranking.emplace_back(random.GetBits(session.id), &peer);
    }
  }
  if (ranking.empty() && !hubs.empty()) return {*hubs.front()};
  std::sort(ranking.begin(), ranking.end());
  ranking.resize(std::min(ranking.size(), kMaxFloodPeers));
  std::vector<WorkerName> peers;
  peers.reserve(ranking.size());
  for (const auto& entry : ranking) peers.push_back(*entry.second);
  return peers;
}

}  // namespace farpipe
