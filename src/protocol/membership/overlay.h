#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/membership/detours.h"
#include "protocol/membership/join_referrals.h"
#include "protocol/membership/link_state.h"
#include "protocol/membership/network_prober.h"
#include "protocol/membership/publisher.h"
#include "protocol/membership/router.h"
#include "protocol/membership/stall_detector.h"

namespace farpipe {

// Delivers messages to any reachable worker. A worker keeps sessions to its successors on a ring
// and to the workers that it exchanges messages with, so their number does not grow with the
// cluster.
class Overlay {
 public:
  explicit Overlay(Context& context) : context_(context) {}

  void OnSessionOpened(const WorkerName& peer);
  void OnSessionClosed(const WorkerName& peer);
  void OnConnectFailed(const std::string& address, const std::string& reason);
  // Returns the packets for the state machines above. Throws Error if the frame is malformed.
  std::vector<Packet> OnFrame(const WorkerName& peer, const Frame& frame);
  void OnMembershipDigest(const WorkerName& peer, Digest digest) {
    link_state_.OnDigest(peer, digest);
  }

  void SetOwnCondition(bool ready, const std::string& disk_error) {
    link_state_.SetOwnCondition(ready, disk_error);
  }
  void SetHostCondition(float speed, const std::map<Stage, std::string>& creep) {
    link_state_.SetHostCondition(speed, creep);
  }
  void SetSharedFiles(const SharedFileList& files) { link_state_.SetSharedFiles(files); }
  void SetExcluded(std::set<WorkerName> excluded) { link_state_.SetExcluded(std::move(excluded)); }
  // Floods changes and opens and closes sessions. Returns the time at which it has more to do.
  Time UpdateSessions();

  // Best effort. A message to this worker is queued for TakeLoopbackPackets.
  void Send(const WorkerName& destination, Message message) {
    router_.Send(destination, std::move(message));
  }
  // The same through the gateways of a link, for the messages of transfers. Few sessions then
  // cross the link, however many pairs of workers use it. See Router::ListLinkPath for `producer`.
  void SendThroughGateways(const WorkerName& destination, const WorkerName* producer,
                           Message message) {
    router_.Send(destination, std::move(message), ListGateways(destination, producer));
  }
  std::vector<WorkerName> ListLinkPath(const std::string& site, const WorkerName* producer) const {
    return router_.ListLinkPath(site, producer);
  }
  std::vector<WorkerName> ListGateways(const WorkerName& destination,
                                       const WorkerName* producer) const {
    return router_.ListGateways(destination, producer);
  }
  const std::string& FindRelaySite(const std::string& site) { return detours_.FindRelaySite(site); }
  bool IsWritable(const WorkerName& destination) const { return router_.IsWritable(destination); }
  bool AwaitsSession(const WorkerName& peer) { return router_.AwaitsSession(peer); }
  // See Router::SendChunk.
  size_t SendChunk(const WorkerName& destination, std::vector<WorkerName> gateways,
                   const Chunk& chunk, SharedBytes payload, const char* traffic_kind) {
    return router_.SendChunk(destination, std::move(gateways), chunk, std::move(payload),
                             traffic_kind);
  }
  // Sends `message` if it differs from the last one of its type to `destination`, or may have been
  // lost. Call it on every reconciliation, for as long as the value holds.
  void Publish(const WorkerName& destination, Message message) {
    publisher_.Publish(destination, std::move(message));
  }
  // Publishes the membership digest and these values to all neighbours.
  void PublishGossip(Step agreed_step, const std::set<Invalidation>& invalidations,
                     const Suspicions& suspicions = {},
                     const std::optional<EndRecord>& end_record = {},
                     const std::set<std::string>& absent_sites = {});
  // Call it after all that may send. Returns the time at which it has more to do.
  Time FlushBundles() { return router_.FlushBundles(); }
  // Serves the links first, because this worker's own chunks return credit by loopback.
  std::vector<Packet> TakeLoopbackPackets() {
    router_.ServeLinks();
    return router_.TakeLoopbackPackets();
  }

  // Changes whenever a message to `destination` may have been lost or forgotten.
  uint64_t GetRouteVersion(const WorkerName& destination) const {
    return router_.GetRouteVersion(destination);
  }
  bool HasSession(const WorkerName& peer) const { return router_.sessions().contains(peer); }
  // The same as GetRouteVersion, for SendThroughGateways.
  uint64_t GetGatewayRouteVersion(const WorkerName& destination, const WorkerName* producer) const;
  // The last agreed step of PublishGossip.
  Step GetAgreedStep() const { return gossip_.agreed_step; }
  // The bounded subset of neighbours that floods go to.
  const std::vector<WorkerName>& ListFloodPeers() const { return link_state_.ListFloodPeers(); }
  std::vector<WorkerName> ListNeighbors() const;
  // Whether either end may close the session with `peer` now, only because it is idle.
  bool MayCloseAsIdle(const WorkerName& peer) const;

  const Membership& membership() const { return membership_; }
  SlowLinks& slow_links() { return router_.slow_links(); }
  Dialer& dialer() { return dialer_; }
  const Dialer& dialer() const { return dialer_; }
  const TrafficCounters& sent_bytes() const { return router_.sent_bytes(); }

 private:
  // Returns whether `packet` was one of the overlay's own.
  bool ConsumePacket(const WorkerName& peer, const Packet& packet, const SharedBytes& payload);
  void CreditBypassedGateway(const Packet& packet);
  void MaintainSessions();
  Responsiveness GetResponsiveness() const;

  Context& context_;
  Membership membership_{context_.GetName(), context_.GetStageCount()};
  Dialer dialer_{context_, membership_};
  Router router_{context_, membership_, dialer_};
  LinkState link_state_{context_, membership_, router_};
  JoinReferrals referrals_{context_, membership_, dialer_, router_, link_state_};
  Publisher publisher_{context_, membership_, router_};
  StallDetector stall_detector_{context_, membership_, router_};
  NetworkProber prober_{context_, membership_, router_};
  Detours detours_{context_, membership_};
  Time next_maintenance_time_ = Time::min();
  Gossip gossip_;
  std::map<WorkerName, Time> next_gossip_times_;  // Of every session.
};

}  // namespace farpipe
