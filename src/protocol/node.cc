#include "protocol/node.h"

#include <limits>

#include "protocol/leader.h"
#include "protocol/node_metadata.h"
#include "protocol/object_sender.h"
#include "protocol/replica.h"
#include "protocol/status_service.h"
#include "store/store.h"

namespace farpipe {
namespace {

constexpr Duration kTickInterval = milliseconds(100);
// After the last commit, a worker stays to pass it on: briefly, or longer for a lagging neighbour.
constexpr Duration kMinLinger = milliseconds(300);
constexpr Duration kMaxLinger = seconds(5);
// In a stage with many replicas, reports and orders are batched for this long per replica.
constexpr size_t kMaxUnbatchedReplicas = 8;
constexpr Duration kReportBatching = milliseconds(8);
constexpr Duration kOrderBatching = milliseconds(4);

}  // namespace

// Connects the state machines. Inputs only update their records; Reconcile derives all actions.
struct Node::Implementation {
  Implementation(NodeOptions options, Host& host) : context{std::move(options), host} {}

  void OpenStore();
  void Dispatch(Packet packet, const SharedBytes& payload);
  void Handle(const Packet& packet, const Gossip& gossip);
  void Handle(const Packet& packet, const Shutdown& shutdown);
  Time Advance(Time now);
  void AdvanceLeader();
  void AdvanceReplica();
  bool IsReturnDue();
  void MoveTo(Stage stage);
  void AdvanceStorage();
  void Report();
  void UpdateOutcome();
  bool IsReady() const { return is_store_open || disk.IsHung(); }
  Duration GetBatching(Duration per_replica) const;

  Context context;
  const Stage configured_stage = context.options.stage;
  Overlay overlay{context};
  const Membership& membership = overlay.membership();
  Disk disk{context};
  Verdicts verdicts{context};
  NodeMetadata metadata{context, overlay, disk, verdicts};
  Ledger ledger{context, overlay, disk};
  Archive archive{context, disk, ledger};
  ObjectSender sender{context, overlay};
  ObjectReceiver receiver{context, overlay};
  StateFetcher fetcher{context, archive, disk, receiver};
  std::optional<Replica> replica{std::in_place, context, receiver, fetcher, ledger};
  StatusService status{context, overlay, ledger, verdicts};
  LeaderInboxes leader_inboxes{context, membership};
  Inbox<Orders> orders{context, membership};
  Inbox<CopyOrders> copy_orders{context, membership};
  std::optional<Leader> leader;

