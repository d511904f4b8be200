#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "protocol/membership/file_list_fetcher.h"
#include "protocol/membership/router.h"
#include "protocol/membership/topology.h"

namespace farpipe {

// Keeps the membership equal to that of the other workers: it advertises the sessions that the
// overlay needs in this worker's record, floods the records that change, and repairs lost floods.
class LinkState {
 public:
  LinkState(Context& context, Membership& membership, Router& router);

  // The session takes part in floods from now on.
  void AddNeighbor(const WorkerName& peer);
  void RemoveNeighbor(const WorkerName& peer);
  void OnUpdate(const WorkerName& peer, const WorkerInfoUpdate& update);
  void OnRequest(const WorkerName& peer, const WorkerInfoRequest& request);
  void OnFileListRequest(const WorkerName& peer, const FileListRequest& request) {
    file_lists_.OnRequest(peer, request);
  }
  void OnFileListBlock(const WorkerName& peer, const FileListBlock& block) {
    MergeRecords(peer, file_lists_.OnBlock(peer, block));
  }
  void OnDigest(const WorkerName& peer, Digest digest);

  void SetOwnCondition(bool ready, const std::string& disk_error);
  void SetNetworkCondition(LinkThroughputs throughputs, Responsiveness responsiveness);
  void SetHostCondition(float speed, const std::map<Stage, std::string>& creep);
  void SetSharedFiles(const SharedFileList& files);
  void SetExcluded(std::set<WorkerName> excluded);
  // Floods changes and recomputes the membership. Returns the time at which it has more to do.
  Time FloodChanges();

  // The bounded subset of neighbours that floods go to.
  const std::vector<WorkerName>& ListFloodPeers() const;
  // Whether the session with `peer` must stay open although no message uses it.
  bool NeedsSession(const WorkerName& peer) const;
  const RingPosition& ring() const { return ring_; }

 private:
  struct Neighbor {
    uint64_t session_id = 0;
    int mismatch_count = 0;  // Consecutive membership digests that differ from this worker's.
    Time last_mismatch_time{};
    bool is_new = true;
    bool is_advertised = false;  // In this worker's next record; it carries floods already.
    bool is_published = false;   // In its current record, so that it can carry relays.
    bool has_snapshot = false;   // SendReachableRecords was called for it.
  };

  void SendRecords(const WorkerName& peer, const std::vector<const WorkerInfo*>& records,
                   bool is_snapshot);
  void SendEncodedRecords(const WorkerName& peer, std::vector<EncodedLinkState> records,
                          bool is_snapshot);
  void MergeRecords(const WorkerName& peer, const std::vector<EncodedLinkState>& records);
  void SendReachableRecords(const WorkerName& peer);
  size_t CountAdvertisedSessions() const;
  // Returns 0 in a small cluster.
  Duration ScaleByWorkerCount(Duration delay_per_worker) const;
  void AdvertiseSessions();
  void PublishOwnRecord();
  void FloodRecords();
  std::vector<WorkerName> SelectFloodPeers() const;

  Context& context_;
  Membership& membership_;
  Router& router_;
  FileListFetcher file_lists_{context_, membership_, router_};
  WorkerInfo own_record_;
  bool own_record_changed_ = true;
  // Set if the advertised sessions have changed in a way that makes no worker reachable or not.
  std::optional<Time> publication_time_;
  bool routes_outdated_ = true;
  Time next_recompute_time_ = Time::min();
  Time next_request_time_ = Time::min();
  std::set<WorkerName> excluded_;
  std::map<WorkerName, Neighbor> neighbors_;
  RingPosition ring_;
  mutable std::optional<std::vector<WorkerName>> flood_peers_;  // Caches SelectFloodPeers.
  // To the IDs of the sessions that each has arrived on.
  std::map<WorkerName, std::vector<uint64_t>> unflooded_records_;
};

}  // namespace farpipe
