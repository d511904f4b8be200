#include "worker/worker.h"

#include "base/descriptor_limit.h"
#include "base/log_output.h"
#include "base/terminal_text.h"
#include "data/remote_buckets.h"
#include "model/fingerprint.h"
#include "trainer/run_progress.h"
#include "worker/archive_supervisor.h"
#include "worker/background_job.h"
#include "worker/bucket_watcher.h"
#include "worker/divergence_advice.h"
#include "worker/query_server.h"
#include "worker/replay_supervisor.h"
#include "worker/run_joiner.h"
#include "worker/startup_state.h"

namespace farpipe {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::seconds kDiskSpaceInterval{5};
// How long `stop` and `fork` wait for a worker that has just started to find every stage.
constexpr std::chrono::seconds kDiscoveryTimeout{5};

// Until the listen address is available, queries are served on the loopback interface.
TransportOptions CreateInitialTransportOptions(TransportOptions options) {
  options.listen_address = "127.0.0.1:0";
  return options;
}

// Connects the parts of a worker's process: it passes the transport's events to the joiner and to
// the node, and the clients' requests to whichever serves them.
class Worker final : private TransportListener {
 public:
  Worker(const WorkerOptions& options, StartupState state);

  [[noreturn]] void RunUntilExit();

 private:
  void OnSessionOpened(const WorkerName& peer) override;
  void OnSessionClosed(const WorkerName& peer, const std::string& reason) override;
  void OnFrame(const WorkerName& peer, const Frame& frame) override;
  void OnWritable() override { GetNodeForInput(); }
  void OnConnectFailed(const std::string& address, ConnectFailure failure,
                       const std::string& reason) override;
  void OnClientRefused(const std::string& host, const std::string& reason,
                       bool is_authenticated) override;
  JoinState GetJoinState() override;
  bool MayDelayHello(const Hello& hello) override { return joiner_.MayDelayHello(hello); }
  std::string OnHello(const Hello& hello, bool is_dialled) override;
  void OnOtherProtocolVersion() override { joiner_.OnOtherProtocolVersion(); }
  void OnNameTaken(const std::string& reason) override;
  void OnQuery(const SharedBytes& request, QueryResponder respond) override;

  void OpenTrace();
  void OnDataChanged();
  void StartNode();
  void OnNodeOutcome(NodeOutcome outcome);
  // Runs for as long as the node does.
  Task<> WatchDiskSpace();
  // Null before the worker has joined a run and once it is exiting.
  Node* GetNodeForInput();

  // For QueryServer.
  StatusReport GetStatus(bool polls_leaders);
  RosterReport CreateRosterReport();
  bool IsDiscoveringPeers();
  bool IsStopping() { return runner_ && runner_->node().IsStopping(); }
  bool SendRelayedQuery(const WorkerName& destination, RelayedQuery message);
  void RequestStop();
  void SubmitDiskJob(std::function<void()> job);
  void StartFork(const RunHistory& history, const RunJoiner::ForkResponder& respond);

  // For WorkerExit.
  bool SendFinalReplies(const std::string& error);
  void FlushOutput(bool is_restart, std::chrono::milliseconds timeout);
  std::string AddDivergenceAdvice(const std::string& failure);
  bool RequestDrain();
  std::set<WorkerName> ListMetWorkers();

