#include "worker/startup_state.h"

#include <future>
#include <random>
#include <thread>

#include "archive/archive_restore.h"
#include "base/log_output.h"
#include "base/memory_size.h"
#include "base/serialize.h"
#include "base/url_check.h"
#include "data/remote_buckets.h"
#include "fork/run_selection.h"
#include "model/fingerprint.h"
#include "protocol/context.h"
#include "protocol/network_thread_count.h"
#include "stage/run_inputs.h"
#include "stage/stage_engine.h"
#include "store/legacy_layout.h"
#include "store/report_views.h"
#include "store/run_directory.h"
#include "trainer/model_size.h"
#include "transport/socket.h"
#include "worker/commit_timer.h"
#include "worker/disk_check.h"
#include "worker/machine_id.h"
#include "worker/memory_check.h"
#include "worker/startup_run.h"
#include "worker/state_directory.h"
#include "worker/stored_roster.h"

namespace farpipe {
namespace {

constexpr size_t kMinSafeSecretBytes = 16;
constexpr size_t kMinDistinctSecretBytes = 5;

// Whoever records a handshake can try secrets offline.
std::optional<std::string> DescribeWeakSecret(const std::string& secret) {
  const size_t distinct_count = std::set<char>(secret.begin(), secret.end()).size();
  if (secret.size() >= kMinSafeSecretBytes && distinct_count >= kMinDistinctSecretBytes) {
    return std::nullopt;
  }
  return fmt::format(
      "the secret has fewer than {} characters, or fewer than {} different ones, and can be "
      "guessed. A new run needs a --secret-file such as that of `head -c 32 /dev/urandom | base64`",
      kMinSafeSecretBytes, kMinDistinctSecretBytes);
}

RunIdentity CreateRunIdentity(const Config& config, const ReplayState& replay) {
  return {.definition = ListDefinition(config.definition),
          .numerics_fingerprint = GetExpectedNumericsFingerprint(),
          .data_digest = config.history.empty() ? std::nullopt : config.history.back().data_digest,
          .history = config.history,
          .replay = replay};
}

// If this fails, the store repeats the records, and the first report the views.
void ActivateFork(const WorkerOptions& options) try {
  const std::filesystem::path& directory = options.state_directory;
  const RunHistory& history = options.config.history;
  if (history.empty() || options.adopted_run.has_hung_disk) return;
  // A migration cannot be undone, so it waits until the worker has joined its run.
  if (HasLegacyFiles(GetPosixFileSystem(), directory)) return;
  const auto lock = GetPosixFileSystem().LockDirectory(directory);
  ActivateRun(GetPosixFileSystem(), directory, history);
} catch (const DirectoryInUseError&) {
  throw;
} catch (const Error& error) {
  // Unlike fmt::print, this does not throw if the log is on the same full disk.
  LogToStderr("farpipe: warning: {}; retrying", error.what());
}

// A new worker may join an existing run despite `error`, but starts none.
void RefuseNewRun(const std::optional<std::string>& error, RunSelectorOptions& selector) {
  if (error && !selector.has_stored_run && selector.new_run_error.empty()) {
    selector.new_run_error = *error;
  }
}

// A worker whose disk hangs must start, so that `status` names it. Its store reports the loss
// later.
bool DetectLostRoster(const WorkerOptions& options) {
  if (options.adopted_run.has_hung_disk) return false;
  std::packaged_task<bool()> task(std::bind_front(HasLostRoster, options.state_directory));
  std::future<bool> result = task.get_future();
  std::thread(std::move(task)).detach();
  const std::chrono::milliseconds timeout(options.config.runtime.disk_timeout_ms);
  return result.wait_for(timeout) == std::future_status::ready && result.get();
}

bool MayHaveMissedEnd(const WorkerOptions& options) {
  if (options.adopted_run.has_hung_disk) return true;
  const std::optional<CommitTiming> timing = ReadCommitTiming(options.state_directory);
  const RunDefinition& definition = options.config.definition;
  const std::chrono::duration<double> now = std::chrono::system_clock::now().time_since_epoch();
  return !timing || MayHaveReachedStep(*timing, definition.training.steps,
                                       definition.GetTokensPerStep(), now.count());
}

}  // namespace

NodeOptions CreateNodeOptions(const WorkerOptions& options) {
  const Config& config = options.config;
  std::random_device device;
  return {.name = options.name,
          .stage = Stage(std::max(options.stage, 0)),
          .has_home_stage = options.stage != kNoHomeStage,
          .site = options.site,
          .machine = options.machine.empty() ? ReadMachineIdentity().value : options.machine,
          .links = config.cluster.links,
          .join_addresses = options.join_addresses,
          .directory_id = ComputeDirectoryId(options),
          .incarnation = std::uniform_int_distribution<uint64_t>()(device),
          .definition = std::make_shared<RunDefinition>(config.definition),
          .history = config.history,
          .settings = config.runtime};
}

void SetResourceLimits(const WorkerOptions& options, NodeOptions& node) {
  CheckWeightsFitMemory(*node.definition, {node.stage});
  node.max_stage_count = DiskCheck(options).CountStorableStages();
  node.max_stored_stage_count = node.max_stage_count;
  SetMemoryLimits({GetMemorySizeBytes(), options.memory_mib, options.IsLaunched()},
                  ListMemorySizes(node.definition, options.thread_count), node);
}

namespace {

// Whether an empty worker has the resources for a run without delayed microbatches. Only a new run
// gets them by default, so the run that it joins may be such a run.
bool FitsRunWithoutDelay(WorkerOptions options) try {
  Config& config = options.config;
  if (!config.history.empty() || !config.definition.HasPartialDelay() ||
      config.given_settings.contains("training.delayed_microbatches") ||
      HasStoredRun(options.state_directory)) {
    return false;
  }
  config.definition.training.delayed_microbatches = 0;
  NodeOptions node = CreateNodeOptions(options);
  SetResourceLimits(options, node);
  DiskCheck(options).CheckCapacity();
  return true;
} catch (const Error&) {
  return false;
}

void RefuseDelayedRuns(const std::string& error, RunSelectorOptions& selector) {
  selector.delay_error = error;
  RefuseNewRun(error, selector);
}

StartupState CreateStartupState(WorkerOptions& options, StartupRun run, bool is_dry_run) {
  options.config = std::move(run.config);
  StartupState state{.selector = std::move(run.selector),
                     .warnings = std::move(run.warnings),
                     .computed_config = options.config,
                     .pause_reason = std::move(run.pause_reason)};
  const AdoptedRun& adopted = options.adopted_run;
  const ReplayState replay =
      HasSameRuns(adopted.history, options.config.history) ? adopted.replay : ReplayState();
  if (replay.run_index)
    state.computed_config = CreateReplayConfig(options.config, *replay.run_index);
  ValidateWorkerOptions(options);
  if (std::string warning = CheckSite(options); !warning.empty()) {
    state.warnings.push_back(std::move(warning));
  }
  const Config& config = options.config;
  const auto excess_retention = DescribeExcessRetention(options.state_directory, config);
  if (excess_retention && config.history.empty() && HasStoredRun(options.state_directory)) {
    throw Error("{}", *excess_retention);
  }
  state.node = CreateNodeOptions(options);
  state.node.definition = std::make_shared<RunDefinition>(state.computed_config.definition);
  state.node.replayed_run_index = replay.run_index;
  state.node.is_paused = run.is_paused;
  state.node.may_have_missed_end = MayHaveMissedEnd(options);
  if (options.secret.empty()) options.secret = ReadSecretFile(options.secret_file);
  state.transport = {
      .name = options.name,
      .incarnation = state.node.incarnation,
      .listen_address = options.listen_address,
      .secret = options.secret,
      .run = CreateRunIdentity(config, replay),
      .peer_timeout = std::chrono::milliseconds(config.runtime.peer_timeout_ms),
      .socket_buffer_bytes = config.runtime.socket_buffer_bytes,
      .proxy_address = options.proxy_address,
      .no_proxy_addresses = {options.no_proxy_addresses.begin(), options.no_proxy_addresses.end()},
      .network_thread_count = CountNetworkThreads(options.thread_count)};
  // The connections of a launched worker end on this machine.
  std::ranges::copy(ListSocketWarnings(config.runtime.socket_buffer_bytes,
                                       /*needs_bbr=*/!options.IsLaunched()),
                    std::back_inserter(state.warnings));
  try {
    SetResourceLimits(options, state.node);
  } catch (const Error& error) {
    if (!config.history.empty()) {
      // A worker that exited could not follow the fork that undoes this one.
      state.fork_error = error.what();
    } else if (FitsRunWithoutDelay(options)) {
      RefuseDelayedRuns(error.what(), state.selector);
    } else {
      throw;
    }
  }
  RunSelectorOptions& selector = state.selector;
  if (selector.is_history_damaged) GetPosixFileSystem().LockDirectory(options.state_directory);
  selector.has_stored_run = selector.is_history_damaged ||
                            InspectStateDirectory(options.state_directory, state.transport.run);
  state.node.has_lost_roster = DetectLostRoster(options);
  selector.retention = CreateRetentionPolicy(config.runtime, config.definition, config.history);
  selector.retention_error = excess_retention.value_or("");
  // A weak secret starts no run, but an existing run keeps it, also on its new workers.
  const std::optional<std::string> weakness = DescribeWeakSecret(options.secret);
  if (weakness) state.warnings.push_back(*weakness);
  RefuseNewRun(weakness, selector);
  RefuseNewRun(excess_retention, selector);
  if (options.machine.empty() && !ReadMachineIdentity().identifies_host) {
    state.warnings.emplace_back(
        "this container has its own boot ID, so it counts as a separate machine; give all workers "
        "of one host the same --machine");
  }
  // The archive may have a run that explains the arguments. If not, RunSelector refuses them.
  const bool reads_archive =
      !config.runtime.archive.empty() && NeedsRestore(options.state_directory);
  if (const std::string error = selector.FindStartError(); !error.empty() && !reads_archive) {
    throw Error("{}", error);
  }
  if (!is_dry_run) ActivateFork(options);
  try {
    DiskCheck(options).CheckCapacity();
  } catch (const Error& error) {
    if (selector.has_stored_run) {
      state.warnings.emplace_back(error.what());  // The node retries and reports failed writes.
    } else if (FitsRunWithoutDelay(options)) {
      RefuseDelayedRuns(error.what(), selector);
    } else {
      throw;
    }
  }
  return state;
}

}  // namespace

StartupState LoadStartupState(WorkerOptions& options, bool is_dry_run) {
  CheckIsNotOutputDirectory(options.state_directory);
  CheckDirectoryIsCompatible(options.state_directory);
  StartupRun run = ReadStartupRun(options);
  if (is_dry_run) run.selector.awaits_bucket = false;
  // Without the config.json of the initial weights, the checks see another model than the run's.
  const bool lacks_model = run.selector.awaits_bucket && IsS3Url(run.config.data.initial_weights);
  const std::string outage = run.selector.new_run_error;
  try {
    return CreateStartupState(options, std::move(run), is_dry_run);
  } catch (const Error& error) {
    if (!lacks_model) throw;
    throw RemoteOutageError("{}; without its model settings, {}", outage, error.what());
  }
}

std::function<int()> CreateStageCounter(const WorkerOptions& options, NodeOptions node) {
  return [&options, node = std::move(node), disk = DiskCheck(options), storable_count = 0,
          max_stage_count = 0]() mutable {
    try {
      if (const int count = disk.CountStorableStages(); count > storable_count) {
        SetResourceLimits(options, node);
        storable_count = count;
        max_stage_count = std::max(max_stage_count, node.max_stage_count);
      }
    } catch (const Error&) {
      // The memory limit has been lowered since the start.
    }
    return max_stage_count;
  };
}

}  // namespace farpipe
