#include "protocol/node.h"

#include "protocol/batching.h"
#include "protocol/replica/leader_reporter.h"
#include "protocol/replica/order_executor.h"
#include "protocol/scheduling/leader.h"
#include "protocol/status_service.h"
#include "protocol/storage/node_metadata.h"
#include "protocol/termination.h"
#include "store/store.h"

namespace farpipe {
namespace {

constexpr Duration kTickInterval = milliseconds(100);
// A leader and its own replica answer each other without the network, this many times per Advance.
constexpr int kMaxRoundCount = 4;

// Combines lambdas for std::visit, which then fails to compile if a message type has no handler.
template <typename... Handlers>
struct Overloaded : Handlers... {
  using Handlers::operator()...;
};
template <typename... Handlers>
Overloaded(Handlers...) -> Overloaded<Handlers...>;

}  // namespace

// Connects the state machines. Inputs only update their records; RunRound derives all actions.
struct Node::Implementation {
  Implementation(NodeOptions options, Host& host) : context{std::move(options), host} {}

  void OpenStore();
  void OnStoreOpened(const StoreContents& contents);
  void DispatchPacket(Packet packet, const SharedBytes& payload);
  void DispatchFrames();
  void DispatchLoopbackPackets();
  void MarkAllChanged();
  void Reconcile();
  void AdvanceLeader();
  // Returns the time at which the overlay has more to do.
  Time RunRound();
  Time Advance(Time now);

  Context context;
  Overlay overlay{context};
  const Membership& membership = overlay.membership();
  Disk disk{context};
  InvalidationLog invalidations{context};
  NodeMetadata metadata{context, overlay, disk, invalidations};
  Ledger ledger{context, overlay, disk};
  Archive archive{context, disk, ledger};
  OrderExecutor executor{context, overlay, disk, ledger, archive};
  LeaderReporter reporter{context, overlay, disk, ledger, archive, executor};
  StatusService status{context, overlay, disk, ledger, invalidations};
  Termination termination{context, overlay, disk, ledger, invalidations};
  LeaderInboxes leader_inboxes{context, membership};
  std::optional<Leader> leader;

