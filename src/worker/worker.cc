#include "worker/worker.h"

#include <csignal>
#include <random>

#include "base/descriptor_limit.h"
#include "base/memory_size.h"
#include "model/fingerprint.h"
#include "monitor/monitor.h"
#include "protocol/context.h"
#include "stage/run_inputs.h"
#include "stage/stage_engine.h"
#include "store/free_space.h"
#include "worker/admission.h"
#include "worker/memory_check.h"
#include "worker/node_runner.h"
#include "worker/query_server.h"
#include "worker/state_directory.h"

namespace farpipe {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kJoinPollInterval{10};
// How long an exiting worker waits for its peers, and again for its files.
constexpr std::chrono::seconds kExitTimeout{2};
constexpr size_t kMinSafeSecretBytes = 16;

Time GetMonotonicTime() {
  return std::chrono::duration_cast<Time>(Clock::now().time_since_epoch());
}

// What a worker knows before it opens a socket.
struct StartupState {
  TransportOptions transport;
  NodeOptions node;  // Without the address and the run ID.
  bool can_work_alone = false;
  std::optional<std::string> memory_warning;
};

// Lets a worker of another stage move to stage 0. Its data has no say in the run's identity.
std::shared_ptr<const Dataset> OpenDatasetIfPresent(const Config& config) {
  try {
    return OpenRunInputs(config).dataset;
  } catch (const Error&) {
    return nullptr;
  }
}

StartupState LoadStartupState(const WorkerOptions& options) {
  const Config& config = options.config;
  std::random_device device;
  StartupState state;
  state.node = {.name = options.name,
                .stage = Stage(options.stage),
                .site = options.site,
                .join_addresses = options.join_addresses,
                .incarnation = std::uniform_int_distribution<uint64_t>()(device),
                .definition = std::make_shared<RunDefinition>(config.definition),
                .settings = config.runtime};
  state.transport = {
      .name = options.name,
      .incarnation = state.node.incarnation,
      .listen_address = options.listen_address,
      .secret = ReadSecretFile(options.secret_file),
      .run = {ListDefinition(config.definition), GetExpectedNumericsFingerprint()},
      .peer_timeout = std::chrono::milliseconds(config.runtime.peer_timeout_ms),
      .socket_buffer_bytes = config.runtime.socket_buffer_bytes,
      .proxy_address = options.proxy_address,
      .no_proxy_addresses = {options.no_proxy_addresses.begin(), options.no_proxy_addresses.end()}};
  if (options.stage == 0) {
    state.node.dataset = OpenRunInputs(config).dataset;
    state.transport.run.data_digest = state.node.dataset->digest();
  } else if (config.runtime.rebalance_delay_ms > 0) {
    state.node.dataset = OpenDatasetIfPresent(config);
  }
  const auto create_engine = [&](Stage stage) {
    return StageEngine(state.node.definition, Digest(), stage, state.node.dataset);
  };
  state.memory_warning = CheckWorkerMemory(
      EstimateWorkerMemory(create_engine(state.node.stage), config.runtime, options.thread_count),
      state.node.stage, GetMemorySizeBytes());
  std::vector<uint64_t> state_sizes_bytes;
  for (Stage stage; stage < Stage(config.definition.GetStageCount()); ++stage) {
    state_sizes_bytes.push_back(create_engine(stage).GetStateSizeBytes());
  }
  // Two steps ahead of the last commit, and one that waits for its deletion.
  const uint64_t required_bytes = EstimateStoreSizeBytes(
      config.runtime, Step(config.definition.training.steps),
      SumOwnAndCopiedStateBytes(state_sizes_bytes, state.node.stage), kMaxUncommittedSteps + 1);
  state.can_work_alone =
      InspectStateDirectory(options.state_directory, required_bytes, state.transport.run) ||
      config.definition.GetStageCount() == 1;
  return state;
}

// The life cycle of a worker process: it joins a run, passes the transport's events to its node,
// and exits.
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
  void OnClientRefused(const std::string& host, const std::string& reason) override;
  void OnNameTaken(const std::string& reason) override;
  void OnQuery(const SharedBytes& request, QueryResponder respond) override;

