#include "worker/worker_exit.h"

#include <csignal>

#include "worker/background_job.h"
#include "worker/report.h"
#include "worker/run_switch.h"
#include "worker/worker_endpoint.h"

namespace farpipe {
namespace {

using Clock = std::chrono::steady_clock;

// How long an exiting worker waits for its peers, and again for its files.
constexpr std::chrono::seconds kExitTimeout{2};
constexpr std::chrono::seconds kFinalReplyTimeout{60};
constexpr std::chrono::milliseconds kExitPollInterval{5};
constexpr const char* kInterruptedMessage = "Interrupted. The same command rejoins the run.";
constexpr const char* kSwitchingCause = "is switching to another run";

std::string DescribeSkippedDrain(const char* cause) {
  return fmt::format(
      "Terminated without a handover, because this worker {}. Keep this state directory. The same "
      "command rejoins the run.",
      cause);
}

}  // namespace

WorkerExit::WorkerExit(Dependencies dependencies)
    : dependencies_(std::move(dependencies)), signals_(dependencies_.io_context, SIGINT, SIGTERM) {}

void WorkerExit::WaitForSignal() {
  signals_.async_wait(
      [this](asio::error_code /*error*/, int signal_number) { OnSignal(signal_number); });
}

void WorkerExit::RunEventLoop() {
  WaitForSignal();
  try {
    dependencies_.io_context.run();
  } catch (const std::exception& error) {
    outcome_ = {NodeOutcome::Kind::kFailed, error.what()};
  }
  try {
    ExitProcess(outcome_.value());
  } catch (const std::exception& error) {
    // Unwinding would wait for the node's threads, which never end.
    dependencies_.console.PrintLine(fmt::format("farpipe: error: {}", error.what()));
    dependencies_.console.Flush(Clock::now() + kExitTimeout);
    std::_Exit(EXIT_FAILURE);
  }
}

void WorkerExit::OnSignal(int signal_number) {
  if (outcome_ && !next_run_) return;
  const bool is_first_signal = std::exchange(signal_number_, signal_number) == 0;
  std::string message = kInterruptedMessage;
  if (is_first_signal && signal_number == SIGTERM) {
    if (dependencies_.request_drain()) return WaitForSignal();
    message = DescribeSkippedDrain(next_run_ ? kSwitchingCause : "has not joined a run");
  }
  if (std::exchange(next_run_, std::nullopt)) outcome_.value().message = message;
  BeginExit({NodeOutcome::Kind::kStopped, message});
}

void WorkerExit::RestartInRun(AdoptedRun run, const std::string& message) {
  if (outcome_) return;
  // The next process would not know of the signal.
  if (signal_number_ != 0) {
    return BeginExit({NodeOutcome::Kind::kStopped, DescribeSkippedDrain(kSwitchingCause)});
  }
  const WorkerOptions& options = dependencies_.options;
  if (HasSameRuns(run.history, options.config.history))
    run.has_hung_disk = options.adopted_run.has_hung_disk;
  run.met_workers = dependencies_.list_met_workers();
  next_run_ = std::move(run);
  if (dependencies_.endpoint.is_listening()) {
    next_listen_descriptor_ = dependencies_.transport.DuplicateListener();
  }
  BeginExit({NodeOutcome::Kind::kStopped, message});
}

void WorkerExit::BeginExit(const NodeOutcome& outcome) {
  if (outcome_) return;
  outcome_ = outcome;
  // The reply to a relayed fork is queued first.
  asio::post(dependencies_.io_context, [this] { dependencies_.transport.Finish(); });
  SpawnTask(dependencies_.io_context.get_executor(), CloseSessions());
}

Task<> WorkerExit::CloseSessions() {
  const Clock::time_point deadline = Clock::now() + kExitTimeout;
  do {
    co_await SleepFor(kExitPollInterval);
  } while (dependencies_.transport.GetSessionCount() > 0 && Clock::now() < deadline);
  const Clock::time_point reply_deadline = Clock::now() + kFinalReplyTimeout;
  for (bool is_sending = true; is_sending && Clock::now() < reply_deadline;) {
    is_sending = dependencies_.send_final_replies(
        next_run_ ? "it is switching to another run, which continues; repeat `farpipe stop`" : "");
    co_await SleepFor(kExitPollInterval);
  }
  if (next_run_) {
    // A signal that the event loop has not read by now would be lost in the restart.
    for (const int signal_number : {SIGINT, SIGTERM}) std::signal(signal_number, SIG_DFL);
    co_await SleepFor(kEventLoopPollInterval);
  }
  dependencies_.io_context.stop();
}

void WorkerExit::ExitProcess(NodeOutcome outcome) {
  const WorkerOptions& options = dependencies_.options;
  Console& console = dependencies_.console;
  dependencies_.flush_output(next_run_.has_value(), kExitTimeout);
  if (next_run_) {
    console.PrintLine(outcome.message);
    console.Flush(Clock::now() + kExitTimeout);
    // Peers know the port, even if the system chose it.
    RestartWorker(options, dependencies_.endpoint.GetListenAddress(), next_listen_descriptor_,
                  *next_run_);
  }
  const bool has_failed = outcome.kind == NodeOutcome::Kind::kFailed;
  const bool has_diverged = outcome.failure_kind == FailureKind::kDivergence;
  if (has_diverged && !options.IsLaunched()) {
    outcome.message = dependencies_.add_divergence_advice(outcome.message);
  }
  if (!outcome.message.empty()) {
    console.PrintLine((has_failed ? "farpipe: error: " : "") + outcome.message);
  }
  if (signal_number_ == 0) {
    const bool has_finished = outcome.kind == NodeOutcome::Kind::kFinished;
    dependencies_.endpoint.AnnounceEnd(
        has_failed ? "failed" : (has_finished ? "finished" : "stopped"), outcome.message);
  }
  console.Flush(Clock::now() + kExitTimeout);
  if (signal_number_ != 0) {
    std::signal(signal_number_, SIG_DFL);
    std::raise(signal_number_);
  }
  if (outcome.kind == NodeOutcome::Kind::kStopped) std::_Exit(kWorkerStoppedExitStatus);
  if (outcome.is_unmirrored) std::_Exit(kWorkerUnmirroredExitStatus);
  if (has_diverged && options.IsLaunched()) std::_Exit(kWorkerDivergedExitStatus);
  std::_Exit(has_failed ? EXIT_FAILURE : EXIT_SUCCESS);
}

}  // namespace farpipe