  std::vector<std::pair<WorkerName, Frame>> frames;
  std::map<WorkerName, Step> neighbor_commit_steps;
  bool has_started = false;
  bool is_store_open = false;
  bool needs_reconcile = true;
  bool needs_leader = true;
  bool needs_progress_report = true;  // Arriving messages alone are not worth one.
  Digest epoch;
  uint64_t membership_version = 0;
  Step commit_step;
  Time next_tick_time = Time::min();
  Time next_leader_time = Time::min();
  Time next_report_time = Time::min();
  std::optional<Time> return_time;
  std::optional<Shutdown> shutdown;
  std::optional<NodeOutcome> ending;  // Becomes the outcome once the disk and the peers are done.
  Time ending_time{};
  std::optional<NodeOutcome> outcome;
};

void Node::Implementation::OpenStore() {
  disk.Submit(
      [this](Store& store) -> Completion {
        return [this, contents = store.Open(Ledger::kMaxRecordsInMemory)] {
          is_store_open = true;
          ledger.OnStoreOpened(contents.recent_commits);
          archive.OnStoreOpened(contents.checkpoints);
          metadata.OnStoreOpened(contents.metadata);
          context.RecordEvent({.kind = EventKind::kStart,
                               .stage = context.options.stage,
                               .step = ledger.GetDurableStep()});
          for (const std::string& report : contents.damage_reports) context.RecordWarning(report);
        };
      },
      [this](const std::string& error) {
        outcome = {NodeOutcome::Kind::kFailed, error};
      });
}

void Node::Implementation::Handle(const Packet& packet, const Gossip& gossip) {
  verdicts.Merge(gossip.verdicts);
  if (Step* step = FindOrNull(neighbor_commit_steps, packet.source)) *step = gossip.commit_step;
  ledger.OnPeerCommitStep(packet.source, gossip.commit_step);
  overlay.OnMembershipDigest(packet.source, gossip.membership_digest);
}

void Node::Implementation::Handle(const Packet& packet, const Shutdown& message) {
  if (!shutdown && !verdicts.ListExcluded().contains(packet.source)) shutdown = message;
}

void Node::Implementation::Dispatch(Packet packet, const SharedBytes& payload) {
  Message& message = packet.message;
  const auto store_for_leader = [&](auto& inbox, auto& value) {
    inbox.Store(packet, std::move(value));
    needs_leader = true;
  };
  if (const auto* chunk = std::get_if<Chunk>(&message)) {
    const std::optional<ReceivedObject> object = receiver.OnChunk(packet.source, *chunk, payload);
    if (!object) return;
    if (object->key.kind == ObjectKind::kState) {
      fetcher.OnObject(*object);
    } else {
      replica->OnObject(*object);
    }
  } else if (const auto* ack = std::get_if<ChunkAck>(&message)) {
    return sender.OnAck(packet.source, *ack);
  } else if (const auto* backlog = std::get_if<ChunkBacklog>(&message)) {
    return receiver.OnBacklog(packet.source, *backlog);
  } else if (const auto* subscription = std::get_if<Subscription>(&message)) {
    sender.OnSubscription(packet, *subscription);
  } else if (const auto* gossip = std::get_if<Gossip>(&message)) {
    Handle(packet, *gossip);
  } else if (const auto* update = std::get_if<CommitUpdate>(&message)) {
    ledger.OnUpdate(packet.source, *update);
  } else if (const auto* request = std::get_if<CommitRequest>(&message)) {
    ledger.OnRequest(packet.source, *request);
  } else if (const auto* notice = std::get_if<Shutdown>(&message)) {
    Handle(packet, *notice);
  } else if (auto* holdings = std::get_if<Holdings>(&message)) {
    return store_for_leader(leader_inboxes.holdings, *holdings);
  } else if (auto* progress = std::get_if<Progress>(&message)) {
    return store_for_leader(leader_inboxes.progress, *progress);
  } else if (auto* summary = std::get_if<StageSummary>(&message)) {
    return store_for_leader(leader_inboxes.summaries, *summary);
  } else if (auto* statistics = std::get_if<Statistics>(&message)) {
    return leader_inboxes.statistics.Store(packet, std::move(*statistics));
  } else if (auto* new_orders = std::get_if<Orders>(&message)) {
    orders.Store(packet, std::move(*new_orders));
  } else if (auto* copies = std::get_if<CopyOrders>(&message)) {
    copy_orders.Store(packet, std::move(*copies));
  } else if (auto* reply = std::get_if<StatusReply>(&message)) {
    return status.OnReply(packet, std::move(*reply));
  } else {
    status.OnRequest(packet.source);
    needs_leader = true;
  }
  needs_reconcile = true;
}

Duration Node::Implementation::GetBatching(Duration per_replica) const {
  const size_t replica_count = membership.ListReplicas(context.options.stage).size();
  return replica_count > kMaxUnbatchedReplicas ? per_replica * static_cast<int64_t>(replica_count)
                                               : Duration();
}

void Node::Implementation::AdvanceLeader() {
  needs_leader = false;
  const std::set<WorkerName> requesters = status.TakeRequesters();
  const Presence* elected = membership.FindLeader(context.options.stage);
  if (elected == nullptr || elected->name != context.GetName()) return leader.reset();
  if (!leader) leader.emplace(context, overlay, ledger, verdicts, leader_inboxes);
  leader->Advance(requesters);
  next_leader_time = context.now + GetBatching(kOrderBatching);
}

void Node::Implementation::AdvanceReplica() {
  if (!replica->EnterEpoch()) return;
  const Presence* own_leader = membership.FindLeader(context.options.stage);
  const Orders* current = own_leader != nullptr ? orders.Find(own_leader->name) : nullptr;
  if (current != nullptr && current->epoch == context.epoch &&
      current->stage == context.options.stage) {
    replica->SetOrders(*current);
    archive.SetRetentionLimits(current->retention);
    if (current->proposal) ledger.Propose(*current->proposal);
    if (current->move_to && replica->IsIdle()) return MoveTo(*current->move_to);
  }
  if (IsReturnDue() && replica->IsIdle()) return MoveTo(configured_stage);
  for (const ObjectKey& key : sender.TakeRefusedKeys()) replica->Discard(key);
  const std::set<ObjectKey> demand = sender.Serve([&](const ObjectKey& key) {
    SharedBytes bytes = replica->FindObject(key);
    return bytes.empty() && key.digest ? archive.Load(*key.digest) : bytes;
  });
  ObjectSources requests;
  replica->Advance(demand, archive, requests);
  copy_orders.ForEach([&](const Presence&, const CopyOrders& copies) {
    for (const StateSource& source : copies.states) {
      if (copies.epoch != context.epoch || archive.IsSaved(source.info)) continue;
      const SharedBytes bytes = fetcher.Fetch(source);
      if (!bytes.empty()) archive.Save(source.info, bytes);
    }
  });
  fetcher.AddRequests(requests);
  receiver.SetRequests(requests);
  AdvanceStorage();
  Report();
}

// A worker that has moved goes back if its configured stage has no replica left. So moves never
// stall a run in which every stage has a reachable worker that was started for it.
bool Node::Implementation::IsReturnDue() {
  if (context.options.stage == configured_stage ||
      !membership.ListReplicas(configured_stage).empty()) {
    return_time.reset();
  } else if (!return_time) {
    return_time = context.now + milliseconds(context.options.settings.replay_delay_ms);
  }
  return return_time && context.now >= *return_time;
}

// Its checkpoints stay, and count as copies until retention deletes them.
void Node::Implementation::MoveTo(Stage stage) {
  if (stage < Stage(0) || stage >= Stage(context.GetStageCount())) return;
  if (stage == Stage(0) && context.options.dataset == nullptr) return;
  context.RecordWarning(fmt::format("moving from stage {} to stage {}, which needs it more",
                                    context.options.stage, stage));
  context.options.stage = stage;
  orders.Clear();
  leader.reset();
  replica.emplace(context, receiver, fetcher, ledger);
  receiver.SetRequests({});
  needs_reconcile = true;
}

void Node::Implementation::AdvanceStorage() {
  ledger.Advance();
  metadata.Advance();
  archive.Advance();
}

void Node::Implementation::Report() {
  const Stage own_stage = context.options.stage;
  std::set<Stage> stages = archive.ListStages();
  stages.insert(own_stage);
  for (const Stage stage : stages) {
    const Presence* stage_leader = membership.FindLeader(stage);
    if (stage_leader == nullptr) continue;
    Holdings holdings{stage, context.epoch};
    // What a hung disk holds cannot be read, and must not keep the others from replaying it.
    if (!disk.IsHung()) holdings.checkpoints = archive.ListValid(stage);
    if (stage == own_stage) {
      holdings.commit_step = ledger.GetCommitStep();
      replica->AddHoldings(holdings);
      holdings.incoming_states = fetcher.ListIncomingStates();
      if (context.now >= next_report_time && std::exchange(needs_progress_report, false)) {
        next_report_time = context.now + GetBatching(kReportBatching);
        overlay.Publish(stage_leader->name, replica->GetProgress());
      }
    }
    overlay.Publish(stage_leader->name, std::move(holdings));
  }
}

void Node::Implementation::UpdateOutcome() {
  if (context.run_failure && !shutdown) shutdown = {*context.run_failure};
  const bool is_finished = ledger.GetCommitStep() >= context.GetFinalStep();
  if (!ending) {
    ending_time = context.now;
    if (verdicts.ListExcluded().contains(context.GetName())) {
      ending = {NodeOutcome::Kind::kFailed,
                fmt::format("worker {} is excluded from the run: its results differed from those "
                            "of two other replicas, which means faulty hardware",
                            context.GetName())};
    } else if (shutdown) {
      for (const WorkerName& peer : overlay.ListNeighbors()) overlay.Send(peer, *shutdown);
      ending = {
          shutdown->failure.empty() ? NodeOutcome::Kind::kStopped : NodeOutcome::Kind::kFailed,
          shutdown->failure};
    } else if (is_finished) {
      ending = {NodeOutcome::Kind::kFinished};
    }
  }
  if (!ending || context.now < ending_time + kMinLinger) return;
  const bool neighbor_lags =
      std::any_of(neighbor_commit_steps.begin(), neighbor_commit_steps.end(),
                  [&](const auto& entry) { return entry.second < ledger.GetCommitStep(); });
  const bool is_writing = ledger.IsAppending() || archive.IsBusy() || metadata.IsSaving();
  if (!(neighbor_lags || is_writing) || context.now >= ending_time + kMaxLinger) outcome = ending;
}

Time Node::Implementation::Advance(Time now) {
  context.now = now;
  if (!std::exchange(has_started, true)) OpenStore();
  if (outcome) return Time::max();
  disk.Advance();
  for (const auto& [peer, frame] : std::exchange(frames, {})) {
    try {
      if (std::optional<Packet> packet = overlay.OnFrame(peer, frame)) {
        Dispatch(std::move(*packet), frame.payload);
      }
    } catch (const Error& error) {
      context.RecordWarning(fmt::format("closing the session with {}: {}", peer, error.what()));
      context.host.Disconnect(peer);
    }
  }
  if (now >= next_tick_time) {
    next_tick_time = now + kTickInterval;
    needs_reconcile = needs_leader = needs_progress_report = true;
    leader_inboxes.DropExpired();
    orders.DropExpired();
    copy_orders.DropExpired();
  }
  if (std::exchange(context.has_completion, false)) needs_reconcile = needs_progress_report = true;

  Time overlay_time = Time::max();
  // A leader and its own replica answer each other without the network, a bounded number of times.
  constexpr int kMaxRounds = 4;
  for (int round = 0; round < kMaxRounds; ++round) {
    if (std::exchange(epoch, context.epoch) != context.epoch) {
      leader.reset();
      overlay.SetExcluded(verdicts.ListExcluded());
    }
    overlay.SetOwnCondition(IsReady(), disk.GetError());
    overlay_time = overlay.Advance();
    const bool membership_changed =
        std::exchange(membership_version, membership.GetVersion()) != membership.GetVersion();
    if (std::exchange(commit_step, ledger.GetCommitStep()) != ledger.GetCommitStep() ||
        membership_changed) {
      needs_reconcile = needs_leader = needs_progress_report = true;
    }
    if (std::exchange(needs_reconcile, false)) {
      if (IsReady()) AdvanceReplica();
      const Gossip gossip{membership.GetDigest(), ledger.GetCommitStep(), verdicts.List()};
      for (const WorkerName& peer : overlay.ListNeighbors()) overlay.Publish(peer, gossip);
      status.Advance();
    }
    for (Packet& packet : overlay.TakeLoopbackPackets()) Dispatch(std::move(packet), {});
    if (needs_leader && now >= next_leader_time) AdvanceLeader();
    for (Packet& packet : overlay.TakeLoopbackPackets()) Dispatch(std::move(packet), {});
    needs_reconcile = needs_reconcile || epoch != context.epoch;
    if (!needs_reconcile) break;
  }
  UpdateOutcome();
  if (needs_reconcile) return now + milliseconds(1);
  return std::min({next_tick_time, overlay_time, needs_leader ? next_leader_time : Time::max()});
}

Node::Node(NodeOptions options, Host& host)
    : implementation_(std::make_unique<Implementation>(std::move(options), host)) {}

Node::~Node() = default;

void Node::OnSessionOpened(const WorkerName& peer) {
  implementation_->overlay.OnSessionOpened(peer);
  implementation_->neighbor_commit_steps[peer] = Step(0);
  implementation_->needs_reconcile = true;
}

void Node::OnSessionClosed(const WorkerName& peer) {
  implementation_->overlay.OnSessionClosed(peer);
  implementation_->neighbor_commit_steps.erase(peer);
}

void Node::OnConnectFailed(const std::string& address, const std::string& reason) {
  implementation_->overlay.dialer().OnConnectFailed(address, reason);
}

void Node::OnFrame(const WorkerName& peer, const Frame& frame) {
  implementation_->frames.emplace_back(peer, frame);
}

Time Node::Advance(Time now) { return implementation_->Advance(now); }

void Node::RequestStop() {
  if (!implementation_->shutdown) implementation_->shutdown.emplace();
}

RunStatus Node::GetStatus() {
  implementation_->needs_reconcile = true;
  return implementation_->status.GetStatus();
}

Stage Node::GetStage() const { return implementation_->context.options.stage; }

const TrafficCounters& Node::GetSentBytes() const { return implementation_->overlay.sent_bytes(); }

std::vector<CommitRecord> Node::GetCommitsAfter(Step step) const {
  return implementation_->ledger.ListRecordsAfter(step, std::numeric_limits<size_t>::max());
}

const StateInfo* Node::GetNewestStateInfo() const {
  return implementation_->replica->FindNewestStateInfo();
}

std::optional<NodeOutcome> Node::GetOutcome() const { return implementation_->outcome; }

}  // namespace farpipe
