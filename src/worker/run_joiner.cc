#include "worker/run_joiner.h"

#include <future>
#include <thread>

#include "store/run_directory.h"
#include "worker/background_job.h"
#include "worker/startup_run.h"
#include "worker/state_directory.h"

namespace farpipe {
namespace {

using Action = RunSelector::Action;

constexpr std::chrono::seconds kResourceRetryInterval{1};
// After this time, a worker that has not joined its run prints why.
constexpr std::chrono::seconds kWaitReportDelay{2};
// After this time, it prints what an operator can do about join addresses that do not answer.
constexpr std::chrono::seconds kBlockedSearchReportDelay{5};
// After this time, it reports the next commit as overdue.
constexpr std::chrono::seconds kJoinOverdueTime{10};

// The restart of the process ends a job that still runs, as a crash would.
std::shared_future<void> StartDetachedJob(std::function<void()> job) {
  std::packaged_task<void()> task(std::move(job));
  std::shared_future<void> result = task.get_future();
  std::thread(std::move(task)).detach();
  return result;
}

bool IsPending(const std::shared_future<void>& job) {
  return job.valid() && job.wait_for(std::chrono::seconds(0)) != std::future_status::ready;
}

Task<> OpenListeners(WorkerEndpoint* endpoint) {
  endpoint->OpenListeners();
  co_return;
}

Task<> ThrowForkError(std::string fork_error) {
  if (!fork_error.empty()) throw Error("{}; `farpipe fork` can undo the fork", fork_error);
  co_return;
}

}  // namespace

RunJoiner::RunJoiner(WorkerServices services, WorkerEndpoint& endpoint, DataLoader& data_loader,
                     RunSelectorOptions selector_options, std::function<void()> start_node)
    : services_(services),
      endpoint_(endpoint),
      data_loader_(data_loader),
      start_node_(std::move(start_node)),
      start_time_(GetMonotonicTime()),
      selector_(std::move(selector_options), start_time_) {}

void RunJoiner::OnSessionOpened() { ApplySelection(); }

Task<> RunJoiner::JoinRun(std::string fork_error, bool needs_data) {
  const std::function<Task<>()> open_listeners = std::bind_front(OpenListeners, &endpoint_);
  const std::function<Task<>()> check_fork = std::bind_front(ThrowForkError, fork_error);
  const std::function<Task<>()> open_data = std::bind_front(&RunJoiner::OpenData, this);
  co_await WaitForResource("its address", open_listeners);
  const std::string archive_error = co_await restorer_.RestoreStage(selector_.options());
  if (!archive_error.empty()) selector_.SetNewRunError(archive_error);
  if (needs_data && selector_.GetOwnError().empty()) {
    co_await WaitForResource("a fork that it can run", check_fork);
    co_await WaitForResource(kDataResource, open_data);
  }
  if (services_.exit.HasBegun()) co_return;
  RunIdentity run = services_.transport.GetRunIdentity();
  AddDataDigest(run);
  if (const std::string& error = selector_.GetOwnError();
      !error.empty() && selector_.options().FindStartError().empty()) {
    services_.console.PrintLine("Asking the other workers for the run, because " + error);
  }
  waiting_for_.clear();
  services_.transport.AcceptSessions(std::move(run));
  const Time search_start_time = GetMonotonicTime();
  selector_.BeginSearch(endpoint_.GetAdvertisedAddress(), search_start_time);
  for (bool is_reported = false, is_published = false;; co_await SleepFor(kEventLoopPollInterval)) {
    ApplySelection();
    if (has_joined_ || services_.exit.HasBegun()) co_return;  // From here on the node dials.
    DialJoinAddresses();
    const Duration duration = GetMonotonicTime() - search_start_time;
    if (duration > kWaitReportDelay && !HasStoredRun() && !std::exchange(is_reported, true)) {
      services_.console.PrintLine("Waiting for " + wait_reason_);
    }
    if (const std::string advice = selector_.DescribeBlockedSearch();
        duration > kBlockedSearchReportDelay && !advice.empty()) {
      services_.console.PrintWarning(advice);
    }
    // Until the wait proves long, a start that is refused leaves the directory unchanged.
    const bool is_long_wait = has_unreachable_address_ || duration > kJoinOverdueTime ||
                              selector_.options().is_history_damaged;
    if (HasStoredRun() && is_long_wait && !std::exchange(is_published, true)) {
      endpoint_.PublishContact(services_.background_thread);
    }
  }
}

Task<> RunJoiner::WaitForResource(std::string resource, std::function<Task<>()> attempt) {
  SetWaitingFor(resource + " to be opened");
  while (!services_.exit.HasBegun()) {
    try {
      co_await attempt();
      co_return;
    } catch (const Error& error) {
      if (!HasStoredRun()) throw;
      SetWaitingFor(fmt::format("{}: {}", resource, error.what()));
      services_.console.PrintWarning("waiting for " + waiting_for_);
    }
    endpoint_.PublishContact(services_.background_thread);
    if (endpoint_.is_listening()) DialJoinAddresses();  // Another worker may have a later fork.
    co_await SleepFor(kResourceRetryInterval);
  }
}

void RunJoiner::SetWaitingFor(std::string waiting_for) {
  services_.transport.RefuseSessions(waiting_for);
  waiting_for_ = std::move(waiting_for);
}

Task<> RunJoiner::OpenData() {
  try {
    co_await data_loader_.OpenData(HasStoredRun());
  } catch (const NewDataError& error) {
    if (HasStoredRun()) throw;
    selector_.SetNewRunError(error.what());
  }
}

// The data of a worker with another home stage has no say in the run's identity.
void RunJoiner::AddDataDigest(RunIdentity& run) {
  const WorkerOptions& options = services_.options;
  if (!data_loader_.dataset() || options.stage > 0 || !run.history.empty()) return;
  const Digest digest = data_loader_.dataset()->digest();
  if (!run.data_digest) run.data_digest = digest;
  if (run.data_digest == digest) return;
  selector_.SetArgumentError(DescribeRefusedArguments(
      options, {.unknown_data_settings = ListDataSettings(options.config)}, run.ListRuns()));
}

void RunJoiner::OnLateData() {
  RunIdentity run = services_.transport.GetRunIdentity();
  if (!waiting_for_.empty() || run.data_digest) return;
  AddDataDigest(run);
  services_.transport.AcceptSessions(std::move(run));
}

bool RunJoiner::HasUnknownData(const Hello& hello) const {
  const RunIdentity& local = services_.transport.GetRunIdentity();
  const JoinState& peer = hello.join_state;
  // Opening the data of a fork has verified it.
  if (has_joined_ || !waiting_for_.empty() || !data_loader_.dataset() || !local.data_digest ||
      !local.history.empty() || services_.options.stage > 0 || !hello.run.data_digest ||
      !(peer.has_history || peer.is_running)) {
    return false;
  }
  const Digest digest = data_loader_.dataset()->digest();
  if (HasStoredRun()) return digest != local.data_digest;
  return std::ranges::none_of(hello.run.ListRuns(),
                              [&](const RunRecord& run) { return HasData(run, digest); });
}

Task<> RunJoiner::OpenPeerFiles(Digest data_digest) {
  co_await data_loader_.OpenPeerFiles(data_digest);
  is_opening_peer_files_ = false;
  if (services_.exit.HasBegun()) co_return;
  RunIdentity run = services_.transport.GetRunIdentity();
  const Digest digest = data_loader_.dataset()->digest();
  if (HasStoredRun()) {
    if (digest == run.data_digest) selector_.SetArgumentError("");  // See AddDataDigest.
    co_return;
  }
  run.data_digest = digest;
  services_.transport.AcceptSessions(std::move(run));
}

void RunJoiner::DialJoinAddresses() {
  for (const std::string& address : selector_.SelectAddresses(GetMonotonicTime())) {
    services_.transport.Connect(address);
  }
}

void RunJoiner::ApplySelection() {
  if (has_joined_ || is_opening_peer_files_ || services_.exit.HasBegun()) return;
  const Transport& transport = services_.transport;
  const Time now = GetMonotonicTime();
  const RunSelector::Decision decision =
      selector_.SelectAction(transport.GetRunIdentity(), transport.GetSessionCount() > 0, now);
  wait_reason_ = decision.reason;
  if (decision.action == Action::kRefuse) {
    services_.exit.BeginExit({NodeOutcome::Kind::kFailed, decision.reason});
  }
  if (decision.action != Action::kProceed) return;
  has_joined_ = true;
  try {
    start_node_();
  } catch (const std::exception& error) {
    // The caller may be a handshake, which would take it for a failed connection.
    return services_.exit.BeginExit({NodeOutcome::Kind::kFailed, error.what()});
  }
  if (const std::string notice = selector_.DescribeNewRun(now); !notice.empty()) {
    services_.console.PrintLine("farpipe: note: " + notice);
  }
}

JoinState RunJoiner::GetJoinState() const { return selector_.GetJoinState(GetMonotonicTime()); }

bool RunJoiner::MayDelayHello(const Hello& hello) const {
  return !services_.exit.HasBegun() &&
         selector_.MayDelayHello(services_.transport.GetRunIdentity(), hello);
}

std::string RunJoiner::OnHello(const Hello& hello, bool is_dialled) {
  if (services_.exit.HasBegun()) return "this worker is exiting";
  restorer_.OnHello(hello);
  if (!is_opening_peer_files_ && HasUnknownData(hello) &&
      std::exchange(peer_data_digest_, hello.run.data_digest) != hello.run.data_digest) {
    is_opening_peer_files_ = true;
    SpawnTask(services_.io_context.get_executor(), OpenPeerFiles(hello.run.data_digest.value()));
  }
  const Time now = GetMonotonicTime();
  if (is_opening_peer_files_) {
    selector_.OnDeferredHello(hello, is_dialled, now);
    return "this worker is looking for the token files of the run";
  }
  const RunIdentity& run = services_.transport.GetRunIdentity();
  const Hello own{.name = services_.options.name, .run = run, .join_state = GetJoinState()};
  if (const std::optional<ConflictingRun> conflict = conflicts_.OnHello(own, hello, now)) {
    services_.console.PrintLine(
        fmt::format("farpipe: error: {}. {}", conflict->message, conflict->advice));
  }
  const RunSelector::Decision decision = selector_.OnHello(run, hello, is_dialled, now);
  if (decision.action == Action::kAdopt) AdoptRun(hello);
  return decision.reason;
}

void RunJoiner::OnConnectFailed(const std::string& address, ConnectFailure failure,
                                const std::string& reason) {
  has_unreachable_address_ |= failure == ConnectFailure::kUnreachable;
  selector_.OnConnectFailed(address, failure, reason, GetMonotonicTime());
  ApplySelection();
}

bool RunJoiner::RecordRunWithTimeout(std::function<void()> record_run) {
  if (IsPending(record_job_)) return false;
  const WorkerOptions& options = services_.options;
  read_job_ =
      StartDetachedJob([directory = options.state_directory] { ReadRunHistory(directory); });
  record_job_ = StartDetachedJob(std::move(record_run));
  record_job_.wait_for(std::chrono::milliseconds(options.config.runtime.disk_timeout_ms));
  if (IsPending(record_job_)) return false;
  record_job_.get();
  return true;
}

void RunJoiner::AdoptRun(const Hello& hello) {
  const WorkerOptions& options = services_.options;
  const RunIdentity& run = hello.run;
  bool has_hung_disk = false;
  try {
    const bool has_other_runs = !HasSameRuns(run.history, options.config.history);
    if (has_other_runs && (has_joined_ || options.adopted_run.has_hung_disk)) {
      has_hung_disk =
          !RecordRunWithTimeout(std::bind_front(RecordAdoptedRun, options.state_directory, run));
      // The next process reads the directory before it answers, so a later hello repeats this.
      if (has_hung_disk && IsPending(read_job_)) {
        return services_.console.PrintWarning(
            "the disk's reads hang, so this worker switches to the fork once they return");
      }
    } else if (has_other_runs || run.history.empty()) {
      RecordAdoptedRun(options.state_directory, run);
      // The next process compares its arguments with the history before it meets a peer.
      data_loader_.RecordPeerInputs();
    }
  } catch (const Error& error) {
    services_.console.PrintWarning(error.what());
    if (run.history.empty()) return;
  }
  const bool is_new_run = run.history.empty() && selector_.options().is_new_run;
  services_.exit.RestartInRun({run.history, run.replay, is_new_run, has_hung_disk, !has_joined_},
                              fmt::format("Switching to the run of worker {}.", hello.name));
}

void RunJoiner::StartFork(const RunHistory& history, const ForkResponder& respond) {
  ValidateHistory(history);
  if (history.size() < 2) throw Error("the request names no fork");
  const RunIdentity& current = services_.transport.GetRunIdentity();
  if (HasSameRuns(history, current.history)) return respond("");
  const RunRecord& fork = history.back();
  const RunIdentity run{fork.definition, current.numerics_fingerprint, fork.data_digest, history};
  if (!selector_.AcceptsFork(current, run)) {
    throw Error("worker {} has another run", services_.options.name);
  }
  const WorkerOptions& options = services_.options;
  if (IsPending(record_job_)) throw Error("the disk of worker {} is hung", options.name);
  if (!RecordRunWithTimeout(std::bind_front(RecordRequestedFork, options.state_directory, run))) {
    return SpawnTask(services_.io_context.get_executor(),
                     WaitForForkRecord(record_job_, history, respond));
  }
  RestartInFork(history, /*has_hung_disk=*/false);
  respond("");
}

// The client needs this write, but the restart must not wait for further ones.
Task<> RunJoiner::WaitForForkRecord(std::shared_future<void> job, RunHistory history,
                                    ForkResponder respond) {
  while (IsPending(job)) co_await SleepFor(kEventLoopPollInterval);
  try {
    job.get();
  } catch (const Error& error) {
    co_return respond(error.what());
  }
  RestartInFork(history, /*has_hung_disk=*/true);
  respond("");
}

void RunJoiner::RestartInFork(const RunHistory& history, bool has_hung_disk) {
  services_.exit.RestartInRun(
      {.history = history, .has_hung_disk = has_hung_disk, .has_unchecked_arguments = !has_joined_},
      "Switching to a fork.");
}

std::map<WorkerName, ConflictingRun> RunJoiner::ListConflicts() const {
  return conflicts_.ListConflicts(GetMonotonicTime());
}

void RunJoiner::FillStatus(StatusReport& status) const {
  const Time now = GetMonotonicTime();
  status.conflicting_runs = conflicts_.ListConflicts(now);
  status.new_run_notice = selector_.DescribeNewRun(now);
  if (has_joined_) return;
  const WorkerOptions& options = services_.options;
  if (waiting_for_.empty()) {
    status.run.waiting_for = wait_reason_;
    if (const std::string advice = selector_.DescribeBlockedSearch(); !advice.empty()) {
      status.run.waiting_for += "; " + advice;
    }
    if (options.stage < 0 && !data_loader_.error().empty()) {
      status.run.waiting_for += "; " + data_loader_.error();
    }
  } else {
    status.run.waiting_for = fmt::format("worker {} is waiting for {}", options.name, waiting_for_);
  }
  // A first start may take long to read its data.
  if (HasStoredRun() || waiting_for_.empty())
    status.is_overdue = now > start_time_ + kJoinOverdueTime;
}

}  // namespace farpipe