  std::vector<std::pair<WorkerName, Frame>> frames;
  bool is_opening_store = false;
  bool needs_reconcile = true;
  bool needs_leader = true;
  // The values that the previous round saw.
  Digest epoch;
  uint64_t membership_version = 0;
  Step commit_step;
  Time next_tick_time = Time::min();
  Time next_reconcile_time = Time::min();
  Time next_leader_time = Time::min();
};

// A worker whose disk fails stays and tries again. If it exited, each restart would make it a
// candidate for copies that it cannot store, and commits would wait for it.
void Node::Implementation::OpenStore() {
  if (disk.IsOpen() || is_opening_store || !disk.IsRetryDue()) return;
  is_opening_store = true;
  disk.Submit(
      [this](Store& store) -> Completion {
        const auto fail_locally = [this](const Error& error) -> Completion {
          return [this, message = std::string(error.what())] { termination.FailLocally(message); };
        };
        try {
          StoreContents contents = store.Open(Ledger::kMaxRecordsInMemory);
          RetentionFiles files = store.GetRetentionFiles();
          const Step log_end =
              contents.recent_commits.empty() ? Step(0) : contents.recent_commits.back().step;
          const std::string pin_report =
              files.AdoptPolicy(context.retention, contents.checkpoints, log_end);
          if (!pin_report.empty()) contents.damage_reports.push_back(pin_report);
          return [this, contents, is_finished = files.IsFinished(context.options.run_id)] {
            if (is_finished) termination.OnFinishedMarkerFound();
            OnStoreOpened(contents);
          };
        } catch (const IncompatibilityError& error) {
          return fail_locally(error);
        } catch (const DirectoryInUseError& error) {
          return fail_locally(error);
        }
      },
      [this](const std::string& error) {
        is_opening_store = false;
        disk.ReportWriteError(error);
      });
}

void Node::Implementation::OnStoreOpened(const StoreContents& contents) {
  disk.ReportOpenedStore();
  ledger.OnStoreOpened(contents.recent_commits);
  archive.OnStoreOpened(contents.checkpoints);
  metadata.OnStoreOpened(contents.metadata);
  context.RecordEvent({.kind = EventKind::kStart,
                       .stage = context.options.stage,
                       .step = ledger.GetDurableStep(),
                       .detail = context.GetName()});
  for (const std::string& report : contents.damage_reports) context.RecordWarning(report);
}

void Node::Implementation::DispatchPacket(Packet packet, const SharedBytes& payload) {
  const WorkerName& source = packet.source;
  const auto store_for_leader = [&](auto& inbox, auto& message) {
    inbox.Store(packet, std::move(message));
    needs_leader = true;
  };
  const Overloaded handlers{
      // The overlay consumes these.
      [](const PresenceUpdate&) {},
      [](const PresenceRequest&) {},
      [](const JoinRequest&) {},
      [](const Referral&) {},
      [](const Bundle&) {},
      [](const Delta&) {},
      [](const DeltaRefusal&) {},
      [&](const Gossip& gossip) {
        invalidations.Merge(gossip.invalidations);
        termination.OnGossip(source, gossip);
        ledger.OnPeerCommitStep(source, gossip.commit_step);
        overlay.OnMembershipDigest(source, gossip.membership_digest);
      },
      [&](const CommitUpdate& update) { ledger.OnUpdate(source, update); },
      [&](const CommitRequest& request) { ledger.OnRequest(source, request); },
      [&](const Shutdown& shutdown) { termination.OnShutdown(source, shutdown); },
      [&](const Subscription& request) { executor.sender().OnSubscription(packet, request); },
      [&](const Chunk& chunk) { needs_reconcile |= executor.OnChunk(source, chunk, payload); },
      [&](const ChunkAck& ack) { executor.sender().OnAck(source, ack); },
      [&](const LinkCredit& credit) { executor.sender().OnCredit(source, credit); },
      [&](const ChunkBacklog& backlog) { executor.receiver().OnBacklog(source, backlog); },
      [&](Orders& orders) { executor.OnOrders(packet, std::move(orders)); },
      [&](CopyOrders& orders) { executor.OnCopyOrders(packet, std::move(orders)); },
      [&](Inventory& inventory) { store_for_leader(leader_inboxes.inventories, inventory); },
      [&](Progress& progress) { store_for_leader(leader_inboxes.progress, progress); },
      [&](StageSummary& summary) { store_for_leader(leader_inboxes.summaries, summary); },
      [&](Statistics& counts) { leader_inboxes.statistics.Store(packet, std::move(counts)); },
      [&](const StatusRequest&) {
        status.OnRequest(source);
        needs_leader = true;
      },
      [&](StatusReply& reply) { status.OnReply(packet, std::move(reply)); },
  };
  std::visit(handlers, packet.message);
  needs_reconcile |= HoldsAnyOf<CommitUpdate, CommitRequest, Shutdown, Subscription, Orders,
                                CopyOrders, StatusRequest>(packet.message);
}

void Node::Implementation::DispatchFrames() {
  for (const auto& [peer, frame] : std::exchange(frames, {})) {
    try {
      for (Packet& packet : overlay.OnFrame(peer, frame)) {
        DispatchPacket(std::move(packet), frame.payload);
      }
    } catch (const Error& error) {
      context.RecordWarning(fmt::format("closing the session with {}: {}", peer, error.what()));
      context.host.Disconnect(peer);
    }
  }
}

void Node::Implementation::DispatchLoopbackPackets() {
  // A link's gateway and its own sender answer each other.
  for (auto packets = overlay.TakeLoopbackPackets(); !packets.empty();
       packets = overlay.TakeLoopbackPackets()) {
    for (Packet& packet : packets) DispatchPacket(std::move(packet), {});
  }
}

void Node::Implementation::MarkAllChanged() {
  needs_reconcile = needs_leader = true;
  reporter.MarkProgressChanged();
}

void Node::Implementation::Reconcile() {
  next_reconcile_time =
      context.now + std::max(kTickInterval, ComputeBatchingDelay(context, membership));
  const Stage previous_stage = context.options.stage;
  if (disk.IsReady() && executor.Advance()) {
    // The worker that answers `stop` names the last commit, and may exit before this one. After a
    // failure, the peers that have exited no longer contradict a faulty worker.
    if (termination.IsShuttingDown()) ledger.WithdrawProposal();
    ledger.Advance();
    archive.Advance();
    reporter.PublishReports();
  }
  metadata.Advance();
  if (context.options.stage != previous_stage) {
    leader.reset();
    needs_reconcile = true;
  }
  overlay.PublishGossip(ledger.GetCommitStep(), invalidations.List());
  status.Advance();
}

void Node::Implementation::AdvanceLeader() {
  needs_leader = false;
  const std::set<WorkerName> requesters = status.TakeRequesters();
  const Presence* elected = membership.FindLeader(context.options.stage);
  if (elected == nullptr || elected->name != context.GetName()) return leader.reset();
  if (!leader) leader.emplace(context, overlay, ledger, invalidations, leader_inboxes);
  leader->Advance(requesters);
  next_leader_time = context.now + ComputeBatchingDelay(context, membership);
}

Time Node::Implementation::RunRound() {
  if (std::exchange(epoch, context.epoch) != context.epoch) {
    leader.reset();
    needs_reconcile = true;
    overlay.SetExcluded(invalidations.ListExcluded());
  }
  overlay.SetOwnCondition(disk.IsReady(), disk.GetError());
  const Time overlay_time = overlay.Advance();
  if (std::exchange(membership_version, membership.GetVersion()) != membership.GetVersion()) {
    MarkAllChanged();
  }
  if (std::exchange(commit_step, ledger.GetCommitStep()) != ledger.GetCommitStep()) {
    MarkAllChanged();
    next_leader_time = context.now;  // Updates may be waiting for the new base step.
  }
  if (std::exchange(needs_reconcile, false)) Reconcile();
  DispatchLoopbackPackets();
  if (needs_leader && context.now >= next_leader_time) AdvanceLeader();
  DispatchLoopbackPackets();
  needs_reconcile |= epoch != context.epoch || commit_step != ledger.GetCommitStep();
  return overlay_time;
}

Time Node::Implementation::Advance(Time now) {
  context.now = now;
  OpenStore();
  if (termination.outcome()) return Time::max();
  disk.Advance();
  DispatchFrames();
  if (now >= next_tick_time) {
    next_tick_time = now + kTickInterval;
    needs_leader = true;
    reporter.MarkProgressChanged();
    leader_inboxes.DropExpired();
    executor.DropExpiredOrders();
  }
  needs_reconcile |= now >= next_reconcile_time;
  if (std::exchange(context.has_completion, false)) {
    needs_reconcile = true;
    reporter.MarkProgressChanged();
  }

  Time overlay_time = RunRound();
  for (int round = 1; round < kMaxRoundCount && needs_reconcile; ++round) overlay_time = RunRound();
  termination.Advance(ledger.IsAppending() || archive.IsBusy() || metadata.IsSaving());
  overlay_time = std::min(overlay_time, overlay.FlushBundles());
  if (needs_reconcile) return now + milliseconds(1);
  return std::min({leader ? next_tick_time : Time::max(), next_reconcile_time, overlay_time,
                   needs_leader ? next_leader_time : Time::max()});
}

Node::Node(NodeOptions options, Host& host)
    : implementation_(std::make_unique<Implementation>(std::move(options), host)) {}

Node::~Node() = default;

void Node::OnSessionOpened(const WorkerName& peer) {
  // The bundles of an earlier session cannot be decoded in this one.
  std::erase_if(implementation_->frames, [&](const auto& entry) { return entry.first == peer; });
  implementation_->overlay.OnSessionOpened(peer);
  implementation_->termination.OnSessionOpened(peer);
  implementation_->needs_reconcile = true;
}

void Node::OnSessionClosed(const WorkerName& peer) {
  implementation_->overlay.OnSessionClosed(peer);
  implementation_->termination.OnSessionClosed(peer);
}

void Node::OnConnectFailed(const std::string& address, const std::string& reason) {
  implementation_->overlay.dialer().OnConnectFailed(address, reason);
}

void Node::OnFrame(const WorkerName& peer, const Frame& frame) {
  implementation_->frames.emplace_back(peer, frame);
}

Time Node::Advance(Time now) { return implementation_->Advance(now); }

void Node::RequestStop() { implementation_->termination.RequestStop(); }

RunStatus Node::GetStatus() {
  implementation_->needs_reconcile = true;
  return implementation_->status.GetStatus();
}

Stage Node::GetStage() const { return implementation_->context.options.stage; }

const TrafficCounters& Node::GetSentBytes() const { return implementation_->overlay.sent_bytes(); }

std::vector<CommitRecord> Node::GetCommitsAfter(Step step) const {
  return implementation_->ledger.ListCommittedAfter(step);
}

const StateInfo* Node::GetNewestStateInfo() const {
  return implementation_->executor.replica().FindNewestStateInfo();
}

std::optional<NodeOutcome> Node::GetOutcome() const {
  return implementation_->termination.outcome();
}

}  // namespace farpipe
