#include "protocol/node.h"

#include "config/links.h"
#include "protocol/commit/rollback_advice.h"
#include "protocol/node_implementation.h"

namespace farpipe {
namespace {

NodeOptions ApplyPause(NodeOptions options) {
  if (!options.is_paused) return options;
  options.has_home_stage = false;
  options.max_stage_count = 0;
  return options;
}

}  // namespace

const LinkConfig* NodeOptions::FindLink(const std::string& first_site,
                                        const std::string& second_site) const {
  return farpipe::FindLink(links, first_site, second_site);
}

Node::Node(NodeOptions options, Host& host)
    : implementation_(std::make_unique<Implementation>(ApplyPause(std::move(options)), host)) {}

Node::~Node() = default;

void Node::OnSessionOpened(const WorkerName& peer) {
  // The bundles of an earlier session cannot be decoded in this one.
  std::erase_if(implementation_->frames, [&](const auto& entry) { return entry.first == peer; });
  implementation_->overlay.OnSessionOpened(peer);
  implementation_->finish.OnSessionOpened(peer);
  implementation_->ledger.unaudited_steps().OnSessionOpened(peer);
  implementation_->pins.OnSessionOpened(peer);
  implementation_->needs_reconcile = true;
}

void Node::OnSessionClosed(const WorkerName& peer) {
  implementation_->status.OnSessionClosed(peer);
  implementation_->overlay.OnSessionClosed(peer);
  implementation_->finish.OnSessionClosed(peer);
}

void Node::OnConnectFailed(const std::string& address, const std::string& reason) {
  implementation_->overlay.OnConnectFailed(address, reason);
}

void Node::OnFrame(const WorkerName& peer, const Frame& frame) {
  implementation_->frames.emplace_back(peer, frame);
}

Time Node::ProcessInputs(Time now) { return implementation_->ProcessInputs(now); }

void Node::RequestStop() { implementation_->stop_saver.RequestStop(); }

void Node::RequestDrain() { implementation_->context.is_draining = true; }

void Node::ForgetWorker(const WorkerName& name) {
  implementation_->status.roster().ForgetWorker(name);
}

RosterReport Node::CreateRosterReport() const {
  RosterReport report = implementation_->status.roster().CreateReport();
  report.is_restored = implementation_->disk.IsOpen();
  report.is_running = !implementation_->context.options.is_paused;
  return report;
}

bool Node::IsStopping() const {
  return implementation_->stop_saver.HasRequest() || implementation_->termination.IsShuttingDown();
}

const std::set<WorkerName>& Node::GetStoppedPeers() const {
  return implementation_->stop_saver.stopped_peers();
}

bool Node::SendRelayedQuery(const WorkerName& destination, RelayedQuery message) {
  Overlay& overlay = implementation_->overlay;
  if (overlay.membership().FindReachable(destination) == nullptr) return false;
  overlay.Send(destination, std::move(message));
  return true;
}

void Node::SetRelayedQueryHandler(
    std::function<void(const WorkerName&, const RelayedQuery&)> handler) {
  implementation_->relayed_query_handler = std::move(handler);
}

void Node::AddPins(const PinSet& pins) {
  implementation_->context.pins.Merge(pins);
  implementation_->needs_reconcile = true;
}

void Node::RaiseMaxStageCount(int count) {
  if (implementation_->context.options.is_paused) return;
  int& max_stage_count = implementation_->context.options.max_stage_count;
  max_stage_count = std::max(max_stage_count, count);
}

void Node::SetDataset(std::shared_ptr<const Dataset> dataset, std::string error) {
  implementation_->context.options.dataset = std::move(dataset);
  implementation_->context.data_error = std::move(error);
}

std::optional<int> Node::FindRequiredRun() const {
  const Leader* leader = FindOrNull(implementation_->leaders, Stage(0));
  return leader != nullptr ? leader->FindRequiredRun() : std::nullopt;
}

std::optional<Step> Node::FindReplayStep(Stage stage) const {
  const Leader* leader = FindOrNull(implementation_->leaders, stage);
  return leader != nullptr ? leader->FindReplayStep() : std::nullopt;
}

bool Node::LacksInitialWeights() const { return implementation_->context.lacks_initial_weights; }

void Node::AddCheckpointFile(const std::string& path) {
  implementation_->checkpoint_manager.AddFile(path);
  implementation_->needs_reconcile = true;
}

RunStatus Node::GetStatus(bool polls_leaders) {
  implementation_->needs_reconcile = true;
  return implementation_->status.GetStatus(polls_leaders);
}

const std::set<Stage>& Node::GetHostedStages() const {
  return implementation_->context.hosted_stages;
}

const std::map<Stage, StageCounters>& Node::GetStageCounters() const {
  return implementation_->context.stage_counters;
}

const TrafficCounters& Node::GetSentBytes() const { return implementation_->overlay.sent_bytes(); }

const std::set<RetentionRule>& Node::GetPeerRules() const {
  return implementation_->context.retention.peer_rules;
}

std::set<Step> Node::ListRetainedSteps() const {
  return ListRollbackSteps(implementation_->context, GetCommittedStep());
}

void Node::SetArchiveClaim(const ArchiveClaim& claim) {
  implementation_->context.archive_claim = claim;
}

ArchiveClaim Node::CombinePeerClaims(Digest archive_id) const {
  const auto is_copy = [&](const ArchiveClaim& claim) {
    return claim.is_copy && claim.owned_archive != archive_id;
  };
  ArchiveClaim combined;
  for (const WorkerInfo* worker : implementation_->membership.ListReachable()) {
    if (worker->name == implementation_->context.GetName()) continue;
    const ArchiveClaim claim = worker->GetDirectoryReport().archive_claim;
    combined.is_copy |= is_copy(claim);
    if (claim.owned_archive != archive_id) continue;
    combined.owned_archive = archive_id;
    combined.is_confirmed |= claim.is_confirmed;
  }
  for (const WorkerInfo* worker : implementation_->membership.ListUnreachable()) {
    combined.is_copy |= is_copy(worker->GetDirectoryReport().archive_claim);
  }
  return combined;
}

Step Node::GetCommittedStep() const { return implementation_->ledger.GetCommittedStep(); }

std::vector<CommitRecord> Node::GetCommitsAfter(Step step) const {
  return implementation_->ledger.ListCommittedAfter(step);
}

std::vector<CommitRecord> Node::GetUncommittedAfter(Step step) const {
  const Ledger& ledger = implementation_->ledger;
  return ledger.ListRecordsAfter(std::max(step, ledger.GetCommittedStep()), SIZE_MAX);
}

const StateInfo* Node::FindNewestStateInfo(Stage stage) const {
  const Replica* replica = FindOrNull(implementation_->replicas.replicas(), stage);
  return replica != nullptr ? replica->FindNewestStateInfo() : nullptr;
}

std::optional<NodeOutcome> Node::GetOutcome() const {
  return implementation_->termination.outcome();
}

}  // namespace farpipe
