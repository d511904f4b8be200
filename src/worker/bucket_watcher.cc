#include "worker/bucket_watcher.h"

#include "base/url_check.h"
#include "data/remote_buckets.h"
#include "fork/run_selection.h"
#include "stage/load_config.h"
#include "worker/background_job.h"

namespace farpipe {
namespace {

constexpr std::chrono::seconds kMinRetryInterval{1};
// An attempt may download all weights, only to find that they have changed.
constexpr std::chrono::seconds kMaxRetryInterval{30};

bool HasOutageEnded(const Config& config) try {
  CompleteConfig(config, nullptr);
  return true;
} catch (const RemoteOutageError&) {
  return false;
} catch (const Error&) {
  return true;  // The next process reports it.
}

bool CanOpenInitialWeights(const Config& config, int run_index) {
  return CreateReplayConfig(config, run_index).definition.initial_weights != nullptr;
}

}  // namespace

Task<> BucketWatcher::WatchNewRun() {
  const WorkerOptions& options = services_.options;
  const std::function<bool()> has_outage_ended =
      std::bind_front(HasOutageEnded, ParseConfigSource(options.config_source));
  thread_.emplace("bucket");
  while (!services_.exit.HasBegun()) {
    co_await SleepFor(kMinRetryInterval);
    const bool has_ended = co_await RunInBackground(*thread_, has_outage_ended);
    if (has_ended) {
      services_.exit.RestartInRun(options.adopted_run, "Restarting, because the bucket answers.");
    }
  }
}

Task<> BucketWatcher::WatchNode(const NodeRunner& runner) {
  Config config = services_.options.config;
  const RunIdentity& run = services_.transport.GetRunIdentity();
  // A fork needs the weights only to replay an earlier run.
  if (!IsS3Url(config.data.initial_weights) || (!run.history.empty() && !run.replay.run_index)) {
    co_return;
  }
  config.history = run.ListRuns();
  const std::function<bool()> can_open_weights =
      std::bind_front(CanOpenInitialWeights, config, run.replay.run_index.value_or(0));
  for (auto interval = kMinRetryInterval; !services_.exit.HasBegun(); co_await SleepFor(interval)) {
    if (!runner.node().LacksInitialWeights()) continue;
    if (!thread_) {
      thread_.emplace("bucket");
      services_.console.PrintWarning("waiting for data.initial_weights: " +
                                     config.data.initial_weights);
    }
    const bool has_weights = co_await RunInBackground(*thread_, can_open_weights);
    if (has_weights) {
      services_.exit.RestartInRun({run.history, run.replay},
                                  "Restarting, because data.initial_weights can be read now.");
    }
    interval = std::min(2 * interval, kMaxRetryInterval);
  }
}

}  // namespace farpipe
