#pragma once

#include <memory>
#include <optional>
#include <set>
#include <string_view>
#include <unordered_map>
#include <vector>

#include "protocol/membership/gateways.h"
#include "protocol/messages.h"

namespace farpipe {

// The link-state database, and what follows from it: who is reachable, through which neighbour, and
// who leads each stage. Workers that can reach each other converge on the same answers.
//
// Derived values and returned pointers change only in Recompute.
class Membership {
 public:
  Membership(WorkerName own_name, int stage_count);

  // Stores `link_state` if it is newer than the stored record, and returns whether it was.
  bool Merge(const LinkStateRecord& link_state);
  void Recompute(const std::set<WorkerName>& excluded, Time now);

  // Increases with each Recompute.
  uint64_t GetVersion() const { return version_; }
  // Increases with each Recompute that lists a worker which the previous one did not list.
  uint64_t member_version() const { return member_version_; }
  // Covers the records of the reachable workers.
  Digest GetDigest() const { return digest_; }

  // Whether each worker of ListReachable has an advertised session with the next.
  bool IsRingClosed() const { return is_ring_closed_; }

  std::vector<uint64_t> ListChecksums() const;
  // Returns the reachable records whose checksums are not among `known_checksums`.
  std::vector<const WorkerInfo*> ListMissingRecords(std::vector<uint64_t> known_checksums) const;

  const WorkerInfo* FindRecord(const WorkerName& name) const;
  // Whether Merge would store the record.
  bool IsNewer(const WorkerName& name, uint64_t sequence, uint64_t incarnation) const;
  // A WorkerInfo::shared_files that is too long to be flooded; see FileListFetcher.
  struct LongFileList {
    SharedValue<SharedFileList> list;
    Bytes encoding;
    Digest digest;  // Of `encoding`.
  };
  // Returns the list that a stored record sends as `digest`, or null.
  std::shared_ptr<const LongFileList> FindFileList(Digest digest) const;
  // These three require a stored record of `name`.
  EncodedLinkState EncodeRecord(const WorkerName& name) const;
  size_t CountNeighbors(const WorkerName& name) const { return members_.at(name)->edges.size(); }
  bool HasNeighbor(const WorkerName& name, const WorkerName& neighbor) const;
  const WorkerInfo* FindReachable(const WorkerName& name) const;
  // Returns the first hop of the best path to `name`, or null.
  const WorkerName* FindNextHop(const WorkerName& name) const;

  // Sorted by site, stage and name. Includes this worker and no excluded worker.
  const std::vector<const WorkerInfo*>& ListReachable() const { return reachable_; }
  const std::vector<const WorkerInfo*>& ListUnreachable() const { return unreachable_; }
  // The reachable and ready workers that host `stage`, in the order of ListReachable.
  const std::vector<const WorkerInfo*>& ListReplicas(Stage stage) const;
  // The same for the workers that are its standbys. See Context::standby_stages.
  const std::vector<const WorkerInfo*>& ListStandbys(Stage stage) const {
    return standbys_.at(stage.value());
  }
  size_t GetMaxReplicaCount() const { return max_replica_count_; }
  // Returns the first replica, preferring those that have the commit log, those that are not slow
  // and then those whose WorkerInfo::stage it is, or null.
  const WorkerInfo* FindLeader(Stage stage) const { return leaders_.at(stage.value()); }
  // Returns the last ready worker, preferring those that are not slow, or null. In a large cluster
  // it is no leader.
  const WorkerInfo* FindCoordinator() const { return coordinator_; }

  // Whether a reachable worker is draining.
  bool HasDrainingWorker() const { return has_draining_worker_; }
  // Returns who plans the copies of `stage`: its leader, or while a worker drains and the stage has
  // no replica, the coordinator. May be null.
  const WorkerInfo* FindCopyPlanner(Stage stage) const;

  // Whether `worker` delays commits, drains, or is slow while most of its site is not, and
  // others host all of its stages. It then gets no microbatches.
  bool IsDispensable(const WorkerInfo& worker) const;

  const Gateways& gateways() const { return gateways_; }
  // Payload bytes per second from one site to another. Empty unless the link has recently had more
  // to send than it could take.
  std::optional<double> FindLinkThroughput(const std::string& source_site,
                                           const std::string& destination_site) const;
  // The same for all links, by source and destination site.
  const std::map<std::pair<std::string, std::string>, double>& link_throughputs() const {
    return link_throughputs_;
  }

 private:
  // Every worker stores one per worker, so a name is stored once and edges point to it.
  struct Member {
    WorkerInfo record;  // Only its name is set unless `has_record`.
    Digest record_digest;
    // The peers of the sessions that it advertises, sorted by name. A path takes a session only if
    // both ends advertise it.
    std::vector<Member*> edges;
    int path_cost = 0;
    bool has_record = false;  // Otherwise other records only name it as a neighbour.
    const WorkerName* next_hop = nullptr;
  };

  struct AbridgedRecord {
    std::shared_ptr<const LongFileList> file_list;
    Bytes record;  // The LinkStateRecord with the list's digest instead.
  };

  Member* FindMember(std::string_view name) const;
  Member& InternMember(const WorkerName& name);
  std::shared_ptr<const LongFileList> InternFileList(const SharedValue<SharedFileList>& list) const;
  // Also sets the member's `record_digest`.
  void AbridgeRecord(const LinkStateRecord& link_state, Member& member);
  void ReplaceEdges(Member& member, const std::vector<WorkerName>& names);
  void ComputeRoutes(const std::set<WorkerName>& excluded);
  void EvictUnreachable(Time now);
  void DropUnusedNames();
  bool CheckRing() const;
  const WorkerInfo* SelectCoordinator() const;

  WorkerName own_name_;
  std::map<WorkerName, AbridgedRecord> abridged_records_;
  // Each key refers to its member's name.
  std::unordered_map<std::string_view, std::unique_ptr<Member>> members_;
  std::vector<Member*> sorted_members_;    // Those with records, by site, stage and name.
  std::map<WorkerName, Time> loss_times_;  // Since when each of `unreachable_` is.
  std::vector<const WorkerInfo*> reachable_;
  std::vector<const WorkerInfo*> unreachable_;
  std::vector<std::vector<const WorkerInfo*>> replicas_;
  std::vector<std::vector<const WorkerInfo*>> standbys_;
  Gateways gateways_;
  std::map<std::pair<std::string, std::string>, double> link_throughputs_;
  std::vector<const WorkerInfo*> leaders_;
  const WorkerInfo* coordinator_ = nullptr;
  // By site: its ready workers that are not slow, minus those that are.
  std::map<std::string, int> fast_majorities_;
  size_t max_replica_count_ = 0;
  uint64_t version_ = 0;
  uint64_t member_version_ = 0;
  bool has_new_member_ = false;  // Since the last Recompute.
  Digest digest_;
  bool is_ring_closed_ = false;
  bool has_draining_worker_ = false;
};

}  // namespace farpipe
