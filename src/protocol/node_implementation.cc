#include "protocol/node_implementation.h"

#include "protocol/batching.h"
#include "store/store.h"

namespace farpipe {
namespace {

// A leader and its own replica answer each other without the network, this many times per
// ProcessInputs.
constexpr int kMaxRoundCount = 4;

// Combines lambdas for std::visit, which then fails to compile if a message type has no handler.
template <typename... Handlers>
struct Overloaded : Handlers... {
  using Handlers::operator()...;
};
template <typename... Handlers>
Overloaded(Handlers...) -> Overloaded<Handlers...>;

}  // namespace

// A worker whose disk fails stays and tries again. If it exited, each restart would make it a
// candidate for copies that it cannot store, and commits would wait for it.
void Node::Implementation::OpenStore() {
  if (disk.IsOpen() || is_opening_store || !disk.IsRetryDue()) return;
  is_opening_store = true;
  disk.Submit(
      [this, retries_reads = disk.BeginOpenAttempt()](Store& store) -> Completion {
        const auto fail_locally = [this](const Error& error) -> Completion {
          return [this, message = std::string(error.what())] { termination.FailLocally(message); };
        };
        try {
          if (retries_reads) store.reader().CheckReadable();
          StoreContents contents =
              store.Open(Ledger::kMaxRecordsInMemory, /*first_required_step=*/Step(INT64_MAX));
          RetentionFiles files = store.GetRetentionFiles();
          const Step log_end =
              contents.recent_commits.empty() ? Step(0) : contents.recent_commits.back().step;
          return [this, contents, on_planned = policy_adopter.PlanChange(store, log_end),
                  is_finished = files.IsFinished(context.options.run_id),
                  on_pins_loaded = pins.LoadPins(store)] {
            on_pins_loaded();
            on_planned();
            may_have_computed |= !contents.metadata.empty() || contents.is_metadata_lost;
            is_restored = !may_have_computed && !contents.recent_commits.empty();
            OnStoreOpened(contents);
            if (is_finished) finish.OnFinishedMarkerFound();
          };
        } catch (const IncompatibilityError& error) {
          return fail_locally(error);
        } catch (const DirectoryInUseError& error) {
          return fail_locally(error);
        }
      },
      [this](const std::string& error) {
        is_opening_store = false;
        disk.ReportOpenError(error);
      });
}

void Node::Implementation::OnStoreOpened(const StoreContents& contents) {
  disk.ReportOpenedStore();
  if (!contents.write_error.empty()) disk.ReportWriteError(contents.write_error);
  ledger.OnStoreOpened(contents.recent_commits, contents.earlier_state_digests,
                       contents.missing_steps, contents.earlier_commits);
  checkpoint_manager.OnStoreOpened(contents.checkpoints);
  checkpoint_manager.SetUnreadablePaths(contents.unreadable_paths);
  metadata.OnStoreOpened(contents.metadata, contents.is_metadata_lost);
  policy_adopter.DropPinsOfOtherRules(metadata.GetStoredRules());
  policy_merger.OnStoreOpened(metadata.GetStoredRetentionHistory());
  context.RecordEvent({.kind = EventKind::kStart,
                       .stage = context.options.stage,
                       .step = ledger.GetDurableStep(),
                       .detail = context.GetName()});
  for (const std::string& report : contents.damage_reports) context.RecordWarning(report);
}

void Node::Implementation::DispatchPacket(Packet packet, const SharedBytes& payload) {
  const WorkerName& source = packet.source;
  const Stage stage = GetMessageStage(packet.message);
  LeaderInboxes& inbox = inboxes[stage.value()];
  const auto store_for_leader = [&](auto& typed_inbox, auto& message) {
    if (!typed_inbox.IsRefresh(packet, message)) changed_stages.insert(stage);
    typed_inbox.Store(packet, std::move(message));
  };
  const auto store_for_all_leaders = [&](auto& typed_inbox, auto& message) {
    if (!typed_inbox.IsRefresh(packet, message)) MarkLeadersChanged();
    typed_inbox.Store(packet, std::move(message));
  };
  const Overloaded handlers{
      // The overlay consumes these.
      [](const WorkerInfoUpdate&) {},
      [](const WorkerInfoRequest&) {},
      [](const FileListRequest&) {},
      [](const FileListBlock&) {},
      [](const JoinRequest&) {},
      [](const Referral&) {},
      [](const NetworkProbe&) {},
      [](const Bundle&) {},
      [](const Fragment&) {},
      [](const Delta&) {},
      [](const DeltaRefusal&) {},
      [&](const Gossip& gossip) {
        if (gossip.invalidations.contains({context.GetName()})) {
          deferred_invalidations.insert(gossip.invalidations.begin(), gossip.invalidations.end());
          MergeOwnExclusions();
        } else {
          invalidations.Merge(gossip.invalidations);
        }
        has_received_gossip = true;
        invalidations.MergeSuspicions(gossip.suspicions);
        sites.AddSites(gossip.absent_sites);
        finish.OnGossip(source, gossip);
        ledger.OnPeerAgreedStep(source, gossip.agreed_step);
        overlay.OnMembershipDigest(source, gossip.membership_digest);
      },
      [&](const CommitUpdate& update) { ledger.OnUpdate(source, update); },
      [&](const CommitRequest& request) { ledger.OnRequest(source, request); },
      [&](const Shutdown& shutdown) {
        stop_saver.OnShutdown(source);
        termination.OnShutdown(source, shutdown);
      },
      [&](const StopRequest& request) { stop_saver.OnRequest(request); },
      [&](const RelayedQuery& query) {
        if (relayed_query_handler) relayed_query_handler(source, query);
      },
      [&](const RosterRequest& request) { status.OnRosterRequest(source, request); },
      [&](const RosterUpdate& update) { status.OnRosterUpdate(update); },
      [&](const DrainUpdate& update) { drainer.OnUpdate(update); },
      [&](const PinUpdate& update) { pins.OnUpdate(source, update); },
      [&](const StoredStagesRequest& request) { policy_adopter.OnRequest(source, request); },
      [&](const StoredStagesReply& reply) { policy_adopter.OnReply(source, reply); },
      [&](const Subscription& request) {
        needs_reconcile |= replicas.OnSubscription(packet, request);
      },
      [&](const Chunk& chunk) { needs_reconcile |= replicas.OnChunk(source, chunk, payload); },
      [&](const ChunkAck& ack) { replicas.sender().OnAck(source, ack); },
      [&](const LinkCredit& credit) { replicas.sender().OnCredit(credit); },
      [&](const ChunkBacklog& backlog) { replicas.receiver().OnBacklog(source, backlog); },
      [&](Assignment& assignment) {
        needs_reconcile |=
            !replicas.IsSaturated() && !inbox.assignment.IsRefresh(packet, assignment);
        inbox.assignment.Store(packet, std::move(assignment));
      },
      [&](CopyAssignment& assignment) {
        inbox.copy_assignment.Store(packet, std::move(assignment));
      },
      [&](HostingAssignment& assignment) {
        replicas.OnHostingAssignment(packet, std::move(assignment));
      },
      [&](Inventory& inventory) { store_for_leader(inbox.inventories, inventory); },
      [&](Progress& progress) { store_for_leader(inbox.progress, progress); },
      [&](StageShares& shares) { store_for_leader(inbox.shares, shares); },
      [&](StageSummary& summary) { store_for_all_leaders(inbox.summaries, summary); },
      [&](RunSummary& summary) { store_for_all_leaders(inbox.run_summaries, summary); },
      [&](StageTimes& times) { inbox.times.Store(packet, std::move(times)); },
      [&](Statistics& counts) { inbox.statistics.Store(packet, std::move(counts)); },
      [&](const StatusRequest&) {
        status.OnRequest(stage, source);
        changed_stages.insert(stage);
      },
      [&](StatusReply& reply) {
        const Stage described = reply.stage.stage;
        inboxes[described.value()].status_replies.Store(packet, std::move(reply));
      },
  };
  std::visit(handlers, packet.message);
  needs_reconcile |=
      HoldsAnyOf<PinUpdate, CommitUpdate, CommitRequest, Shutdown, CopyAssignment,
                 HostingAssignment, StatusRequest, StoredStagesReply>(packet.message);
}

void Node::Implementation::DispatchFrames() {
  for (const auto& [peer, frame] : std::exchange(frames, {})) {
    try {
      for (Packet& packet : overlay.OnFrame(peer, frame)) {
        if (const auto* subscription = std::get_if<Subscription>(&packet.message)) {
          if (MustDeferSubscription(packet.source, *subscription)) {
            deferred_subscriptions.push_back(std::move(packet));
            continue;
          }
          // A whole subscription supersedes those.
          std::erase_if(deferred_subscriptions,
                        [&](const Packet& deferred) { return deferred.source == packet.source; });
        }
        DispatchPacket(std::move(packet), frame.payload);
      }
    } catch (const Error& error) {
      context.RecordWarning(fmt::format("closing the session with {}: {}", peer, error.what()));
      context.host.Disconnect(peer);
    }
  }
}

// Before the first update there is nothing to continue, so a cluster's start needs no such writes.
bool Node::Implementation::MustSaveMembers() const {
  const auto has_update = [](const auto& entry) {
    return entry.second.highest_held_step() > Step(0);
  };
  return metadata.HasUnsavedMember() &&
         (ledger.GetAgreedStep() > Step(0) || std::ranges::any_of(replicas.replicas(), has_update));
}

// A joiner that has its state from another worker is in that one's stored roster. It needs this
// worker's results, and the other replicas wait for its own.
bool Node::Implementation::MustDeferSubscription(const WorkerName& source,
                                                 const Subscription& subscription) const {
  if (subscription.base_sequence &&
      std::ranges::count(deferred_subscriptions, source, &Packet::source) > 0) {
    return true;
  }
  if (!MustSaveMembers() || metadata.IsMemberSaved(source)) return false;
  const auto is_state = [](const ObjectRequest& request) {
    return request.key.kind == ObjectKind::kState;
  };
  return !metadata.HasSavedMember() || std::ranges::any_of(subscription.requests, is_state);
}

void Node::Implementation::DispatchDeferredSubscriptions() {
  for (Packet& packet : std::exchange(deferred_subscriptions, {})) {
    DispatchPacket(std::move(packet), {});
  }
}

void Node::Implementation::DispatchLoopbackPackets() {
  replicas.sender().ResumeBlockedSends();
  // A link's gateway and its own sender answer each other.
  for (auto packets = overlay.TakeLoopbackPackets(); !packets.empty();
       packets = overlay.TakeLoopbackPackets()) {
    for (Packet& packet : packets) DispatchPacket(std::move(packet), {});
  }
}

void Node::Implementation::MarkLeadersChanged() {
  changed_stages.insert(context.hosted_stages.begin(), context.hosted_stages.end());
}

void Node::Implementation::MarkAllChanged() {
  needs_reconcile = true;
  MarkLeadersChanged();
  reporter.MarkProgressChanged();
}

void Node::Implementation::Reconcile() {
  next_reconcile_time = context.now + ComputeTickInterval(context, membership);
  const std::pair previous_stages(context.hosted_stages, context.standby_stages);
  withdrawal.UpdateWithdrawal(ledger.GetAgreedStep());
  // Known members need no write, so this may end the wait at once.
  if (MustSaveMembers()) metadata.SaveChanges(/*is_urgent=*/true);
  if (!MustSaveMembers()) DispatchDeferredSubscriptions();
  if (disk.IsReady() && replicas.UpdateReplicas()) {
    // The worker that answers `stop` names the last commit, and may exit before this one. After a
    // failure, the peers that have exited no longer contradict a faulty worker.
    if (termination.IsShuttingDown()) ledger.WithdrawProposal();
    ledger.UpdateLog();
    if (!MustSaveMembers()) checkpoint_manager.StartNextChange();
    reporter.PublishReports();
  }
  drainer.PlanLeaderlessHandovers();
  drainer.PublishLogEnd();
  refusal_monitor.CheckRefusals(ledger.GetAgreedStep());
  policy_adopter.ApplyChange(status.roster());
  metadata.SaveChanges();
  pins.ReplicatePins();
  abandoned_runs.DeleteExpiredFiles(status.roster());
  shared_files.ReplicateFiles(ledger.GetAgreedStep());
  needs_reconcile |= std::pair(context.hosted_stages, context.standby_stages) != previous_stages;
  overlay.PublishGossip(ledger.GetAgreedStep(), invalidations.List(), invalidations.suspicions(),
                        finish.GetEndRecord(), sites.ListAbsentSites());
  status.ExchangeStatus();
}

void Node::Implementation::AdvanceLeaders() {
  const auto is_leader = [&](Stage stage) {
    const WorkerInfo* elected = membership.FindLeader(stage);
    return elected != nullptr && elected->name == context.GetName();
  };
  std::erase_if(leaders, [&](const auto& entry) { return !is_leader(entry.first); });
  Duration scan_interval{};
  for (const Stage stage : std::exchange(changed_stages, {})) {
    const std::set<WorkerName> requesters = status.TakeRequesters(stage);
    // A leader that starts a new epoch ends the others.
    if (!is_leader(stage) || epoch != context.epoch) continue;
    leaders.try_emplace(stage, context, stage, overlay, ledger, invalidations, inboxes)
        .first->second.RunLeaderRound(requesters);
    // A round visits the checkpoints of all holders, and a new leader has few itself.
    inboxes[stage.value()].inventories.ForEach(
        [&](const WorkerInfo& /*holder*/, const Inventory& inventory) {
          scan_interval = std::max(scan_interval, ComputeInventoryInterval(inventory));
        });
    next_leader_time =
        context.now + std::max(ComputeRoundInterval(context, membership), scan_interval);
  }
}

Time Node::Implementation::AdvanceCoordinator() {
  const WorkerInfo* elected = membership.FindCoordinator();
  if (elected == nullptr || elected->name != context.GetName()) {
    coordinator.reset();
    return Time::max();
  }
  if (!coordinator) coordinator.emplace(context, overlay, inboxes);
  return coordinator->RunCoordinatorRound(ledger.GetAgreedStep());
}

// Only the store shows whether an exclusion of this name is that of a predecessor.
void Node::Implementation::MergeOwnExclusions() {
  if (deferred_invalidations.empty() || !disk.IsReady()) return;
  invalidations.Merge(std::exchange(deferred_invalidations, {}));
  if (disk.IsOpen() && !may_have_computed) invalidations.ReadmitWorker(context.GetName());
}

void Node::Implementation::ApplyExclusions() {
  const std::set<WorkerName> excluded = invalidations.ListExcluded();
  for (const WorkerName& name : excluded) {
    if (const WorkerInfo* worker = membership.FindRecord(name)) {
      invalidations.RecordExcludedWorker(*worker);
    }
  }
  ledger.ApplyExclusions();
  overlay.SetExcluded(excluded);
}

// What expires depends on the end of this worker's log.
bool Node::Implementation::IsDeleting() const {
  return disk.GetError().empty() &&
         (ledger.IsAppending() || abandoned_runs.IsBusy() || checkpoint_manager.IsDeleting());
}

Time Node::Implementation::RunRound() {
  // A restored worker holds a state from its start, but the first gossip predates its results.
  if (!is_restored || has_received_gossip) {
    may_have_computed |= std::ranges::any_of(replicas.replicas(), [](const auto& entry) {
      return entry.second.highest_held_step().has_value();
    });
  }
  // A leader can assemble a wrong record, and exclude itself, before it holds a state.
  may_have_computed |= invalidations.ListExcluded().contains(context.GetName());
  MergeOwnExclusions();
  if (std::exchange(epoch, context.epoch) != context.epoch) {
    leaders.clear();
    needs_reconcile = true;
    ApplyExclusions();
  }
  context.is_fetching_log = ledger.CountMissingRecords() > ledger.GetMaxRecordsPerUpdate();
  overlay.SetOwnCondition(disk.IsReady() && shared_files.IsReady(),
                          context.options.is_paused && disk.GetError().empty()
                              ? std::string(kPausedDiskError)
                              : disk.GetError());
  const Time overlay_time = overlay.UpdateSessions();
  if (policy_merger.UpdatePolicy()) MarkAllChanged();
  sites.ObserveMembers();
  takeover_timer.ObserveStages();
  if (std::exchange(membership_version, membership.GetVersion()) != membership.GetVersion()) {
    MarkAllChanged();
  }
  if (std::exchange(agreed_step, ledger.GetAgreedStep()) != ledger.GetAgreedStep()) {
    MarkAllChanged();
    next_leader_time = context.now;  // Updates may be waiting for the new base step.
  }
  if (std::exchange(needs_reconcile, false)) Reconcile();
  DispatchLoopbackPackets();
  if (context.now >= next_leader_time) AdvanceLeaders();
  DispatchLoopbackPackets();
  needs_reconcile |= epoch != context.epoch || agreed_step != ledger.GetAgreedStep();
  return overlay_time;
}

Time Node::Implementation::ProcessInputs(Time now) {
  context.now = now;
  if (!context.start_time) context.start_time = now;
  OpenStore();
  if (termination.outcome()) return Time::max();
  disk.UpdateTimes();
  DispatchFrames();
  const bool has_completion = std::exchange(context.has_completion, false);
  if (has_completion || now >= next_tick_time) {
    next_tick_time = now + kTickInterval;
    MarkLeadersChanged();
    reporter.MarkProgressChanged();
  }
  if (now >= next_expiry_time) {
    next_expiry_time = now + kRefreshInterval;
    for (LeaderInboxes& inbox : inboxes) inbox.DropExpired();
  }
  needs_reconcile |= has_completion || now >= next_reconcile_time;

  const Time coordinator_time = AdvanceCoordinator();
  Time overlay_time = RunRound();
  for (int round = 1; round < kMaxRoundCount && needs_reconcile; ++round) overlay_time = RunRound();
  if (stop_saver.SaveBeforeStop()) termination.RequestStop();
  takeover_timer.SaveNextStep();
  drainer.SaveAgreedSteps();
  finish.UpdateFinishedState();
  termination.UpdateTermination(ledger.IsAppending() || pins.IsBusy() || abandoned_runs.IsBusy() ||
                                    checkpoint_manager.IsBusy() || metadata.IsSaving(),
                                disk.IsHung(), std::bind_front(&Implementation::IsDeleting, this));
  needs_reconcile |=
      std::exchange(context.has_safe_end, termination.HasSafeEnd()) != termination.HasSafeEnd();
  if (auto outcome = drainer.UpdateDrain(termination.IsShuttingDown() || context.is_finished)) {
    termination.EndLocally(*std::move(outcome));
  }
  overlay_time = std::min(overlay_time, overlay.FlushBundles());
  if (needs_reconcile || context.has_completion) return now + milliseconds(1);
  return std::min({leaders.empty() ? Time::max() : next_tick_time, coordinator_time,
                   next_reconcile_time, overlay_time,
                   changed_stages.empty() ? Time::max() : std::max(now, next_leader_time)});
}

}  // namespace farpipe
