#include "protocol/membership/router.h"

#include "base/serialize.h"
#include "protocol/batching.h"

namespace farpipe {
namespace {

constexpr int kMaxHopCount = 128;
// A hop of the control tree sends this many bundles of reports per batching delay. Fewer bundles
// save bytes and lengthen the step (journal/control-growth.md).
constexpr int kBundlesPerBatchingDelay = 16;
// A hop of the control tree is relayed for this long before it gets a session. Workers that join
// together do not know each other at first, so they all compute the same parent.
constexpr Duration kTreeDialDelay = seconds(1);
// Longer than a handshake across a link, and than the flood that follows a worker's loss.
constexpr Duration kMaxSessionWait = seconds(1);

Priority GetPriority(const Message& message) {
  if (HoldsAnyOf<NetworkProbe>(message)) return Priority::kData;
  const auto* query = std::get_if<RelayedQuery>(&message);
  if (query != nullptr && query->body_bytes > RelayedQuery::kBlockBytes) return Priority::kData;
  const auto* chunk = std::get_if<Chunk>(&message);
  if (chunk == nullptr) return Priority::kControl;
  return chunk->background ? Priority::kBackground : Priority::kData;
}

// Whether `message` is one of `Types`, or the delta of one.
template <typename... Types>
bool EncodesAnyOf(const Message& message) {
  static const std::array kTypes{Message(Types()).index()...};
  const auto* delta = std::get_if<Delta>(&message);
  return ContainsValue(kTypes, delta != nullptr ? delta->type : message.index());
}

bool IsReport(const Message& message) {
  return EncodesAnyOf<Inventory, Progress, Statistics>(message);
}

}  // namespace

void Router::OnSessionOpened(const WorkerName& peer) {
  sessions_[peer] = {.id = ++session_count_, .last_use = context_.now};
  dial_times_.erase(peer);
}

void Router::OnSessionClosed(const WorkerName& peer) {
  sessions_.erase(peer);
  flush_times_.erase(peer);
}

// Sent messages count too: a subscriber may receive nothing from its source for most of a step.
void Router::RecordUse(Session& session, const Message& message) const {
  if (HoldsAnyOf<WorkerInfoUpdate, WorkerInfoRequest, Gossip, CommitUpdate, JoinRequest, Referral,
                 RosterRequest, RosterUpdate, NetworkProbe, FileListRequest, FileListBlock>(
          message)) {
    return;
  }
  session.is_used = true;
  session.last_use = context_.now;
}

std::vector<Packet> Router::OnFrame(const WorkerName& peer, const Frame& frame) {
  std::vector<Packet> packets;
  packets.push_back(Deserialize<Packet>(frame.header.span(), "frame header"));
  Session* session = FindOrNull(sessions_, peer);
  if (const auto* fragment = std::get_if<Fragment>(&packets.front().message)) {
    std::optional<Packet> packet =
        session != nullptr ? session->assembler.AddFragment(*fragment) : std::nullopt;
    if (!packet) return {};
    packets.front() = *std::move(packet);
  }
  if (const auto* bundle = std::get_if<Bundle>(&packets.front().message)) {
    if (session == nullptr) return {};
    packets = session->decoder.Decode(*bundle);
  }
  std::vector<Packet> own_packets;
  for (Packet& packet : packets) {
    if (session != nullptr) RecordUse(*session, packet.message);
    if (packet.destination == context_.GetName()) {
      own_packets.push_back(std::move(packet));
    } else if (packet.hop_count >= 0 && packet.hop_count < kMaxHopCount) {
      ++packet.hop_count;
      Forward(std::move(packet), frame.payload, frame.payload.empty() ? "control" : "relay");
    }
  }
  return own_packets;
}

Packet Router::CreatePacket(const WorkerName& destination, Message message,
                            std::vector<WorkerName> waypoints) const {
  return {.source = context_.GetName(),
          .incarnation = context_.options.incarnation,
          .destination = destination,
          .message = std::move(message),
          .waypoints = std::move(waypoints)};
}

void Router::Send(const WorkerName& destination, Message message,
                  std::vector<WorkerName> waypoints) {
  Packet packet = CreatePacket(destination, std::move(message), std::move(waypoints));
  if (destination == context_.GetName()) {
    loopback_.push_back(std::move(packet));
  } else {
    Forward(std::move(packet), {}, "control");
  }
}

size_t Router::SendChunk(const WorkerName& destination, std::vector<WorkerName> gateways,
                         const Chunk& chunk, SharedBytes payload, const char* traffic_kind) {
  Packet packet = CreatePacket(destination, chunk, {});
  const size_t size_bytes = Serialize(packet).size() + payload.size();
  packet.waypoints = std::move(gateways);
  Forward(std::move(packet), std::move(payload), traffic_kind);
  return size_bytes;
}

void Router::SendProbe(const WorkerName& peer, const NetworkProbe& probe, SharedBytes payload) {
  if (!sessions_.contains(peer)) return;
  Transmit(peer, CreatePacket(peer, probe, {}), std::move(payload), "probe", peer);
}

std::vector<WorkerName> Router::ListLinkPath(const std::string& site,
                                             const WorkerName* producer) const {
  if (slow_links_.Contains(site)) return membership_.gateways().ListPath(site);
  return producer != nullptr ? gateway_pool_.ListPath(site, *producer) : std::vector<WorkerName>();
}

std::vector<WorkerName> Router::ListGateways(const WorkerName& destination,
                                             const WorkerName* producer) const {
  const WorkerInfo* record = membership_.FindRecord(destination);
  if (record == nullptr) return {};
  std::vector<WorkerName> gateways = ListLinkPath(record->site, producer);
  std::erase(gateways, destination);
  return gateways;
}

bool Router::IsWritable(const WorkerName& destination) const {
  const WorkerName* next_hop =
      sessions_.contains(destination) ? &destination : membership_.FindNextHop(destination);
  return next_hop == nullptr || context_.host.IsWritable(*next_hop);
}

bool Router::AwaitsSession(const WorkerName& peer) {
  if (sessions_.contains(peer)) return false;
  const WorkerInfo* record = membership_.FindReachable(peer);
  if (record == nullptr) return false;
  dialer_.Dial(record->address);
  const Time dial_time = dial_times_.try_emplace(peer, context_.now).first->second;
  return context_.now < dial_time + kMaxSessionWait && dialer_.GetFailure(record->address).empty();
}

bool Router::IsBundled(const Message& message) const {
  return (IsReport(message) || EncodesAnyOf<Assignment, WorkerInfoUpdate>(message)) &&
         HasLargeStage(context_, membership_);
}

const WorkerName& Router::GetNextTarget(const Packet& packet) const {
  const std::vector<WorkerName>& waypoints = packet.waypoints;
  const auto waypoint = std::find_if(waypoints.begin(), waypoints.end(), [&](const auto& name) {
    return name != context_.GetName() && membership_.FindReachable(name) != nullptr;
  });
  return waypoint == waypoints.end() ? packet.destination : *waypoint;
}

std::pair<const WorkerName, Router::Session>* Router::SelectSession(const Packet& packet) {
  const WorkerName& target = GetNextTarget(packet);
  auto session = sessions_.find(target);
  if (session != sessions_.end()) return &*session;
  const WorkerName* next_hop = membership_.FindNextHop(target);
  if (next_hop == nullptr) return nullptr;
  // A relay that is no waypoint must not open a session for other workers' messages.
  if (packet.hop_count == 0 || ContainsValue(packet.waypoints, context_.GetName())) {
    dialer_.DialAfterDelay(membership_.FindRecord(target)->address,
                           IsBundled(packet.message) ? kTreeDialDelay : Duration());
  }
  session = sessions_.find(*next_hop);
  return session != sessions_.end() ? &*session : nullptr;
}

void Router::Forward(Packet packet, SharedBytes payload, const char* traffic_kind) {
  const WorkerInfo* destination = membership_.FindRecord(packet.destination);
  if (!HoldsAnyOf<Chunk>(packet.message) || destination == nullptr ||
      destination->site == context_.options.site ||
      !ContainsValue(packet.waypoints, context_.GetName())) {
    return SendToNextHop(std::move(packet), std::move(payload), traffic_kind);
  }
  const std::string& relay_site = std::get<Chunk>(packet.message).relay_site;
  const bool is_relay = relay_site == context_.options.site;
  // The first link of a detour ends here, and the second begins at its own gateway.
  if (is_relay && packet.waypoints.back() == context_.GetName()) {
    packet.waypoints = membership_.gateways().ListPath(destination->site);
    if (!ContainsValue(packet.waypoints, context_.GetName())) {
      return SendToNextHop(std::move(packet), std::move(payload), traffic_kind);
    }
  }
  const std::string& site = relay_site.empty() || is_relay ? destination->site : relay_site;
  const uint32_t min_window_bytes = context_.options.thresholds.min_link_window_bytes;
  LinkQueue& queue = link_queues_.try_emplace(site, min_window_bytes).first->second;
  queue.Push({std::move(packet), std::move(payload), traffic_kind});
}

void Router::SendToNextHop(Packet packet, SharedBytes payload, const char* traffic_kind) {
  auto* const next_hop = SelectSession(packet);
  if (next_hop == nullptr) return;
  auto& [peer, session] = *next_hop;
  const bool passes_gateways = !payload.empty() && !packet.waypoints.empty();
  std::erase_if(packet.waypoints, [&](const WorkerName& name) {
    return name == context_.GetName() || membership_.FindReachable(name) == nullptr;
  });
  RecordUse(session, packet.message);
  if (IsBundled(packet.message)) return QueuePacket(peer, session, std::move(packet));
  // A gateway counts a chunk for its own site, because the source has counted it for the link.
  const WorkerName& counted_name = !passes_gateways        ? peer
                                   : packet.hop_count == 0 ? packet.destination
                                                           : context_.GetName();
  Transmit(peer, packet, std::move(payload), traffic_kind, counted_name);
}

void Router::ServeLink(const std::string& site, LinkQueue& queue) {
  while (const LinkQueue::Entry* next = queue.FindNext()) {
    if (AwaitsSession(GetNextTarget(next->packet))) break;
    const auto* next_hop = SelectSession(next->packet);
    if (next_hop != nullptr && !context_.host.IsWritable(next_hop->first)) {
      return queue.RecordBlocked(context_.now);
    }
    LinkQueue::Entry entry = queue.Pop();
    const Chunk& chunk = entry.GetChunk();
    if (chunk.relay_site != context_.options.site) {
      Send(entry.packet.source,
           LinkCredit{site, chunk.background, chunk.link_position, queue.GetWindowBytes()});
    }
    SendToNextHop(std::move(entry.packet), std::move(entry.payload), entry.traffic_kind);
  }
  queue.RecordIdle(context_.now);
}

void Router::ServeLinks() {
  for (auto& [site, queue] : link_queues_) ServeLink(site, queue);
}

LinkThroughputs Router::ListLinkThroughputs() const {
  LinkThroughputs throughputs;
  for (const auto& [site, queue] : link_queues_) {
    const std::optional<float> throughput = queue.GetThroughput(context_.now);
    // A gateway of the pool measures only its part of a link.
    if (throughput && ContainsValue(membership_.gateways().ListPath(site), context_.GetName()) &&
        (slow_links_.Contains(site) || gateway_pool_.ListPath(site, context_.GetName()).empty())) {
      throughputs[site] = *throughput;
    }
  }
  return throughputs;
}

void Router::Transmit(const WorkerName& peer, const Packet& packet, SharedBytes payload,
                      const char* traffic_kind, const WorkerName& counted_name) {
  Frame frame{SharedBytes(Serialize(packet)), std::move(payload)};
  if (frame.header.size() > kMaxFrameHeaderBytes) {
    for (Fragment& fragment : SplitIntoFragments(frame.header.span())) {
      Transmit(peer, Packet{.message = std::move(fragment)}, {}, traffic_kind, counted_name);
    }
    return;
  }
  if (const WorkerInfo* record = membership_.FindRecord(counted_name)) {
    // Each hop shortens the waypoints, which must not change the bytes of the object's own kind.
    size_t route_bytes = 0;
    if (!frame.payload.empty() && !packet.waypoints.empty()) {
      route_bytes =
          Serialize(packet.waypoints).size() - Serialize(std::vector<WorkerName>()).size();
      sent_bytes_[record->site]["relay"] += route_bytes;
    }
    sent_bytes_[record->site][traffic_kind] +=
        frame.header.size() + frame.payload.size() - route_bytes;
  }
  context_.host.Send(peer, GetPriority(packet.message), std::move(frame));
}

// A leader issues all assignments at once, so they need no delay to share a bundle.
void Router::QueuePacket(const WorkerName& peer, Session& session, Packet packet) {
  const Time time = IsReport(packet.message) ? session.next_report_time : context_.now;
  Time& flush_time = flush_times_.try_emplace(peer, time).first->second;
  flush_time = std::min(flush_time, time);
  session.queued_packets.push_back(std::move(packet));
}

void Router::SendBundles(const WorkerName& peer, Session& session) {
  session.next_report_time =
      context_.now + ComputeBatchingDelay(context_, membership_) / kBundlesPerBatchingDelay;
  for (Bundle& bundle : session.encoder.Encode(std::exchange(session.queued_packets, {}))) {
    Transmit(peer, Packet{.message = std::move(bundle)}, {}, "control", peer);
  }
}

Time Router::FlushBundles() {
  Time next_time = Time::max();
  std::erase_if(flush_times_, [&](const auto& entry) {
    const bool is_due = entry.second <= context_.now;
    if (is_due) {
      SendBundles(entry.first, sessions_.at(entry.first));
    } else {
      next_time = std::min(next_time, entry.second);
    }
    return is_due;
  });
  return next_time;
}

uint64_t Router::GetRouteVersion(const WorkerName& destination) const {
  if (destination == context_.GetName()) return 0;
  if (const Session* session = FindOrNull(sessions_, destination)) return 2 * session->id;
  return 2 * membership_.GetVersion() + 1;
}

}  // namespace farpipe
