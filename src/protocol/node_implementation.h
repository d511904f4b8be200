#pragma once

#include "protocol/commit/refusal_monitor.h"
#include "protocol/drainer.h"
#include "protocol/membership/withdrawal.h"
#include "protocol/replica/leader_reporter.h"
#include "protocol/replica/replica_set.h"
#include "protocol/scheduling/coordinator.h"
#include "protocol/scheduling/leader.h"
#include "protocol/scheduling/takeover_timer.h"
#include "protocol/status_service.h"
#include "protocol/stop_saver.h"
#include "protocol/storage/abandoned_run_cleaner.h"
#include "protocol/storage/file_replicator.h"
#include "protocol/storage/node_metadata.h"
#include "protocol/storage/pin_replicator.h"
#include "protocol/storage/policy_adopter.h"
#include "protocol/storage/policy_merger.h"
#include "protocol/termination.h"

namespace farpipe {

struct StoreContents;

// Connects the state machines. Inputs only update their records; RunRound derives all actions.
// While every compute thread is busy, new assignments wait for the next completion or tick, so
// that their processing takes time in proportion to the tasks (journal/event-loop.md).
struct Node::Implementation {
  Implementation(NodeOptions options, Host& host) : context{std::move(options), host} {}

  void OpenStore();
  void OnStoreOpened(const StoreContents& contents);
  void DispatchPacket(Packet packet, const SharedBytes& payload);
  void DispatchFrames();
  void DispatchLoopbackPackets();
  // The node then saves no checkpoints, and serves states only to its stored members. After a
  // crash, it would not know the member that may have continued the run from its states.
  bool MustSaveMembers() const;
  bool MustDeferSubscription(const WorkerName& source, const Subscription& subscription) const;
  void DispatchDeferredSubscriptions();
  void MergeOwnExclusions();
  void ApplyExclusions();
  void MarkAllChanged();
  void Reconcile();
  void MarkLeadersChanged();
  void AdvanceLeaders();
  // Returns the time at which the coordinator, if it is this worker, has more to do.
  Time AdvanceCoordinator();
  // Whether a working disk has deletions left.
  bool IsDeleting() const;
  // Returns the time at which the overlay has more to do.
  Time RunRound();
  Time ProcessInputs(Time now);

  Context context;
  Overlay overlay{context};
  const Membership& membership = overlay.membership();
  Disk disk{context};
  InvalidationLog invalidations{context};
  RefusalMonitor refusal_monitor{context, invalidations};
  Ledger ledger{context, overlay, disk};
  CheckpointManager checkpoint_manager{context, disk, ledger};
  PinReplicator pins{context, overlay, disk};
  AbandonedRunCleaner abandoned_runs{context, disk, ledger, checkpoint_manager, pins};
  FileReplicator shared_files{context, overlay, disk};
  PolicyAdopter policy_adopter{context, overlay, disk, ledger, checkpoint_manager};
  StopSaver stop_saver{context, overlay, ledger};
  StageInboxes inboxes = StageInboxes(context.GetStageCount(), {context, membership});
  Withdrawal withdrawal{context, membership, inboxes};
  ReplicaSet replicas{context, overlay, disk, ledger, checkpoint_manager, shared_files, inboxes};
  LeaderReporter reporter{context, overlay, disk, ledger, checkpoint_manager, replicas};
  StatusService status{context, overlay, disk, ledger, invalidations, inboxes};
  PolicyMerger policy_merger{context, membership, ledger, status.roster(), policy_adopter};
  TakeoverTimer takeover_timer{context, membership, ledger, status.roster()};
  SiteTracker sites{context, overlay, disk, ledger, status.roster()};
  NodeMetadata metadata{
      context, overlay, disk, invalidations, status.roster(), ledger.unaudited_steps(), sites};
  FinishTracker finish{context, overlay, disk, ledger, sites};
  Termination termination{context, overlay, ledger, invalidations, finish};
  Drainer drainer{context, overlay,         disk,          ledger,      checkpoint_manager,
                  inboxes, status.roster(), invalidations, shared_files};
  std::function<void(const WorkerName&, const RelayedQuery&)> relayed_query_handler;
  std::map<Stage, Leader> leaders;
  std::optional<Coordinator> coordinator;

  std::vector<std::pair<WorkerName, Frame>> frames;
  std::vector<Packet> deferred_subscriptions;  // See MustSaveMembers.
  bool is_opening_store = false;
  bool may_have_computed = false;  // It has held a state, or its directory was used before.
  bool is_restored = false;        // Its directory has commits, but no worker has used it before.
  bool has_received_gossip = false;
  std::set<Invalidation> deferred_invalidations;  // See MergeOwnExclusions.
  bool needs_reconcile = true;
  std::set<Stage> changed_stages;  // Whose leader, if it is this worker, has new input.
  // The values that the previous round saw.
  Digest epoch;
  uint64_t membership_version = 0;
  Step agreed_step;
  Time next_tick_time = Time::min();
  Time next_expiry_time = Time::min();
  Time next_reconcile_time = Time::min();
  Time next_leader_time = Time::min();
};

}  // namespace farpipe
