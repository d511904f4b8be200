#pragma once

#include <map>
#include <set>

#include "protocol/inbox.h"
#include "protocol/replica/exchange_timer.h"
#include "protocol/replica/failure_handler.h"
#include "protocol/replica/memory_budget.h"
#include "protocol/replica/replica.h"
#include "protocol/storage/checkpoint_loader.h"
#include "protocol/storage/file_replicator.h"
#include "protocol/transfer/object_sender.h"

namespace farpipe {

// The replicas of one worker, which share its threads, its memory for activations, its transfers
// and its disk. It also stores the copies of other stages' states that their leaders order.
class ReplicaSet {
 public:
  ReplicaSet(Context& context, Overlay& overlay, const Disk& disk, Ledger& ledger,
             CheckpointManager& checkpoint_manager, FileReplicator& shared_files,
             const StageInboxes& inboxes);

  void OnHostingAssignment(const Packet& packet, HostingAssignment assignment) {
    hosting_assignment_.Store(packet, std::move(assignment));
  }
  // Returns whether `chunk` completed an object that cannot wait for the next UpdateReplicas.
  // Throws Error if it is malformed.
  bool OnChunk(const WorkerName& source, const Chunk& chunk, const SharedBytes& payload);
  // Sends the requested objects that exist. Returns whether the rest cannot wait for the next
  // UpdateReplicas.
  bool OnSubscription(const Packet& packet, const Subscription& subscription);
  // Whether no job could start before a running one completes.
  bool IsSaturated() const { return !runner_.CanStartTask(); }
  // Returns false, with no object served or requested, while a job of an old epoch is running.
  // It may change Context::hosted_stages.
  bool UpdateReplicas();

  ObjectSender& sender() { return sender_; }
  ObjectReceiver& receiver() { return receiver_; }
  const StateFetcher& fetcher() const { return fetcher_; }
  const std::map<Stage, Replica>& replicas() const { return replicas_; }
  // The stages whose leaders ask this worker for copies.
  std::set<Stage> ListCopyStages() const;
  // Requires that `stage` is hosted.
  Progress GetProgress(Stage stage) const;

 private:
  void AddReplica(Stage stage);
  bool CanServe() const;
  // Whether `key` names a sum of all microbatches, or a shard of one.
  bool IsTotal(const ObjectKey& key) const;
  // Returns the assignments of the leader of `stage` in this epoch, or null.
  const Assignment* FindAssignment(Stage stage) const;
  bool CanDropReplica(Stage stage, bool abandons_work) const;
  void UpdateSlowCpu(bool is_slow);
  const HostingAssignment* FindHostingAssignment();
  void HandleJobFailure();
  void ResumeGuestStages();
  void ApplyHostingAssignment();
  void ApplyAssignment(Stage stage, Replica& replica);
  // Returns the replica that receives the objects of `key`, or null.
  Replica* FindConsumer(const ObjectKey& key);
  // Returns the object, and the stage whose replica holds it.
  std::pair<SharedBytes, Stage> FindObject(const ObjectKey& key);
  OpenedObject OpenObject(const ObjectKey& key);
  // Passes on the requested objects whose source is this worker, and moves those that do not exist
  // yet to `demand`. Returns whether that changed anything.
  bool ServeLocalRequests(ObjectSources& requests, std::set<ObjectKey>& demand);
  void StartJobs(const std::set<ObjectKey>& demand);
  void CloseStaleTransfers();
  void SaveOrderedCopies();

  Context& context_;
  const Membership& membership_;
  const Disk& disk_;
  Ledger& ledger_;
  CheckpointManager& checkpoint_manager_;
  FileReplicator& shared_files_;
  const StageInboxes& inboxes_;
  ObjectSender sender_;
  CheckpointLoader loader_;
  StateFetcher fetcher_;
  ObjectReceiver receiver_;
  JobRunner runner_;
  std::map<Stage, Replica> replicas_;
  MemoryBudget memory_{context_, runner_, replicas_};
  // Dropped after a JobFailure, and kept while the completion of a job may refer to them.
  std::vector<std::map<Stage, Replica>::node_type> dropped_replicas_;
  FailureHandler failure_handler_{context_, membership_};
  Inbox<HostingAssignment> hosting_assignment_;
  Step slow_cpu_step_;  // The agreed step when Context::has_slow_cpu was set.
  WorkerName coordinator_name_;
  std::set<Stage> leaving_stages_;
  ExchangeTimer exchange_timer_;
  std::set<ObjectKey> local_demand_;
  Digest epoch_;
};

}  // namespace farpipe
