#include "protocol/membership/overlay.h"

#include "protocol/membership/message_validation.h"

namespace farpipe {
namespace {

// Longer than the refresh interval of subscriptions and publications, with one of them lost.
constexpr Duration kIdleSessionTimeout = 3 * kRefreshInterval;
// Most sessions through which workers joined are never used. They close before the first step opens
// its own.
constexpr Duration kUnusedSessionTimeout = 5 * kRefreshInterval / 4;
// Until the joiners of a site know each other, many of them take the first workers of the next site
// for their successors on the ring.
constexpr Duration kRemoteSuccessorDelay = seconds(1);
// For this long after its start, a worker whose sessions have not delivered any record yet dials no
// further address. Otherwise each joiner would open a session with every --join address. The same
// holds for a referred worker, whose first records may predate the sessions among those addresses.
constexpr Duration kFirstRecordTimeout = seconds(4);
constexpr Duration kMaintenanceInterval = milliseconds(200);

}  // namespace

void Overlay::OnSessionOpened(const WorkerName& peer) {
  router_.OnSessionOpened(peer);
  referrals_.OnSessionOpened(peer);
  next_gossip_times_[peer] = Time::min();
}

void Overlay::OnSessionClosed(const WorkerName& peer) {
  router_.OnSessionClosed(peer);
  referrals_.OnSessionClosed(peer);
  next_gossip_times_.erase(peer);
}

void Overlay::OnConnectFailed(const std::string& address, const std::string& reason) {
  dialer_.OnConnectFailed(address, reason);
  referrals_.OnConnectFailed(address);
}

std::vector<Packet> Overlay::OnFrame(const WorkerName& peer, const Frame& frame) {
  prober_.CountReceivedBytes(frame.payload.size());
  stall_detector_.OnFrame();
  std::vector<Packet> packets;
  for (Packet& packet : router_.OnFrame(peer, frame)) {
    if (!publisher_.ExpandDelta(packet)) continue;
    ValidateMessage(context_, packet.message);
    if (!referrals_.FilterMessage(peer, packet.message) ||
        ConsumePacket(peer, packet, frame.payload))
      continue;
    CreditBypassedGateway(packet);
    packets.push_back(std::move(packet));
  }
  return packets;
}

// In a partial partition, the route to the sender's gateway can lead through the chunk's
// destination. The gateway then never sees the chunk, and has no queue to protect.
void Overlay::CreditBypassedGateway(const Packet& packet) {
  const auto* chunk = std::get_if<Chunk>(&packet.message);
  const auto is_remote = [&](const WorkerName& waypoint) {
    const WorkerInfo* record = membership_.FindRecord(waypoint);
    return record != nullptr && record->site != context_.options.site;
  };
  if (chunk != nullptr &&
      std::any_of(packet.waypoints.begin(), packet.waypoints.end(), is_remote)) {
    const std::string& site = chunk->relay_site.empty() ? context_.options.site : chunk->relay_site;
    Send(packet.source,
         LinkCredit{site, chunk->background, chunk->link_position, LinkQueue::kMaxWindowBytes});
  }
}

bool Overlay::ConsumePacket(const WorkerName& peer, const Packet& packet,
                            const SharedBytes& payload) {
  if (const auto* update = std::get_if<WorkerInfoUpdate>(&packet.message)) {
    link_state_.OnUpdate(peer, *update);
  } else if (const auto* request = std::get_if<WorkerInfoRequest>(&packet.message)) {
    link_state_.OnRequest(peer, *request);
  } else if (const auto* list_request = std::get_if<FileListRequest>(&packet.message)) {
    link_state_.OnFileListRequest(peer, *list_request);
  } else if (const auto* block = std::get_if<FileListBlock>(&packet.message)) {
    link_state_.OnFileListBlock(peer, *block);
  } else if (const auto* refusal = std::get_if<DeltaRefusal>(&packet.message)) {
    publisher_.OnRefusal(packet.source, *refusal);
  } else if (const auto* probe = std::get_if<NetworkProbe>(&packet.message)) {
    prober_.OnProbe(peer, *probe, payload);
  } else {
    return false;
  }
  return true;
}

void Overlay::MaintainSessions() {
  const auto& sessions = router_.sessions();
  const bool is_large_cluster =
      membership_.ListReachable().size() > context_.options.thresholds.max_small_cluster_workers;
  for (const WorkerName& name : link_state_.ring().successors) {
    if (sessions.contains(name)) continue;
    const WorkerInfo& successor = *membership_.FindRecord(name);
    const bool waits = is_large_cluster && successor.site != context_.options.site;
    dialer_.DialAfterDelay(successor.address, waits ? kRemoteSuccessorDelay : Duration());
  }
  std::set<WorkerName> gateway_peers = membership_.gateways().peers();
  std::erase_if(gateway_peers, [&](const WorkerName& name) {
    return !slow_links().Contains(membership_.FindRecord(name)->site);
  });
  for (const WorkerName& name : gateway_peers) {
    if (!sessions.contains(name)) dialer_.Dial(membership_.FindRecord(name)->address);
  }
  for (const auto& [peer, session] : sessions) {
    if (const WorkerInfo* record = membership_.FindRecord(peer))
      dialer_.OnConnected(record->address);
    const Duration timeout = session.is_used || !link_state_.ring().is_sufficient
                                 ? kIdleSessionTimeout
                                 : kUnusedSessionTimeout;
    if (sessions.size() > context_.options.thresholds.max_idle_sessions &&
        context_.now > session.last_use + timeout && !link_state_.NeedsSession(peer) &&
        !gateway_peers.contains(peer)) {
      context_.host.Disconnect(peer);
    }
  }
}

// The peer's clock for the session may have started earlier than this one.
bool Overlay::MayCloseAsIdle(const WorkerName& peer) const {
  const auto* session = FindOrNull(router_.sessions(), peer);
  return session != nullptr && context_.now > session->last_use + kUnusedSessionTimeout / 2 &&
         membership_.ListReachable().size() > context_.options.thresholds.max_idle_sessions;
}

Responsiveness Overlay::GetResponsiveness() const {
  if (prober_.has_slow_network()) return Responsiveness::kSlowNetwork;
  return stall_detector_.has_frequent_stalls() ? Responsiveness::kFrequentStalls
                                               : Responsiveness::kNormal;
}

Time Overlay::UpdateSessions() {
  stall_detector_.UpdateStalls(prober_.has_slow_network());
  const Time next_time = link_state_.FloodChanges();
  if (context_.now >= next_maintenance_time_) {
    next_maintenance_time_ = context_.now + kMaintenanceInterval;
    slow_links().Update(gossip_.agreed_step);
    MaintainSessions();
    prober_.SendProbeIfDue();
    link_state_.SetNetworkCondition(router_.ListLinkThroughputs(), GetResponsiveness());
    publisher_.DropExpired();
  }
  const bool awaits_records =
      (membership_.ListReachable().size() == 1 || context_.options.was_referred) &&
      !router_.sessions().empty() &&
      context_.now < context_.start_time.value_or(context_.now) + kFirstRecordTimeout;
  if (!awaits_records) dialer_.DialUnreachable();
  return next_time;
}

// A change of the digest alone is not urgent, because the flood that caused it is on its way.
void Overlay::PublishGossip(Step agreed_step, const std::set<Invalidation>& invalidations,
                            const Suspicions& suspicions,
                            const std::optional<EndRecord>& end_record,
                            const std::set<std::string>& absent_sites) {
  const bool has_changed = gossip_.agreed_step != agreed_step ||
                           gossip_.invalidations != invalidations ||
                           gossip_.suspicions != suspicions || gossip_.end_record != end_record ||
                           gossip_.absent_sites != absent_sites;
  gossip_ = {
      membership_.GetDigest(), agreed_step, invalidations, end_record, suspicions, absent_sites};
  for (auto& [peer, next_time] : next_gossip_times_) {
    if (!has_changed && context_.now < next_time) continue;
    next_time = context_.now + kRefreshInterval;
    Send(peer, gossip_);
  }
}

uint64_t Overlay::GetGatewayRouteVersion(const WorkerName& destination,
                                         const WorkerName* producer) const {
  return ListGateways(destination, producer).empty() ? GetRouteVersion(destination)
                                                     : 2 * membership_.GetVersion() + 1;
}

std::vector<WorkerName> Overlay::ListNeighbors() const {
  std::vector<WorkerName> neighbors;
  neighbors.reserve(router_.sessions().size());
  for (const auto& entry : router_.sessions()) neighbors.push_back(entry.first);
  return neighbors;
}

}  // namespace farpipe