  Task<> JoinRun();
  void StartNodeIfAdmitted();
  // Null before the worker has joined a run and once it is exiting.
  Node* GetNodeForInput();
  StatusReport GetStatus();
  void RequestStop();
  void BeginExit(const NodeOutcome& outcome);
  Task<> CloseSessions();
  [[noreturn]] void ExitProcess();

  const WorkerOptions& options_;
  NodeOptions node_options_;
  asio::io_context io_context_{1};
  asio::signal_set signals_{io_context_, SIGINT, SIGTERM};
  Console console_;
  Transport transport_;
  Admission admission_;
  QueryServer query_server_;
  std::unique_ptr<TraceWriter> trace_;
  Monitor monitor_;
  std::optional<NodeRunner> runner_;
  std::optional<NodeOutcome> outcome_;
  int signal_number_ = 0;
};

Worker::Worker(const WorkerOptions& options, StartupState state)
    : options_(options),
      node_options_(std::move(state.node)),
      transport_(io_context_, state.transport, *this),
      admission_(options.join_addresses, state.can_work_alone, std::random_device()()),
      query_server_(io_context_, options.state_directory,
                    {[this] { return GetStatus(); }, [this] { RequestStop(); }}),
      monitor_(options.monitor_address) {
  node_options_.address = GetAdvertisedAddress(options, transport_.GetListenPort());
  if (!options.trace_path.empty()) {
    trace_ = std::make_unique<TraceWriter>(options.trace_path, options.name, node_options_.stage);
  }
  console_.PrintLine(fmt::format("Worker {} of stage {} is reachable at {}", options.name,
                                 options.stage, node_options_.address));
  monitor_.Start(
      RunLocator(GetLocalAddress(options, transport_.GetListenPort()), options.secret_file),
      options.state_directory, options.config);
  if (!monitor_.url().empty()) console_.PrintLine("Status page: " + monitor_.url());
  if (state.memory_warning) console_.PrintWarning(*state.memory_warning);
  if (state.transport.secret.size() < kMinSafeSecretBytes) {
    console_.PrintWarning(fmt::format("the secret has fewer than {} characters and can be guessed",
                                      kMinSafeSecretBytes));
  }
}

void Worker::RunUntilExit() {
  signals_.async_wait([this](asio::error_code /*error*/, int signal_number) {
    if (outcome_) return;
    signal_number_ = signal_number;
    BeginExit({NodeOutcome::Kind::kStopped, "Interrupted. The same command rejoins the run."});
  });
  SpawnTask(io_context_.get_executor(), JoinRun());
  try {
    io_context_.run();
  } catch (const std::exception& error) {
    outcome_ = {NodeOutcome::Kind::kFailed, error.what()};
  }
  ExitProcess();
}

void Worker::OnSessionOpened(const WorkerName& peer) {
  StartNodeIfAdmitted();
  if (Node* node = GetNodeForInput()) node->OnSessionOpened(peer);
}

void Worker::OnSessionClosed(const WorkerName& peer, const std::string& reason) {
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
  if (outcome_) return;
  if (failure != ConnectFailure::kSelf) {
    console_.PrintWarning(fmt::format("cannot connect to {}: {}; retrying", address, reason));
    if (Node* node = GetNodeForInput()) node->OnConnectFailed(address, reason);
  }
  if (runner_) return;
  try {
    admission_.OnConnectFailed(address, failure, reason, GetMonotonicTime());
  } catch (const Error& error) {
    BeginExit({NodeOutcome::Kind::kFailed, error.what()});
  }
  StartNodeIfAdmitted();
}

void Worker::OnClientRefused(const std::string& host, const std::string& reason) {
  console_.PrintWarning(fmt::format("refused a connection from {}: {}", host, reason));
}

void Worker::OnNameTaken(const std::string& reason) {
  BeginExit({NodeOutcome::Kind::kFailed, fmt::format("--name must be unique, but {}", reason)});
}

void Worker::OnQuery(const SharedBytes& request, QueryResponder respond) {
  query_server_.HandleRequest(request, respond);
}

