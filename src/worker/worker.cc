#include "worker/worker.h"

#include <csignal>
#include <future>
#include <random>
#include <thread>

#include "base/descriptor_limit.h"
#include "base/log_output.h"
#include "base/serialize.h"
#include "fork/fork_arguments.h"
#include "fork/recovery_advice.h"
#include "model/fingerprint.h"
#include "monitor/monitor.h"
#include "stage/run_inputs.h"
#include "store/retention_files.h"
#include "trainer/run_progress.h"
#include "transport/address.h"
#include "worker/admission.h"
#include "worker/fork_check.h"
#include "worker/node_runner.h"
#include "worker/query_server.h"
#include "worker/replay_guard.h"
#include "worker/run_switch.h"
#include "worker/startup_fork.h"
#include "worker/startup_state.h"
#include "worker/state_directory.h"

namespace farpipe {
namespace {

using Clock = std::chrono::steady_clock;

constexpr std::chrono::milliseconds kJoinPollInterval{10};
// How long an exiting worker waits for its peers, and again for its files.
constexpr std::chrono::seconds kExitTimeout{2};
constexpr std::chrono::seconds kStartupRetryInterval{1};
// How long a worker that can run without its data delays its start for it.
constexpr std::chrono::seconds kOptionalDataTimeout{3};
// After this time, a worker that has not joined its run reports the next commit as overdue.
constexpr std::chrono::seconds kJoinOverdueTime{10};
constexpr std::chrono::seconds kDiskSpaceInterval{5};
constexpr std::chrono::milliseconds kWatchInterval{250};
constexpr std::chrono::seconds kReplayRetryInterval{10};
// How long a worker whose command contradicts its directory looks for a peer that explains it.
constexpr std::chrono::seconds kRunWaitTimeout{5};
// How long other workers have to answer before a --fork-at is carried out without them.
constexpr std::chrono::seconds kForkSurveyTime{5};
// After this time, the join addresses that Admission has not selected yet are dialled at once.
constexpr std::chrono::seconds kMaxFirstDialDelay{2};
// How long `stop` and `fork` wait for a worker that has just started to find every stage.
constexpr std::chrono::seconds kDiscoveryTimeout{5};
constexpr std::chrono::seconds kFinalReplyTimeout{60};
// A rival run is reported for this long after the last handshake with it.
constexpr std::chrono::seconds kRivalLifetime{60};
constexpr const char* kDataResource = "its data";
constexpr const char* kInterruptedMessage = "Interrupted. The same command rejoins the run.";

Time GetMonotonicTime() {
  return std::chrono::duration_cast<Time>(Clock::now().time_since_epoch());
}

// Until the listen address is available, queries are served on the loopback interface.
TransportOptions CreateInitialTransportOptions(TransportOptions options) {
  options.listen_address = "127.0.0.1:0";
  return options;
}

// Whether `data` names each file, and each has a header, so that an incomplete copy fails to open.
bool HasDeclaredSize(const DataConfig& data) {
  const auto has_header = [](const std::string& pattern) {
    std::error_code ignored;
    return std::filesystem::is_regular_file(pattern, ignored) &&
           OpenShard(pattern).offset_bytes > 0;
  };
  return std::ranges::all_of(data.train, has_header) &&
         std::ranges::all_of(data.validation, has_header);
}

// Returns false if RecordAdoptedRun has not ended after `timeout`. The restart of the process then
// ends it, as a crash would.
bool RecordAdoptedRunWithTimeout(const std::filesystem::path& directory, const RunIdentity& run,
                                 std::chrono::milliseconds timeout) {
  std::packaged_task<void()> task([directory, run] { RecordAdoptedRun(directory, run); });
  std::future<void> result = task.get_future();
  std::thread(std::move(task)).detach();
  if (result.wait_for(timeout) != std::future_status::ready) return false;
  result.get();
  return true;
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
  void OnAdoptableRun(const WorkerName& peer, const RunIdentity& run) override;
  void OnHello(const Hello& hello) override;
  void OnNameTaken(const std::string& reason) override;
  void OnQuery(const SharedBytes& request, QueryResponder respond) override;

  Task<> Start();
  // Calls `attempt` until it succeeds; at a first start, only once. `resource` is for the status.
  Task<> WaitForResource(std::string resource, Task<> (Worker::*attempt)());
  void PublishContact();
  void SetWaitingFor(std::string waiting_for);
  // Runs `job` on `thread`, by default the startup thread, and returns its result or throws its
  // exception.
  template <typename Result>
  Task<Result> RunInBackground(std::function<Result()> job, JobThread* thread = nullptr);
  Task<> CheckFork();
  Task<> OpenListeners();
  std::function<RunInputs()> CreateInputsOpener() const;
  Task<> OpenData();
  // Tries until the data is open and is that of the run, also while the node runs.
  Task<> OpenOptionalData();
  void SetDataError(const std::string& error);
  Task<> JoinRun();
  // Whether the run of `hello` ends `run_wait_`, although ShouldAdoptRun is false.
  bool EndsRunWait(const Hello& hello) const;
  void CheckPeerReplay(const Hello& hello);
  void MergePeerSurvey(const Hello& hello);
  // Adds this worker's answer to `fork_survey_`.
  Task<> AnswerForkSurvey(Step fork_step);
  Task<> CreateRequestedFork();
  void StartNodeIfAdmitted();
  // Each runs for as long as the node does.
  Task<> WatchPins();
  Task<> WatchDiskSpace();
  Task<> WatchRequiredRun();
  void UpdateReplayGuard();
  // Null before the worker has joined a run and once it is exiting.
  Node* GetNodeForInput();
  StatusReport GetStatus(bool polls_leaders);
  bool IsDiscoveringPeers();
  bool IsStopping() { return runner_ && runner_->node().IsStopping(); }
  bool SendRelayedQuery(const WorkerName& destination, RelayedQuery message);
  void RequestStop();
  void HoldDisk(std::function<void()> job);
  void StartFork(const RunHistory& history);
  // The node's threads cannot be stopped, so the process restarts.
  void RestartInRun(AdoptedRun run, const std::string& message);
  void OnNodeEnded(const NodeOutcome& outcome);
  Task<> ExitAfterForkSurvey(NodeOutcome outcome);
  void BeginExit(const NodeOutcome& outcome);
  Task<> CloseSessions();
  [[noreturn]] void ExitProcess();

  const WorkerOptions& options_;
  NodeOptions node_options_;
  const bool is_restart_;
  std::optional<RunWait> run_wait_;
  const bool creates_fork_;
  const bool has_damaged_history_;
  ReplayGuard replay_guard_{Step(options_.config.definition.origin.fork.step),
                            std::chrono::milliseconds(options_.config.runtime.replay_delay_ms)};
  // The run of each worker with a rival history, and the time of its last handshake.
  std::map<WorkerName, std::pair<Digest, Clock::time_point>> rival_runs_;
  Clock::time_point run_wait_deadline_;
  ForkSurvey fork_survey_;
  // The worker's own part of `fork_survey_`, if its directory has no run.
  std::optional<ForkSurvey> empty_directory_survey_;
  size_t max_surveyed_run_count_ = 0;  // The longest history of a peer whose survey was merged.
  // FormatForkArguments, if the worker waits for the fork that they request.
  std::string pending_arguments_;
  // Whether the last hello had the same. OnAdoptableRun directly follows its OnHello.
  bool is_peer_fork_pending_ = false;
  Clock::time_point next_survey_answer_time_;
  const Config computed_config_;
  const std::string fork_error_;
  std::optional<AdoptedRun> next_run_;
  int next_listen_descriptor_ = -1;
  std::string waiting_for_;  // Empty once the listeners and the data are open.
  bool is_listening_ = false;
  bool has_met_peer_ = false;
  bool is_exit_deferred_ = false;
  asio::io_context io_context_{1};
  asio::signal_set signals_{io_context_, SIGINT, SIGTERM};
  Console console_;
  Transport transport_;
  Admission admission_;
  QueryServer query_server_;
  std::unique_ptr<TraceWriter> trace_;
  std::optional<Monitor> monitor_;
  JobThread startup_thread_{"startup"};
  JobThread data_thread_{"data"};  // A hung data mount must not block `startup_thread_`.
  std::string data_error_;
  const Clock::time_point start_time_ = Clock::now();
  std::optional<NodeRunner> runner_;
  std::optional<NodeOutcome> outcome_;
  int signal_number_ = 0;
  Clock::time_point discovery_deadline_ = Clock::now() + kDiscoveryTimeout;
};

Worker::Worker(const WorkerOptions& options, StartupState state)
    : options_(options),
      node_options_(std::move(state.node)),
      is_restart_(state.is_restart),
      run_wait_(state.wait),
      creates_fork_(state.creates_fork),
      has_damaged_history_(state.has_damaged_history),
      computed_config_(state.computed_config),
      fork_error_(state.fork_error),
      transport_(io_context_, CreateInitialTransportOptions(state.transport), *this),
      admission_(options.join_addresses,
                 state.is_restart || options.config.definition.GetStageCount() == 1,
                 std::random_device()(), state.is_restart),
      query_server_(
          io_context_, options.state_directory,
          {std::bind_front(&Worker::GetStatus, this), [this] { RequestStop(); },
           std::bind_front(&Worker::HoldDisk, this), std::bind_front(&Worker::StartFork, this),
           [this](const RunHistory& history) {
             return std::bind_front(farpipe::CheckFork, options_, history);
           },
           [this] { return options_.config.history; }, options.name,
           std::bind_front(&Worker::SendRelayedQuery, this),
           std::bind_front(&Worker::IsDiscoveringPeers, this),
           std::bind_front(&Worker::IsStopping, this)}) {
  for (const std::string& warning : state.warnings) console_.PrintWarning(warning);
  if (!run_wait_ || run_wait_->has_deadline || !options.fork_step || has_damaged_history_) return;
  pending_arguments_ = FormatForkArguments(ParseCommandConfig(options), *options.fork_step);
  // A stale peer may adopt this worker's history before AnswerForkSurvey has read the disk.
  transport_.SetForkSurvey(Serialize(
      ForkSurvey{.fork_step = *options.fork_step, .pending_arguments = pending_arguments_}));
}

void Worker::RunUntilExit() {
  signals_.async_wait([this](asio::error_code /*error*/, int signal_number) {
    if (outcome_ && !next_run_) return;
    signal_number_ = signal_number;
    if (std::exchange(next_run_, std::nullopt)) outcome_->message = kInterruptedMessage;
    BeginExit({NodeOutcome::Kind::kStopped, kInterruptedMessage});
  });
  SpawnTask(io_context_.get_executor(), Start());
  try {
    io_context_.run();
  } catch (const std::exception& error) {
    outcome_ = {NodeOutcome::Kind::kFailed, error.what()};
  }
  try {
    ExitProcess();
  } catch (const std::exception& error) {
    // Unwinding would wait for the node's threads, which never end.
    console_.PrintLine(fmt::format("farpipe: error: {}", error.what()));
    console_.Flush(Clock::now() + kExitTimeout);
    std::_Exit(EXIT_FAILURE);
  }
}

void Worker::OnSessionOpened(const WorkerName& peer) {
  query_server_.OnSessionOpened(peer);
  StartNodeIfAdmitted();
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

void Worker::OnAdoptableRun(const WorkerName& peer, const RunIdentity& run) {
  const bool is_fork_pending = run.is_waiting && is_peer_fork_pending_ && !run.history.empty();
  if (outcome_ || !run.data_digest || (has_damaged_history_ && run.history.empty())) return;
  bool has_hung_disk = false;
  try {
    const bool is_new_run = !HasSameRuns(run.history, options_.config.history);
    if (is_new_run && (runner_ || options_.adopted_run.has_hung_disk)) {
      has_hung_disk = !RecordAdoptedRunWithTimeout(
          options_.state_directory, run,
          std::chrono::milliseconds(options_.config.runtime.disk_timeout_ms));
    } else if (is_new_run || run.history.empty()) {
      RecordAdoptedRun(options_.state_directory, run);
    }
  } catch (const Error& error) {
    console_.PrintWarning(error.what());
    if (run.history.empty()) return;
  }
  RestartInRun({run.history, run.replay, is_fork_pending, has_hung_disk},
               fmt::format("Switching to the run of worker {}.", peer));
}

void Worker::OnHello(const Hello& hello) {
  has_met_peer_ = true;
  if (outcome_) return;
  rival_runs_.erase(hello.name);
  if (AreRivalHistories(options_.config.history, hello.run.history)) {
    rival_runs_[hello.name] = {hello.run.history.back().run_id, Clock::now()};
  }
  is_peer_fork_pending_ =
      !pending_arguments_.empty() && !hello.fork_survey.empty() &&
      Deserialize<ForkSurvey>(hello.fork_survey, "fork survey").pending_arguments ==
          pending_arguments_;
  if (EndsRunWait(hello)) return OnAdoptableRun(hello.name, hello.run);
  CheckPeerReplay(hello);
  MergePeerSurvey(hello);
}

bool Worker::EndsRunWait(const Hello& hello) const {
  if (!run_wait_ || hello.run.required_settings || !hello.waiting_for.empty() ||
      hello.run.numerics_fingerprint != transport_.GetRunIdentity().numerics_fingerprint) {
    return false;
  }
  if (!hello.run.is_waiting) {
    if (!is_restart_ && options_.fork_step) {
      return run_wait_->adopts_parent_run ||
             MatchesForkCommand(hello.run.history, options_.config, *options_.fork_step);
    }
    return run_wait_->accepts_stored_run && HasSameRuns(hello.run.history, options_.config.history);
  }
  return run_wait_->adopts_parent_run && !hello.fork_survey.empty() &&
         Deserialize<ForkSurvey>(hello.fork_survey, "fork survey").fork_step == options_.fork_step;
}

void Worker::CheckPeerReplay(const Hello& hello) {
  const ReplayState& replay = hello.run.replay;
  if (!runner_ || !replay.run_index || !HasSameRuns(hello.run.history, options_.config.history))
    return;
  RunIdentity run = transport_.GetRunIdentity();
  if (run.replay.Follows(replay) && replay_guard_.RefusesReplay(GetMonotonicTime())) {
    run.replay = replay.Select(run.history, GetCurrentRunIndex(run.history));
    transport_.AcceptSessions(std::move(run));
  } else if (hello.waiting_for.starts_with(fmt::format("{}: ", kDataResource))) {
    replay_guard_.OnDataMissing();
  } else if (hello.waiting_for.starts_with(kDataResource)) {
    replay_guard_.OnFirstStageAvailable();
  }
}

void Worker::MergePeerSurvey(const Hello& hello) {
  if (hello.fork_survey.empty()) return;
  const auto survey = Deserialize<ForkSurvey>(hello.fork_survey, "fork survey");
  if (hello.run.is_waiting && Clock::now() >= next_survey_answer_time_) {
    // The fork that explains this worker's command may follow the survey.
    if (fork_survey_.fork_step == Step(0)) run_wait_deadline_ += 2 * kForkSurveyTime;
    SpawnTask(io_context_.get_executor(), AnswerForkSurvey(survey.fork_step));
  }
  if (runner_ || fork_survey_.fork_step == Step(0)) return;
  // Without a run of its own, the worker answers for the run of the peer with the latest fork.
  if (empty_directory_survey_ && survey.fork_step == fork_survey_.fork_step &&
      survey.run_id != Digest() && hello.run.history.size() > max_surveyed_run_count_) {
    max_surveyed_run_count_ = hello.run.history.size();
    if (survey.run_id != fork_survey_.run_id) fork_survey_ = *empty_directory_survey_;
  }
  fork_survey_.MergeSurvey(survey);
  transport_.SetForkSurvey(Serialize(fork_survey_));
}

Task<> Worker::AnswerForkSurvey(Step fork_step) {
  next_survey_answer_time_ = Clock::time_point::max();
  const std::function<ForkSurvey()> read_survey =
      std::bind_front(ReadForkSurvey, std::cref(options_), fork_step);
  fork_survey_ = co_await RunInBackground(read_survey);
  fork_survey_.pending_arguments = pending_arguments_;
  empty_directory_survey_ =
      fork_survey_.run_id == Digest() ? std::optional(fork_survey_) : std::nullopt;
  max_surveyed_run_count_ = 0;
  transport_.SetForkSurvey(Serialize(fork_survey_));
  // Only a node changes the checkpoints.
  if (!run_wait_) next_survey_answer_time_ = Clock::now() + kStartupRetryInterval;
}

Task<> Worker::CreateRequestedFork() {
  const Clock::time_point start_time = Clock::now();
  const std::function<std::optional<Config>()> preview =
      std::bind_front(PreviewStartupFork, std::cref(options_));
  co_await RunInBackground(preview);  // Reports a bad setting without waiting for other workers.
  for (; !outcome_; co_await SleepFor(kWatchInterval)) {
    if (Clock::now() < start_time + kForkSurveyTime) continue;
    const std::function<StartupFork()> create_fork =
        std::bind_front(CreateStartupFork, std::cref(options_), fork_survey_);
    const StartupFork fork = co_await RunInBackground(create_fork);
    if (!fork.waiting_for.empty()) {
      run_wait_.value().reason = "the fork is waiting for " + fork.waiting_for;
      console_.PrintWarning(run_wait_.value().reason);
      const std::function<ForkSurvey()> query_workers =
          std::bind_front(QueryRunningWorkers, std::cref(options_));
      const ForkSurvey answers = co_await RunInBackground(query_workers);
      fork_survey_.MergeSurvey(answers);
    } else if (!outcome_) {
      StartFork(fork.history);
    }
  }
}

void Worker::OnNameTaken(const std::string& reason) {
  BeginExit({NodeOutcome::Kind::kFailed, fmt::format("--name must be unique, but {}", reason)});
}

void Worker::OnQuery(const SharedBytes& request, QueryResponder respond) {
  query_server_.HandleRequest(request, respond);
}

Task<> Worker::Start() {
  co_await WaitForResource("its address", &Worker::OpenListeners);
  if (run_wait_ && !run_wait_->has_deadline && is_restart_) PublishContact();
  if (!run_wait_) co_await WaitForResource("a fork that it can run", &Worker::CheckFork);
  if (!run_wait_) co_await WaitForResource(kDataResource, &Worker::OpenData);
  if (outcome_) co_return;
  RunIdentity run = transport_.GetRunIdentity();
  if (run_wait_) {
    console_.PrintLine("Asking the other workers for the run, because " + run_wait_->reason);
    run.is_waiting = true;
  }
  // The data of a worker with another home stage has no say in the run's identity.
  if (node_options_.dataset != nullptr && options_.stage <= 0 && run.history.empty() &&
      !run_wait_) {
    run.data_digest = node_options_.dataset->digest();
    MergeRunIdentity(run, transport_.GetRunIdentity(),
                     "the state directory " + options_.state_directory.string());
  }
  if (!options_.trace_path.empty()) {
    try {
      trace_ = std::make_unique<TraceWriter>(options_.trace_path, options_.name,
                                             node_options_.stage, options_.appends_trace);
    } catch (const Error& error) {
      if (!options_.appends_trace) throw;
      console_.PrintWarning(fmt::format("the trace ends at this switch: {}", error.what()));
    }
  }
  // `launch` gives all its workers the same run.
  transport_.SetSeekingRun(options_.report_descriptor < 0);
  waiting_for_.clear();
  transport_.AcceptSessions(std::move(run));
  if (run_wait_ && !run_wait_->has_deadline && options_.fork_step)
    co_await AnswerForkSurvey(*options_.fork_step);
  if (creates_fork_) SpawnTask(io_context_.get_executor(), CreateRequestedFork());
  co_await JoinRun();
}

Task<> Worker::WaitForResource(std::string resource, Task<> (Worker::*attempt)()) {
  SetWaitingFor(resource + " to be opened");
  while (!outcome_) {
    try {
      co_await (this->*attempt)();
      co_return;
    } catch (const Error& error) {
      if (!is_restart_) throw;
      SetWaitingFor(fmt::format("{}: {}", resource, error.what()));
      console_.PrintWarning("waiting for " + waiting_for_);
    }
    PublishContact();
    // Another worker may have a later fork.
    if (is_listening_ && !options_.config.history.empty()) {
      if (const auto address = admission_.SelectAddress(GetMonotonicTime()))
        transport_.Connect(*address);
    }
    co_await SleepFor(kStartupRetryInterval);
  }
}

void Worker::PublishContact() {
  const uint16_t port = transport_.GetListenPort();
  startup_thread_.SubmitUnlessBacklogged(
      [directory = options_.state_directory, address = is_listening_
                                                           ? GetLocalAddress(options_, port)
                                                           : fmt::format("127.0.0.1:{}", port)] {
        try {
          WriteContactFiles(directory, address);
        } catch (const Error&) {
          // `farpipe status DIR` does not find this worker until its disk works.
        }
      });
}

void Worker::SetWaitingFor(std::string waiting_for) {
  transport_.RefuseSessions(waiting_for);
  waiting_for_ = std::move(waiting_for);
}

template <typename Result>
Task<Result> Worker::RunInBackground(std::function<Result()> job, JobThread* thread) {
  const auto task = std::make_shared<std::packaged_task<Result()>>(std::move(job));
  std::future<Result> result = task->get_future();
  (thread != nullptr ? *thread : startup_thread_).Submit([task] { (*task)(); });
  while (result.wait_for(std::chrono::seconds(0)) != std::future_status::ready) {
    co_await SleepFor(kJoinPollInterval);
  }
  co_return result.get();
}

Task<> Worker::CheckFork() {
  if (!fork_error_.empty()) throw Error("{}; `farpipe fork` can undo the fork", fork_error_);
  co_return;
}

Task<> Worker::OpenListeners() {
  if (!is_listening_) transport_.Listen(options_.listen_address, options_.listen_descriptor);
  is_listening_ = true;
  monitor_.emplace(options_.monitor_address);
  node_options_.address = GetAdvertisedAddress(options_, transport_.GetListenPort());
  console_.PrintLine(
      fmt::format("Worker {}{} is reachable at {}", options_.name,
                  node_options_.has_home_stage ? fmt::format(" of stage {}", options_.stage) : "",
                  node_options_.address));
  monitor_->Start(RunLocator(GetLocalAddress(options_, transport_.GetListenPort()),
                             WorkerClient(options_.secret)),
                  options_.state_directory, options_.config);
  if (!monitor_->url().empty()) console_.PrintLine("Status page: " + monitor_->url());
  co_return;
}

std::function<RunInputs()> Worker::CreateInputsOpener() const {
  return std::bind_front(
      transport_.GetRunIdentity().data_digest ? OpenExistingRunInputs : OpenRunInputs,
      std::cref(computed_config_), options_.state_directory);
}

// Stage 0 needs the data. It lets any other worker host stage 0.
Task<> Worker::OpenData() {
  if (options_.stage > 0 && options_.config.runtime.rebalance_delay_ms == 0) co_return;
  // Without a home stage, the worker that starts a run needs it.
  if (options_.stage == 0 ||
      (options_.stage < 0 && options_.join_addresses.empty() && !is_restart_)) {
    const std::function<RunInputs()> open_inputs = CreateInputsOpener();
    try {
      node_options_.dataset = (co_await RunInBackground(open_inputs)).dataset;
    } catch (const NewDataError& error) {
      if (options_.join_addresses.empty()) throw;
      run_wait_ = {error.what()};
    }
    co_return;
  }
  SpawnTask(io_context_.get_executor(), OpenOptionalData());
  const Clock::time_point deadline = Clock::now() + kOptionalDataTimeout;
  while (!node_options_.dataset && data_error_.empty()) {
    if (Clock::now() > deadline) data_error_ = "it is still opening its data";
    co_await SleepFor(kJoinPollInterval);
  }
}

Task<> Worker::OpenOptionalData() {
  const std::function<bool()> has_declared_size =
      std::bind_front(HasDeclaredSize, std::cref(computed_config_.data));
  for (bool is_retry = false; !outcome_ && !node_options_.dataset; is_retry = true) {
    const Clock::time_point attempt_time = Clock::now();
    const std::function<RunInputs()> open_inputs = CreateInputsOpener();
    try {
      const auto dataset = (co_await RunInBackground(open_inputs, &data_thread_)).dataset;
      if (is_retry && options_.stage < 0 && !transport_.GetRunIdentity().data_digest) {
        const bool is_complete = co_await RunInBackground(has_declared_size, &data_thread_);
        if (!is_complete) {
          throw Error(
              "its data appeared after its start and may be incomplete; to start a new run, "
              "restart this worker once all files are copied");
        }
      }
      const std::optional<Digest> run_digest = transport_.GetRunIdentity().data_digest;
      if ((runner_ || is_retry) && options_.config.history.empty() && run_digest &&
          dataset->digest() != *run_digest) {
        throw Error("its data differs from the run's");
      }
      node_options_.dataset = dataset;
      break;
    } catch (const Error& error) {
      SetDataError(error.what());
    }
    // An attempt may read all token files.
    co_await SleepFor(
        kStartupRetryInterval +
        std::min<Clock::duration>(10 * (Clock::now() - attempt_time), std::chrono::hours(1)));
  }
  if (outcome_) co_return;
  data_error_.clear();
  RunIdentity run = transport_.GetRunIdentity();
  if (runner_) {
    runner_->SetDataset(node_options_.dataset);
  } else if (waiting_for_.empty() && options_.stage < 0 && !run.data_digest) {
    run.data_digest = node_options_.dataset->digest();
    transport_.AcceptSessions(std::move(run));
  }
}

void Worker::SetDataError(const std::string& error) {
  if (std::exchange(data_error_, error) == error) return;
  if (options_.stage < 0) {
    console_.PrintWarning("cannot host stage 0: " + error + "; retrying");
    replay_guard_.OnDataMissing();
  }
  if (Node* node = GetNodeForInput()) node->SetDataset(nullptr, error);
}

Task<> Worker::JoinRun() {
  run_wait_deadline_ = Clock::now() + kRunWaitTimeout;
  Clock::time_point dial_deadline = Clock::now() + kMaxFirstDialDelay;
  while (true) {
    if (run_wait_ && run_wait_->has_deadline && Clock::now() > run_wait_deadline_) {
      BeginExit({NodeOutcome::Kind::kFailed, run_wait_->reason});
    }
    StartNodeIfAdmitted();
    if (runner_ || outcome_) co_return;  // From here on the node dials.
    const std::vector<std::string> unasked_addresses = admission_.ListUnaskedAddresses();
    if (unasked_addresses.empty()) transport_.SetSeekingRun(false);
    if ((creates_fork_ || has_met_peer_) && Clock::now() > dial_deadline) {
      dial_deadline = Clock::time_point::max();
      for (const std::string& address : unasked_addresses) transport_.Connect(address);
    }
    if (const auto address = admission_.SelectAddress(GetMonotonicTime())) {
      transport_.Connect(*address);
    }
    co_await SleepFor(kJoinPollInterval);
  }
}

void Worker::StartNodeIfAdmitted() {
  const std::optional<Digest>& data_digest = transport_.GetRunIdentity().data_digest;
  if (runner_ || outcome_ || !data_digest || run_wait_ || !waiting_for_.empty()) return;
  if (transport_.GetSessionCount() == 0 && !admission_.MayStartWithoutSession()) return;
  // OpenRunInputs has checked the data of a fork.
  if (node_options_.dataset && options_.config.history.empty() &&
      node_options_.dataset->digest() != *data_digest) {
    console_.PrintWarning("this worker's data differs from the run's, so it cannot host stage 0");
    node_options_.dataset = nullptr;
  }
  transport_.SettleRunIdentity();
  node_options_.run_id = ComputeOriginalRunId(options_.config, *data_digest);
  const RunHistory& history = options_.config.history;
  console_.PrintLine("Joined run " +
                     (history.empty() ? node_options_.run_id : history.back().run_id).ToHex());
  console_.PrintLine(DescribeRun(options_.config));
  runner_.emplace(
      NodeRunner::Dependencies{options_, io_context_, transport_, console_, trace_.get(),
                               [this](const NodeOutcome& outcome) { OnNodeEnded(outcome); }},
      node_options_);
  if (!node_options_.dataset) GetNodeForInput()->SetDataset(nullptr, data_error_);
  runner_->GetNodeForInput().SetRelayedQueryHandler(
      std::bind_front(&QueryServer::OnRelayedQuery, &query_server_));
  discovery_deadline_ = Clock::now() + kDiscoveryTimeout;
  SpawnTask(io_context_.get_executor(), WatchPins());
  if (node_options_.max_stage_count < node_options_.definition->GetStageCount()) {
    SpawnTask(io_context_.get_executor(), WatchDiskSpace());
  }
  if (!history.empty()) SpawnTask(io_context_.get_executor(), WatchRequiredRun());
}

Task<> Worker::WatchDiskSpace() {
  const std::function<int()> counter = CreateStageCounter(options_, node_options_);
  const std::function<int()> count_stages = std::cref(counter);  // A copy would lose its state.
  for (; !outcome_; co_await SleepFor(kDiskSpaceInterval)) {
    const int count = co_await RunInBackground(count_stages);
    if (Node* node = GetNodeForInput()) node->RaiseMaxStageCount(count);
  }
}

Task<> Worker::WatchPins() {
  const std::function<PinSet()> read_pins = [this] {
    try {
      return RetentionFiles(GetPosixFileSystem(), options_.state_directory).ReadPins();
    } catch (const Error&) {
      return PinSet();  // The node reports a failed disk.
    }
  };
  PinSet known;
  while (!outcome_) {
    const PinSet pins = co_await RunInBackground(read_pins);
    if (std::exchange(known, pins) != pins && !outcome_) GetNodeForInput()->ReloadPins();
    co_await SleepFor(kWatchInterval);
  }
}

// All workers follow this one, so it first makes sure that stage 0 can run.
Task<> Worker::WatchRequiredRun() {
  for (; !outcome_; co_await SleepFor(kWatchInterval)) {
    UpdateReplayGuard();
    const std::optional<int> run_index = runner_->node().FindRequiredRun();
    if (!run_index) continue;
    const RunHistory& history = options_.config.history;
    const ReplayState replay = transport_.GetRunIdentity().replay.Select(history, *run_index);
    const std::function<std::string()> find_error = [this, replay] {
      try {
        if (replay.run_index) {
          OpenExistingRunInputs(CreateReplayConfig(options_.config, *replay.run_index),
                                options_.state_directory);
        }
        return std::string();
      } catch (const Error& error) {
        return std::string(error.what());
      }
    };
    const std::string error = co_await RunInBackground(find_error);
    if (error.empty()) {
      RestartInRun({history, replay},
                   fmt::format("{} run {}.",
                               replay.run_index ? "A fork's origin is unreachable; replaying"
                                                : "The replay continues in",
                               history.at(*run_index).run_id.ToHex()));
    } else {
      console_.PrintWarning(
          "a fork's origin is unreachable, and replaying it needs the earlier run's data: " +
          error);
      co_await SleepFor(kReplayRetryInterval);
    }
  }
}

void Worker::UpdateReplayGuard() {
  const RunIdentity& run = transport_.GetRunIdentity();
  const Time now = GetMonotonicTime();
  if (!run.replay.run_index) {
    return replay_guard_.OnCommittedStep(runner_->node().GetCommittedStep(), now);
  }
  const RunStatus status = runner_->GetNodeForInput().GetStatus(/*polls_leaders=*/false);
  if (status.stages.empty() || !status.stages.front().leader.empty()) {
    replay_guard_.OnFirstStageAvailable();
  } else if (replay_guard_.ShouldAbandonReplay(now)) {
    RestartInRun({run.history, run.replay.Select(run.history, GetCurrentRunIndex(run.history))},
                 "No reachable worker has the data for the replay; returning to the fork.");
  }
}

Node* Worker::GetNodeForInput() {
  return runner_ && !outcome_ ? &runner_->GetNodeForInput() : nullptr;
}

StatusReport Worker::GetStatus(bool polls_leaders) {
  StatusReport status{.run = {.reporter = options_.name, .phase = std::string(kStartingPhase)},
                      .version = options_.version};
  if (runner_) {
    status.run = runner_->GetNodeForInput().GetStatus(polls_leaders);
    runner_->reporter().FillTimes(status);
  } else if (waiting_for_.empty()) {
    status.run.waiting_for = admission_.DescribeWait();
    if (run_wait_) status.run.waiting_for += "; " + run_wait_->reason;
    if (options_.stage < 0 && !data_error_.empty()) status.run.waiting_for += "; " + data_error_;
  } else {
    status.run.waiting_for =
        fmt::format("worker {} is waiting for {}", options_.name, waiting_for_);
  }
  // A first start may take long to read its data.
  if (!runner_ && (is_restart_ || waiting_for_.empty()))
    status.is_overdue = Clock::now() > start_time_ + kJoinOverdueTime;
  for (const auto& [name, rival] : rival_runs_) {
    if (Clock::now() < rival.second + kRivalLifetime) status.rival_runs[name] = rival.first;
  }
  status.FillFromConfig(options_.config);
  return status;
}

bool Worker::IsDiscoveringPeers() {
  if (outcome_ || Clock::now() >= discovery_deadline_) return false;
  if (!runner_) return true;
  if (IsStopping()) return false;
  const RunStatus status = runner_->GetNodeForInput().GetStatus(/*polls_leaders=*/false);
  const bool may_have_peers = is_restart_ || !options_.join_addresses.empty();
  return status.phase == kStartingPhase || status.phase == "stalled" ||
         (may_have_peers && status.conditions.size() < 2);
}

bool Worker::SendRelayedQuery(const WorkerName& destination, RelayedQuery message) {
  return runner_ && runner_->GetNodeForInput().SendRelayedQuery(destination, std::move(message));
}

void Worker::RequestStop() {
  if (Node* node = GetNodeForInput()) {
    node->RequestStop();
  } else {
    BeginExit({NodeOutcome::Kind::kStopped, "Stopped before joining a run."});
  }
}

void Worker::HoldDisk(std::function<void()> job) {
  if (runner_) return runner_->HoldDisk(std::move(job));
  startup_thread_.Submit(std::move(job));
}

void Worker::StartFork(const RunHistory& history) {
  if (next_run_ && HasSameRuns(next_run_->history, history))
    return;  // A peer was faster than the client.
  if (outcome_ || IsStopping()) {
    throw Error("worker {} is exiting", options_.name);
  }
  ValidateHistory(history);
  const RunIdentity& current = transport_.GetRunIdentity();
  if (history.size() < 2) throw Error("the request names no fork");
  if (history.size() == current.history.size() &&
      history.back().run_id == current.history.back().run_id) {
    return;
  }
  const RunRecord& fork = history.back();
  const RunIdentity run{fork.definition, current.numerics_fingerprint, fork.data_digest, history};
  if (!ShouldAdoptRun(current, run)) throw Error("worker {} has another run", options_.name);
  RecordRequestedFork(options_.state_directory, run);
  RestartInRun({history}, "Switching to a fork.");
}

void Worker::RestartInRun(AdoptedRun run, const std::string& message) {
  if (outcome_) return;
  if (HasSameRuns(run.history, options_.config.history))
    run.has_hung_disk = options_.adopted_run.has_hung_disk;
  next_run_ = std::move(run);
  if (is_listening_) next_listen_descriptor_ = transport_.DuplicateListener();
  BeginExit({NodeOutcome::Kind::kStopped, message});
}

void Worker::OnNodeEnded(const NodeOutcome& outcome) {
  const bool was_surveyed = next_survey_answer_time_ > Clock::now() - kForkSurveyTime;
  if (outcome.kind != NodeOutcome::Kind::kFinished || !(was_surveyed || is_exit_deferred_)) {
    BeginExit(outcome);
  } else if (!std::exchange(is_exit_deferred_, true)) {
    SpawnTask(io_context_.get_executor(), ExitAfterForkSurvey(outcome));
  }
}

// Another worker is about to fork the finished run, and this one must follow.
Task<> Worker::ExitAfterForkSurvey(NodeOutcome outcome) {
  const Clock::time_point deadline = Clock::now() + 2 * kForkSurveyTime;
  for (; !outcome_ && Clock::now() < deadline; co_await SleepFor(kWatchInterval)) {
    for (const std::string& address : options_.join_addresses) transport_.Connect(address);
  }
  BeginExit(outcome);
}

void Worker::BeginExit(const NodeOutcome& outcome) {
  if (outcome_) return;
  outcome_ = outcome;
  // The reply to a relayed fork is queued first.
  asio::post(io_context_, [this] { transport_.Finish(); });
  SpawnTask(io_context_.get_executor(), CloseSessions());
}

Task<> Worker::CloseSessions() {
  const Clock::time_point deadline = Clock::now() + kExitTimeout;
  do {
    co_await SleepFor(std::chrono::milliseconds(5));
  } while (transport_.GetSessionCount() > 0 && Clock::now() < deadline);
  const Clock::time_point reply_deadline = Clock::now() + kFinalReplyTimeout;
  do {
    query_server_.AnswerStopQueries(
        next_run_ ? "it is switching to another run, which continues; repeat `farpipe stop`" : "",
        runner_ ? runner_->node().GetStoppedPeers() : std::set<WorkerName>());
    co_await SleepFor(std::chrono::milliseconds(5));
  } while (query_server_.IsSendingFinalReply() && Clock::now() < reply_deadline);
  if (next_run_) {
    // A signal that the event loop has not read by now would be lost in the restart.
    for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, SIG_DFL);
    co_await SleepFor(kJoinPollInterval);
  }
  io_context_.stop();
}

void Worker::ExitProcess() {
  if (next_run_) {
    if (trace_) trace_->Flush(Clock::now() + kExitTimeout);
    console_.PrintLine(outcome_->message);
    console_.Flush(Clock::now() + kExitTimeout);
    // Peers know the port, even if the system chose it.
    Address address = ParseAddress(options_.listen_address);
    if (is_listening_) address.port = transport_.GetListenPort();
    RestartWorker(options_, FormatAddress(address), next_listen_descriptor_, *next_run_);
  }
  if (runner_) runner_->FlushOutput(Clock::now() + kExitTimeout);
  if (trace_) trace_->Flush(Clock::now() + kExitTimeout);
  const bool has_failed = outcome_->kind == NodeOutcome::Kind::kFailed;
  const bool has_diverged = outcome_->failure_kind == FailureKind::kDivergence;
  const bool is_launched = options_.report_descriptor >= 0;
  if (has_diverged && !is_launched) {
    outcome_->message = AddRecoveryAdvice(outcome_->message, options_.config,
                                          options_.state_directory, /*has_all_stages=*/false);
  }
  if (!outcome_->message.empty()) {
    console_.PrintLine((has_failed ? "farpipe: error: " : "") + outcome_->message);
  }
  if (monitor_ && signal_number_ == 0) {
    const bool has_finished = outcome_->kind == NodeOutcome::Kind::kFinished;
    monitor_->AnnounceEnd(has_failed ? "failed" : (has_finished ? "finished" : "stopped"),
                          outcome_->message);
  }
  console_.Flush(Clock::now() + kExitTimeout);
  if (signal_number_ != 0) {
    std::signal(signal_number_, SIG_DFL);
    std::raise(signal_number_);
  }
  if (outcome_->kind == NodeOutcome::Kind::kStopped) std::_Exit(kWorkerStoppedExitStatus);
  if (has_diverged && is_launched) std::_Exit(kWorkerDivergedExitStatus);
  std::_Exit(has_failed ? EXIT_FAILURE : EXIT_SUCCESS);
}

}  // namespace

void CheckWorker(WorkerOptions options) {
  const StartupState state = LoadStartupState(options, /*is_dry_run=*/true);
  if (!state.fork_error.empty()) throw Error("{}", state.fork_error);
  for (const std::string& warning : state.warnings)
    fmt::print(stderr, "farpipe: warning: {}\n", warning);
  if (const auto fork = state.creates_fork ? PreviewStartupFork(options) : std::nullopt) {
    return fmt::print("{}\n{}\n", DescribeRun(*fork), kDryRunMessage);
  }
  if (state.wait) {
    return fmt::print("This worker would ask the others for the run, because {}.\n",
                      state.wait->reason);
  }
  if (options.stage == 0) OpenRunInputs(options.config, options.state_directory);
  fmt::print("{}\n{}\n", DescribeRun(options.config), kDryRunMessage);
}

void RunWorker(WorkerOptions options) {
  SelectVerifiedIsa();
  RaiseDescriptorLimit();
  IgnoreWriteSignals();
  Worker(options, LoadStartupState(options)).RunUntilExit();
}

}  // namespace farpipe
