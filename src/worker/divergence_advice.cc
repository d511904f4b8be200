#include "worker/divergence_advice.h"

#include "fork/recovery_advice.h"
#include "fork/retained_commits.h"
#include "protocol/context.h"

namespace farpipe {
namespace {

// Returns 0 if the directory has no committed checkpoint.
Step ReadLastRetainedStep(const std::filesystem::path& state_directory) try {
  return RetainedCommits(ReadInventories(state_directory), /*requires_all_stages=*/false)
      .GetNewestCommit()
      .record.step;
} catch (const Error&) {
  return Step(0);
}

}  // namespace

std::string AddWorkerRecoveryAdvice(const std::string& failure, const WorkerOptions& options,
                                    const RunStatus& status, Step peer_step,
                                    const std::set<Step>& cluster_steps) {
  const Step run_step =
      std::max(peer_step, status.last_commit ? status.last_commit->step : Step(0));
  const Step own_step = ReadLastRetainedStep(options.state_directory);
  const bool is_current =
      status.phase != kStartingPhase &&
      (own_step > Step(0) ? run_step - own_step <= kMaxTransientStepCount : run_step == Step(0));
  if (is_current) {
    return AddRecoveryAdvice(failure, options.config, options.state_directory, cluster_steps,
                             GetForkTarget(options));
  }
  return fmt::format(
      "{}\nThe run diverged{}. This worker has not caught up, so the others hold its history: keep "
      "their state directories. Start all workers with --paused, and run the command that a "
      "current "
      "worker has printed, or this one with a retained STEP from before the loss rose and a lower "
      "RATE:\n  {} --fork-at STEP --set optimizer.learning_rate=RATE",
      failure, run_step > Step(0) ? fmt::format(" after it had committed step {}", run_step) : "",
      FormatForkCommand(GetForkTarget(options), std::nullopt, {}));
}

}  // namespace farpipe