Task<> Worker::JoinRun() {
  while (true) {
    StartNodeIfAdmitted();
    if (runner_ || outcome_) co_return;  // From here on the node dials.
    if (const auto address = admission_.SelectAddress(GetMonotonicTime())) {
      transport_.Connect(*address);
    }
    co_await SleepFor(kJoinPollInterval);
  }
}

void Worker::StartNodeIfAdmitted() {
  const std::optional<Digest>& data_digest = transport_.GetRunIdentity().data_digest;
  if (runner_ || outcome_ || !data_digest) return;
  if (transport_.GetSessionCount() == 0 && !admission_.MayStartWithoutSession()) return;
  if (node_options_.dataset && node_options_.dataset->digest() != *data_digest) {
    console_.PrintWarning(
        "this worker's data differs from the run's, so it cannot move to stage 0");
    node_options_.dataset = nullptr;
  }
  node_options_.run_id =
      ComputeRunId(ComputeDefinitionDigest(options_.config.definition), *data_digest);
  console_.PrintLine("Joined run " + node_options_.run_id.ToHex());
  runner_.emplace(
      NodeRunner::Dependencies{options_, io_context_, transport_, console_, trace_.get(),
                               [this](const NodeOutcome& outcome) { BeginExit(outcome); }},
      node_options_);
}

Node* Worker::GetNodeForInput() {
  return runner_ && !outcome_ ? &runner_->GetNodeForInput() : nullptr;
}

StatusReport Worker::GetStatus() {
  const RunDefinition& definition = options_.config.definition;
  StatusReport status{
      .run = {.reporter = options_.name,
              .final_step = Step(definition.training.steps),
              .phase = std::string(kStartingPhase),
              .waiting_for = admission_.DescribeWait()},
      .tokens_per_step = definition.GetTokensPerStep(),
      .uncompressed_message_bytes =
          int64_t{2} * definition.GetTokensPerMicrobatch() * definition.model.hidden_size};
  if (runner_) {
    status.run = runner_->GetNodeForInput().GetStatus();
    runner_->reporter().FillTimes(status);
  }
  return status;
}

void Worker::RequestStop() {
  if (Node* node = GetNodeForInput()) {
    node->RequestStop();
  } else {
    BeginExit({NodeOutcome::Kind::kStopped, "Stopped before joining a run."});
    query_server_.AnswerStopQueries();
  }
}

void Worker::BeginExit(const NodeOutcome& outcome) {
  if (outcome_) return;
  outcome_ = outcome;
  query_server_.AnswerStopQueries();
  transport_.Finish();
  SpawnTask(io_context_.get_executor(), CloseSessions());
}

Task<> Worker::CloseSessions() {
  const Clock::time_point deadline = Clock::now() + kExitTimeout;
  do {
    co_await SleepFor(std::chrono::milliseconds(5));
  } while (transport_.GetSessionCount() > 0 && Clock::now() < deadline);
  io_context_.stop();
}

void Worker::ExitProcess() {
  if (runner_) runner_->FlushOutput(Clock::now() + kExitTimeout);
  if (trace_) trace_->Flush(Clock::now() + kExitTimeout);
  const bool has_failed = outcome_->kind == NodeOutcome::Kind::kFailed;
  if (!outcome_->message.empty()) {
    console_.PrintLine((has_failed ? "farpipe: error: " : "") + outcome_->message);
  }
  console_.Flush(Clock::now() + kExitTimeout);
  if (signal_number_ != 0) {
    std::signal(signal_number_, SIG_DFL);
    std::raise(signal_number_);
  }
  if (outcome_->kind == NodeOutcome::Kind::kStopped) std::_Exit(kWorkerStoppedExitStatus);
  std::_Exit(has_failed ? EXIT_FAILURE : EXIT_SUCCESS);
}

}  // namespace

void RunWorker(const WorkerOptions& options) {
  ValidateWorkerOptions(options);
  SelectVerifiedIsa();
  RaiseDescriptorLimit();
  std::signal(SIGPIPE, SIG_IGN);
  Worker(options, LoadStartupState(options)).RunUntilExit();
}

}  // namespace farpipe
