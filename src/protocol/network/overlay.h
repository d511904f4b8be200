#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/context.h"
#include "protocol/network/delta_coding.h"
#include "protocol/network/dialer.h"
#include "protocol/network/membership.h"
#include "protocol/network/topology.h"

namespace farpipe {

// Decides when an unchanged level-triggered message must be sent again.
struct RefreshTimer {
  Time sent_time = Time::min();
  uint64_t route_version = 0;

  bool IsDue(Time now, uint64_t current_route_version) const {
    return route_version != current_route_version || now >= sent_time + kRefreshInterval;
  }
};

// Delivers messages to any reachable worker: directly where a session can be opened, otherwise
// through other workers. A worker keeps sessions to its successors on a ring and to the workers
// that it exchanges messages with, so their number does not grow with the cluster.
class Overlay {
 public:
  explicit Overlay(Context& context);

  void OnSessionOpened(const WorkerName& peer);
  void OnSessionClosed(const WorkerName& peer);
  // Returns the packet if it is for a state machine above. Throws Error if it is malformed.
  std::optional<Packet> OnFrame(const WorkerName& peer, const Frame& frame);
  void OnMembershipDigest(const WorkerName& peer, Digest digest);

  void SetOwnCondition(bool ready, const std::string& disk_error);
  void SetExcluded(std::set<WorkerName> excluded);
  // Floods changes and opens and closes sessions. Returns the time at which it has more to do.
  Time Advance();

  // Best effort. A message to this worker is queued for TakeLoopbackPackets.
  void Send(const WorkerName& destination, Message message);
  // The chunk passes `gateways`, and is counted as sent to the site of `destination` by this
  // worker.
  void SendChunk(const WorkerName& destination, std::vector<WorkerName> gateways,
                 const Chunk& chunk, SharedBytes payload, const char* traffic_kind);
  // Sends `message` if it differs from the last one of its type to `destination`, or may have been
  // lost. Call it on every reconciliation, for as long as the value holds.
  void Publish(const WorkerName& destination, Message message);
  // Publishes the membership digest and these values to all neighbours.
  void PublishGossip(Step commit_step, const std::set<Verdict>& verdicts);
  std::vector<Packet> TakeLoopbackPackets() { return std::exchange(loopback_, {}); }

  // Changes whenever a message to `destination` may have been lost or forgotten.
  uint64_t GetRouteVersion(const WorkerName& destination) const;
  // The bounded subset of neighbours that floods go to.
  std::vector<WorkerName> ListFloodPeers() const;
  std::vector<WorkerName> ListNeighbors() const;

  const Membership& membership() const { return membership_; }
  Dialer& dialer() { return dialer_; }
  const Dialer& dialer() const { return dialer_; }
  const TrafficCounters& sent_bytes() const { return sent_bytes_; }

 private:
  struct Session {
    uint64_t id = 0;
    Time last_use{};
    int mismatch_count = 0;  // Consecutive membership digests that differ from this worker's.
    Time last_mismatch_time{};
    Time next_gossip_time = Time::min();
    bool is_new = true;
    bool is_advertised = false;  // In this worker's record, so that it can carry relays and floods.
    bool has_snapshot = false;   // SendReachableRecords was called for it.
  };
  struct Publication {
    Message message;
    RefreshTimer timer;
    Bytes base;  // The encoding of the last message that was sent as a delta.
    std::vector<WorkerName> waypoints;
    std::optional<uint64_t> membership_version;  // That of `waypoints`.
  };

  Packet CreatePacket(const WorkerName& destination, Message message) const;
  void Forward(Packet packet, SharedBytes payload, const char* traffic_kind);
  void SendPublication(const WorkerName& destination, Publication& publication);
  // Replaces a delta by its message. Returns false if that needs a message that was lost.
  bool ExpandDelta(Packet& packet);
  // Returns whether `packet` was one of the overlay's own.
  bool ConsumePacket(const WorkerName& peer, const Packet& packet);
  bool IsLargeCluster() const;
  void SendRecords(const WorkerName& peer, const std::vector<const Presence*>& records,
                   bool is_snapshot);
  void RequestMissingRecords(const WorkerName& peer);
  void MergeRecords(const WorkerName& peer, const std::vector<Presence>& records);
  void SendReachableRecords(const WorkerName& peer);
  void AdvertiseSessions();
  void PublishOwnRecord();
  void FloodRecords();
  void MaintainSessions();

  Context& context_;
  Membership membership_;
  Dialer dialer_;
  Presence own_record_;
  bool own_record_changed_ = true;
  bool routes_outdated_ = true;
  Time next_recompute_time_ = Time::min();
  Time next_maintenance_time_ = Time::min();
  std::set<WorkerName> excluded_;
  std::map<WorkerName, Session> sessions_;
  uint64_t session_count_ = 0;
  RingPosition ring_;
  // To the IDs of the sessions that each has arrived on.
  std::map<WorkerName, std::vector<uint64_t>> unflooded_records_;
  Time next_request_time_ = Time::min();
  Gossip gossip_;
  DeltaDecoder delta_decoder_;
  std::map<std::pair<WorkerName, size_t>, Publication> publications_;
  std::vector<Packet> loopback_;
  TrafficCounters sent_bytes_;
};

}  // namespace farpipe
