#include "worker/replay_supervisor.h"

#include "fork/run_selection.h"
#include "worker/background_job.h"
#include "worker/data_loader.h"

namespace farpipe {
namespace {

constexpr std::chrono::milliseconds kWatchInterval{250};
constexpr std::chrono::seconds kReplayRetryInterval{10};

std::string FindReplayDataError(const WorkerOptions& options, const ReplayState& replay) try {
  if (replay.run_index) {
    const Config config = CreateReplayConfig(options.config, *replay.run_index);
    OpenKnownInputs(config, options, {.data_digest = config.history.back().data_digest});
  }
  return "";
} catch (const Error& error) {
  return error.what();
}

ReplayState SelectCurrentRun(const ReplayState& replay, const RunHistory& history) {
  return replay.Select(history, GetCurrentRunIndex(history));
}

}  // namespace

ReplaySupervisor::ReplaySupervisor(WorkerServices services)
    : services_(services),
      guard_(Step(services.options.config.definition.origin.fork.step),
             std::chrono::milliseconds(services.options.config.runtime.replay_delay_ms)) {}

void ReplaySupervisor::OnHello(const Hello& hello) {
  const ReplayState& replay = hello.run.replay;
  if (!replay.run_index || !HasSameRuns(hello.run.history, services_.options.config.history))
    return;
  RunIdentity run = services_.transport.GetRunIdentity();
  if (run.replay.Follows(replay) && guard_.RefusesReplay(GetMonotonicTime())) {
    run.replay = SelectCurrentRun(replay, run.history);
    services_.transport.AcceptSessions(std::move(run));
  } else if (hello.waiting_for.starts_with(fmt::format("{}: ", kDataResource))) {
    guard_.OnDataMissing();
  } else if (hello.waiting_for.starts_with(kDataResource)) {
    guard_.OnFirstStageAvailable();
  }
}

Task<> ReplaySupervisor::WatchNode(NodeRunner& runner) {
  for (; !services_.exit.HasBegun(); co_await SleepFor(kWatchInterval)) {
    UpdateGuard(runner);
    const std::optional<int> run_index = runner.node().FindRequiredRun();
    if (run_index) co_await RestartInRequiredRun(*run_index);
  }
}

// All workers follow this one, so it first makes sure that stage 0 can run.
Task<> ReplaySupervisor::RestartInRequiredRun(int run_index) {
  const RunHistory& history = services_.options.config.history;
  const ReplayState replay = services_.transport.GetRunIdentity().replay.Select(history, run_index);
  const std::function<std::string()> find_error =
      std::bind_front(FindReplayDataError, std::cref(services_.options), replay);
  const std::string error = co_await RunInBackground(services_.background_thread, find_error);
  if (error.empty()) {
    services_.exit.RestartInRun(
        {history, replay},
        fmt::format("{} run {}.",
                    replay.run_index ? "A fork's origin is unreachable; replaying"
                                     : "The replay continues in",
                    history.at(run_index).run_id.ToHex()));
    co_return;
  }
  services_.console.PrintWarning(
      "a fork's origin is unreachable, and replaying it needs the earlier run's data: " + error);
  co_await SleepFor(kReplayRetryInterval);
}

void ReplaySupervisor::UpdateGuard(NodeRunner& runner) {
  const RunIdentity& run = services_.transport.GetRunIdentity();
  const Time now = GetMonotonicTime();
  if (!run.replay.run_index) return guard_.OnCommittedStep(runner.node().GetCommittedStep(), now);
  const RunStatus status = runner.GetNodeForInput().GetStatus(/*polls_leaders=*/false);
  if (status.stages.empty() || !status.stages.front().leader.empty()) {
    guard_.OnFirstStageAvailable();
  } else if (guard_.ShouldAbandonReplay(now)) {
    services_.exit.RestartInRun(
        {run.history, SelectCurrentRun(run.replay, run.history)},
        "No reachable worker has the data for the replay; returning to the fork.");
  }
}

}  // namespace farpipe
