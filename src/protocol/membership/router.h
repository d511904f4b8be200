#pragma once

#include <map>
#include <vector>

#include "protocol/context.h"
#include "protocol/membership/bundle_coding.h"
#include "protocol/membership/dialer.h"
#include "protocol/membership/fragment_coding.h"
#include "protocol/membership/gateway_pool.h"
#include "protocol/membership/link_queue.h"
#include "protocol/membership/membership.h"
#include "protocol/membership/slow_links.h"

namespace farpipe {

// Sends packets over this worker's sessions: directly where a session can be opened, otherwise
// through other workers. In a large stage, the reports, assignments and records that share a hop
// share a frame. As a gateway of a link, it queues the chunks of its site for that link.
class Router {
 public:
  struct Session {
    uint64_t id = 0;  // Increases with each session that opens.
    Time last_use{};
    bool is_used = false;  // It has carried a message other than those of floods and referrals.
    std::vector<Packet> queued_packets;  // For the next bundle.
    Time next_report_time = Time::min();
    BundleCodec encoder;
    BundleCodec decoder;
    FragmentAssembler assembler;
  };

  Router(Context& context, const Membership& membership, Dialer& dialer)
      : context_(context), membership_(membership), dialer_(dialer) {}

  void OnSessionOpened(const WorkerName& peer);
  void OnSessionClosed(const WorkerName& peer);
  // Relays the frame's packets, and returns those for this worker. Throws Error if it is malformed.
  std::vector<Packet> OnFrame(const WorkerName& peer, const Frame& frame);

  // Best effort. A message to this worker is queued for TakeLoopbackPackets.
  void Send(const WorkerName& destination, Message message, std::vector<WorkerName> waypoints = {});
  // Returns the gateways that lead to `site`: those of a slow link, or else those of the
  // GatewayPool for `producer`, unless that is null. May be empty.
  std::vector<WorkerName> ListLinkPath(const std::string& site, const WorkerName* producer) const;
  // The same for the site of `destination`, without `destination` itself.
  std::vector<WorkerName> ListGateways(const WorkerName& destination,
                                       const WorkerName* producer) const;
  // The chunk passes `gateways`, and is counted as sent to the site of `destination` by this
  // worker. Returns the size of its frame without `gateways`, whose names count as "relay".
  size_t SendChunk(const WorkerName& destination, std::vector<WorkerName> gateways,
                   const Chunk& chunk, SharedBytes payload, const char* traffic_kind);
  // Does nothing without a session to `peer`.
  void SendProbe(const WorkerName& peer, const NetworkProbe& probe, SharedBytes payload);
  // Whether the first hop to `destination` can take a chunk now. See Host::IsWritable.
  bool IsWritable(const WorkerName& destination) const;
  // Dials `peer` if there is no session, and returns true while that dial is likely to succeed.
  // Bulk data should wait for it: a relay has no flow control, and the session's first frame would
  // overtake the relayed chunks, which are then sent again.
  bool AwaitsSession(const WorkerName& peer);
  // Passes queued chunks to the sessions that can take them.
  void ServeLinks();
  LinkThroughputs ListLinkThroughputs() const;
  // Sends the bundles that are due. Returns the time of the next one.
  Time FlushBundles();
  std::vector<Packet> TakeLoopbackPackets() { return std::exchange(loopback_, {}); }

  // Changes whenever a message to `destination` may have been lost or forgotten.
  uint64_t GetRouteVersion(const WorkerName& destination) const;
  const std::map<WorkerName, Session>& sessions() const { return sessions_; }
  SlowLinks& slow_links() { return slow_links_; }
  const TrafficCounters& sent_bytes() const { return sent_bytes_; }

 private:
  void RecordUse(Session& session, const Message& message) const;
  Packet CreatePacket(const WorkerName& destination, Message message,
                      std::vector<WorkerName> waypoints) const;
  // Returns the first reachable waypoint, or the destination.
  const WorkerName& GetNextTarget(const Packet& packet) const;
  // Returns the session towards the packet's next waypoint, or null, and dials that waypoint.
  std::pair<const WorkerName, Session>* SelectSession(const Packet& packet);
  void Forward(Packet packet, SharedBytes payload, const char* traffic_kind);
  void SendToNextHop(Packet packet, SharedBytes payload, const char* traffic_kind);
  void ServeLink(const std::string& site, LinkQueue& queue);
  bool IsBundled(const Message& message) const;
  void Transmit(const WorkerName& peer, const Packet& packet, SharedBytes payload,
                const char* traffic_kind, const WorkerName& counted_name);
  void QueuePacket(const WorkerName& peer, Session& session, Packet packet);
  void SendBundles(const WorkerName& peer, Session& session);

  Context& context_;
  const Membership& membership_;
  Dialer& dialer_;
  SlowLinks slow_links_{context_, membership_};
  GatewayPool gateway_pool_{context_, membership_};
  std::map<WorkerName, Session> sessions_;
  uint64_t session_count_ = 0;
  std::map<WorkerName, Time> flush_times_;  // Of the sessions with queued packets.
  std::map<WorkerName, Time> dial_times_;   // Of the first AwaitsSession since the last session.
  std::map<std::string, LinkQueue> link_queues_;  // By destination site.
  std::vector<Packet> loopback_;
  TrafficCounters sent_bytes_;
};

}  // namespace farpipe