  const WorkerOptions& options_;
  NodeOptions node_options_;
  const std::string fork_error_;
  const std::string pause_reason_;
  const bool awaits_bucket_;
  asio::io_context io_context_{1};
  Console console_;
  JobThread background_thread_{"startup"};
  Transport transport_;
  WorkerEndpoint endpoint_{options_, transport_, console_};
  WorkerExit exit_{{options_, io_context_, transport_, console_, endpoint_,
                    std::bind_front(&Worker::SendFinalReplies, this),
                    std::bind_front(&Worker::FlushOutput, this),
                    std::bind_front(&Worker::AddDivergenceAdvice, this),
                    std::bind_front(&Worker::RequestDrain, this),
                    std::bind_front(&Worker::ListMetWorkers, this)}};
  const WorkerServices services_{options_, io_context_, transport_,
                                 console_, exit_,       background_thread_};
  DataLoader data_loader_;
  RunJoiner joiner_;
  ReplaySupervisor replay_supervisor_{services_};
  ArchiveSupervisor archive_supervisor_{services_};
  BucketWatcher bucket_watcher_{services_};
  QueryServer query_server_;
  std::unique_ptr<TraceWriter> trace_;
  std::optional<NodeRunner> runner_;
  std::vector<ForkSummary> line_;  // Caches StatusReport::line, which parses every definition.
  Step peer_step_;  // The highest commit that a worker of this run has named in its hello.
  Clock::time_point discovery_deadline_ = Clock::now() + kDiscoveryTimeout;
};

Worker::Worker(const WorkerOptions& options, StartupState state)
    : options_(options),
      node_options_(std::move(state.node)),
      fork_error_(state.fork_error),
      pause_reason_(state.pause_reason),
      awaits_bucket_(state.selector.awaits_bucket),
      transport_(io_context_, CreateInitialTransportOptions(state.transport), *this),
      data_loader_(services_, std::move(state.computed_config), [this] { OnDataChanged(); }),
      joiner_(services_, endpoint_, data_loader_, std::move(state.selector),
              [this] { StartNode(); }),
      query_server_(
          io_context_, options.state_directory,
          {std::bind_front(&Worker::GetStatus, this), [this] { RequestStop(); },
           std::bind_front(&Worker::SubmitDiskJob, this), std::bind_front(&Worker::StartFork, this),
           [this] {
             WorkerOptions options = options_;
             // A guest of stage 0 checks the data too, because its own workers may be gone.
             if (runner_ && options.stage > 0 &&
                 runner_->node().GetHostedStages().contains(Stage(0))) {
               options.stage = kNoHomeStage;
             }
             return options;
           },
           [this] { return options_.config.history; }, options.name,
           std::bind_front(&Worker::SendRelayedQuery, this),
           std::bind_front(&Worker::IsDiscoveringPeers, this),
           std::bind_front(&Worker::IsStopping, this),
           [this](const PinSet& pins) {
             if (Node* node = GetNodeForInput()) node->AddPins(pins);
           },
           [this](const WorkerName& name) {
             if (Node* node = GetNodeForInput()) node->ForgetWorker(name);
           },
           std::bind_front(&Worker::CreateRosterReport, this), node_options_.directory_id}) {
  node_options_.is_leased = [this](Step step) {
    return query_server_.IsLeased(step) || archive_supervisor_.NeedsStep(step);
  };
  node_options_.is_archiving =
      std::bind_front(&ArchiveSupervisor::IsArchivingEnd, &archive_supervisor_);
  for (const std::string& warning : state.warnings) console_.PrintWarning(warning);
  if (!pause_reason_.empty()) console_.PrintWarning("this worker pauses, because " + pause_reason_);
}

void Worker::RunUntilExit() {
  asio::post(io_context_, [this] { OpenTrace(); });
  SpawnTask(io_context_.get_executor(),
            joiner_.JoinRun(fork_error_, /*needs_data=*/!node_options_.is_paused));
  if (awaits_bucket_) SpawnTask(io_context_.get_executor(), bucket_watcher_.WatchNewRun());
  exit_.RunEventLoop();
}

void Worker::OnSessionOpened(const WorkerName& peer) {
  query_server_.OnSessionOpened(peer);
  joiner_.OnSessionOpened();
  if (Node* node = GetNodeForInput()) node->OnSessionOpened(peer);
}

void Worker::OnSessionClosed(const WorkerName& peer, const std::string& reason) {
  query_server_.OnSessionClosed(peer, reason);
  if (Node* node = GetNodeForInput()) {
    if (reason != kLocalDisconnectReason && reason != kEndOfFileReason) {
      console_.PrintWarning(fmt::format("lost the connection to {}: {}", peer, reason));
    }
    node->OnSessionClosed(peer);
  }
}

void Worker::OnFrame(const WorkerName& peer, const Frame& frame) {
  if (trace_) trace_->AddFrame(TraceWriter::Track::kReceive, peer, frame);
  if (Node* node = GetNodeForInput()) node->OnFrame(peer, frame);
}

void Worker::OnConnectFailed(const std::string& address, ConnectFailure failure,
                             const std::string& reason) {
  if (exit_.HasBegun()) return;
  if (failure != ConnectFailure::kSelf) {
    console_.PrintWarning(fmt::format("cannot connect to {}: {}; retrying", address, reason),
                          Console::WarningKind::kFailedDial);
    if (Node* node = GetNodeForInput()) node->OnConnectFailed(address, reason);
  }
  if (!runner_) joiner_.OnConnectFailed(address, failure, reason);
}

void Worker::OnClientRefused(const std::string& host, const std::string& reason,
                             bool is_authenticated) {
  using enum Console::WarningKind;
  console_.PrintWarning(fmt::format("refused a connection from {}: {}", host, reason),
                        is_authenticated ? kGeneral : kAnonymousClient);
}

JoinState Worker::GetJoinState() {
  if (runner_) joiner_.OnCommittedStep(runner_->node().GetCommittedStep());
  return joiner_.GetJoinState();
}

std::string Worker::OnHello(const Hello& hello, bool is_dialled) {
  if (runner_ && !exit_.HasBegun()) replay_supervisor_.OnHello(hello);
  std::string reason = joiner_.OnHello(hello, is_dialled);
  if (reason.empty()) peer_step_ = std::max(peer_step_, hello.join_state.committed_step);
  return reason;
}

void Worker::OnNameTaken(const std::string& reason) {
  exit_.BeginExit(
      {NodeOutcome::Kind::kFailed, fmt::format("--name must be unique, but {}", reason)});
}

void Worker::OnQuery(const SharedBytes& request, QueryResponder respond) {
  query_server_.HandleRequest(request, respond);
}

void Worker::OpenTrace() {
  if (options_.trace_path.empty()) return;
  try {
    trace_ = std::make_unique<TraceWriter>(options_.trace_path, options_.name, node_options_.stage,
                                           options_.appends_trace);
  } catch (const Error& error) {
    if (!options_.appends_trace) throw;
    console_.PrintWarning(fmt::format("the trace ends at this switch: {}", error.what()));
  }
}

void Worker::OnDataChanged() {
  if (exit_.HasBegun()) return;
  const std::shared_ptr<const Dataset>& dataset = data_loader_.dataset();
  if (!dataset) {
    if (options_.stage < 0) replay_supervisor_.OnDataMissing();
    if (runner_) runner_->GetNodeForInput().SetDataset(nullptr, data_loader_.error());
  } else if (runner_) {
    runner_->SetDataset(dataset);
  } else {
    joiner_.OnLateData();
  }
}

void Worker::StartNode() {
  const Digest data_digest = transport_.GetRunIdentity().data_digest.value();
  const RunHistory& history = options_.config.history;
  node_options_.dataset = data_loader_.dataset();
  // OpenRunInputs has checked the data of a fork.
  if (node_options_.dataset && history.empty() && node_options_.dataset->digest() != data_digest) {
    console_.PrintWarning("this worker's data differs from the run's, so it cannot host stage 0");
    node_options_.dataset = nullptr;
    data_loader_.RejectDataset();
  }
  node_options_.address = endpoint_.GetAdvertisedAddress();
  node_options_.was_referred = joiner_.IsReferred();
  node_options_.run_id = ComputeOriginalRunId(options_.config, data_digest);
  console_.PrintLine(fmt::format(
      "Joined run {}{}", (history.empty() ? node_options_.run_id : history.back().run_id).ToHex(),
      node_options_.is_paused ? ", paused" : ""));
  console_.PrintLine(DescribeRun(options_.config));
  archive_supervisor_.StartUploads(transport_.GetRunIdentity().ListRuns(), node_options_.is_paused);
  runner_.emplace(
      NodeRunner::Dependencies{options_, io_context_, transport_, console_, trace_.get(),
                               std::bind_front(&Worker::OnNodeOutcome, this)},
      node_options_);
  Node& node = runner_->GetNodeForInput();
  if (!node_options_.dataset) node.SetDataset(nullptr, data_loader_.error());
  node.SetRelayedQueryHandler(std::bind_front(&QueryServer::OnRelayedQuery, &query_server_));
  discovery_deadline_ = Clock::now() + kDiscoveryTimeout;
  SpawnTask(io_context_.get_executor(), archive_supervisor_.WatchNode(*runner_));
  if (node_options_.is_paused) return;
  SpawnTask(io_context_.get_executor(), bucket_watcher_.WatchNode(*runner_));
  if (node_options_.max_stage_count < node_options_.definition->GetStageCount()) {
    SpawnTask(io_context_.get_executor(), WatchDiskSpace());
  }
  if (!history.empty())
    SpawnTask(io_context_.get_executor(), replay_supervisor_.WatchNode(*runner_));
}

// The node never meets the workers of a conflicting run.
void Worker::OnNodeOutcome(NodeOutcome outcome) {
  archive_supervisor_.UpdateOutcome(outcome);
  const std::map<WorkerName, ConflictingRun> conflicts = joiner_.ListConflicts();
  if (outcome.kind == NodeOutcome::Kind::kFinished && !conflicts.empty()) {
    const auto& [name, conflict] = *conflicts.begin();
    outcome.message = fmt::format(
        "{}This run is finished, but worker {} is in the conflicting run {}, so copies of the "
        "final "
        "step may have been replaced. Export it before releasing any site.",
        outcome.is_unmirrored ? outcome.message + " " : "", name, conflict.run_id.ToHex());
    outcome.is_unmirrored = true;
  }
  exit_.BeginExit(outcome);
}

Task<> Worker::WatchDiskSpace() {
  const std::function<int()> counter = CreateStageCounter(options_, node_options_);
  const std::function<int()> count_stages = std::cref(counter);  // A copy would lose its state.
  for (; !exit_.HasBegun(); co_await SleepFor(kDiskSpaceInterval)) {
    const int count = co_await RunInBackground(background_thread_, count_stages);
    if (Node* node = GetNodeForInput()) node->RaiseMaxStageCount(count);
  }
}

Node* Worker::GetNodeForInput() {
  return runner_ && !exit_.HasBegun() ? &runner_->GetNodeForInput() : nullptr;
}

StatusReport Worker::GetStatus(bool polls_leaders) {
  StatusReport status{.run = {.reporter = options_.name, .phase = std::string(kStartingPhase)},
                      .version = options_.version};
  if (runner_) {
    status.run = runner_->GetNodeForInput().GetStatus(polls_leaders);
    runner_->reporter().FillTimes(status);
  }
  if (status.run.phase == kPausedState) {
    status.is_overdue = false;
    if (!pause_reason_.empty()) status.run.waiting_for = "a fork, because " + pause_reason_;
  }
  joiner_.FillStatus(status);
  archive_supervisor_.FillStatus(status);
  status.line = line_;
  status.FillFromConfig(options_.config);
  if (line_.empty()) line_ = status.line;
  return status;
}

RosterReport Worker::CreateRosterReport() {
  if (!runner_) return {};
  const std::string phase = runner_->GetNodeForInput().GetStatus(/*polls_leaders=*/false).phase;
  RosterReport report = runner_->node().CreateRosterReport();
  report.is_advancing = phase != kStartingPhase && phase != "stalled" && phase != kPausedState;
  for (KnownWorker& worker : report.workers) {
    worker.was_met |= options_.adopted_run.met_workers.contains(worker.name);
  }
  return report;
}

std::set<WorkerName> Worker::ListMetWorkers() {
  std::set<WorkerName> names = options_.adopted_run.met_workers;
  if (!runner_) return names;
  for (const KnownWorker& worker : runner_->node().CreateRosterReport().workers) {
    if (worker.was_met) names.insert(worker.name);
  }
  return names;
}

bool Worker::IsDiscoveringPeers() {
  if (exit_.HasBegun() || Clock::now() >= discovery_deadline_) return false;
  if (!runner_) return true;
  if (IsStopping()) return false;
  const RunStatus status = runner_->GetNodeForInput().GetStatus(/*polls_leaders=*/false);
  const bool may_have_peers = joiner_.HasStoredRun() || !options_.join_addresses.empty();
  const bool has_absent_worker =
      status.conditions.size() < status.workers.size() + status.departed_workers.size();
  return status.phase == kStartingPhase || status.phase == "stalled" ||
         (status.phase == kPausedState && has_absent_worker) ||
         (may_have_peers && status.conditions.size() < 2);
}

bool Worker::SendRelayedQuery(const WorkerName& destination, RelayedQuery message) {
  return runner_ && runner_->GetNodeForInput().SendRelayedQuery(destination, std::move(message));
}

void Worker::RequestStop() {
  if (Node* node = GetNodeForInput()) {
    node->RequestStop();
  } else {
    exit_.BeginExit({NodeOutcome::Kind::kStopped, "Stopped before joining a run."});
  }
}

void Worker::SubmitDiskJob(std::function<void()> job) {
  if (runner_) return runner_->SubmitDiskJob(std::move(job));
  background_thread_.Submit(std::move(job));
}

void Worker::StartFork(const RunHistory& history, const RunJoiner::ForkResponder& respond) {
  // A peer may have been faster than the client.
  if (exit_.next_run() && HasSameRuns(exit_.next_run()->history, history)) return respond("");
  if (exit_.HasBegun() || IsStopping()) throw Error("worker {} is exiting", options_.name);
  joiner_.StartFork(history, respond);
}

bool Worker::SendFinalReplies(const std::string& error) {
  query_server_.AnswerStopQueries(
      error, runner_ ? runner_->node().GetStoppedPeers() : std::set<WorkerName>());
  return query_server_.IsSendingFinalReply();
}

void Worker::FlushOutput(bool is_restart, std::chrono::milliseconds timeout) {
  if (runner_ && !is_restart) runner_->FlushOutput(Clock::now() + timeout);
  if (trace_) trace_->Flush(Clock::now() + timeout);
}

std::string Worker::AddDivergenceAdvice(const std::string& failure) {
  return AddWorkerRecoveryAdvice(failure, options_, GetStatus(/*polls_leaders=*/false).run,
                                 peer_step_,
                                 runner_ ? runner_->node().ListRetainedSteps() : std::set<Step>());
}

bool Worker::RequestDrain() {
  Node* node = GetNodeForInput();
  if (node == nullptr) return false;
  console_.PrintLine(
      fmt::format("Draining for up to {} ms; a second signal ends this worker at once.",
                  node_options_.settings.grace_period_ms));
  node->RequestDrain();
  return true;
}

}  // namespace

void CheckWorker(WorkerOptions options) {
  const StartupState state = LoadStartupState(options, /*is_dry_run=*/true);
  if (!state.fork_error.empty()) throw Error("{}", state.fork_error);
  for (const std::string& warning : state.warnings) LogToStderr("farpipe: warning: {}", warning);
  if (const std::string& error = state.selector.GetOwnError(); !error.empty()) {
    return PrintEscaped("This worker would ask the others for the run, because {}\n", error);
  }
  if (!state.pause_reason.empty()) {
    return PrintEscaped("This worker would pause, because {}\n", state.pause_reason);
  }
  if (options.stage == 0 && !options.is_paused)
    OpenRunInputs(options.config, options.state_directory);
  PrintEscaped("{}\n{}\n", DescribeRun(options.config), kDryRunMessage);
}

void RunWorker(WorkerOptions options) {
  SelectVerifiedIsa();
  RaiseDescriptorLimit();
  IgnoreWriteSignals();
  const Config given_config = options.config;
  StartupState state;
  RetryDuringOutage([&] {
    options.config = given_config;
    state = LoadStartupState(options);
  });
  Worker(options, std::move(state)).RunUntilExit();
}

}  // namespace farpipe
