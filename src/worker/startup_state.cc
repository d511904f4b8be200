#include "worker/startup_state.h"

#include <random>

#include "base/memory_size.h"
#include "base/serialize.h"
#include "fork/run_selection.h"
#include "model/fingerprint.h"
#include "protocol/context.h"
#include "stage/run_inputs.h"
#include "stage/stage_engine.h"
#include "store/free_space.h"
#include "store/legacy_layout.h"
#include "store/report_views.h"
#include "store/run_directory.h"
#include "trainer/model_size.h"
#include "transport/socket.h"
#include "worker/machine_id.h"
#include "worker/memory_check.h"
#include "worker/startup_run.h"
#include "worker/state_directory.h"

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
  std::fputs(fmt::format("farpipe: warning: {}; retrying\n", error.what()).c_str(), stderr);
}

// A new worker may join an existing run despite `error`, but starts none.
void RefuseNewRun(const std::optional<std::string>& error, RunSelectorOptions& selector) {
  if (error && !selector.has_stored_run && selector.new_run_error.empty()) {
    selector.new_run_error = *error;
  }
}

std::vector<uint64_t> ListStateSizes(const Config& config) {
  const auto definition = std::make_shared<const RunDefinition>(config.definition);
  std::vector<uint64_t> sizes_bytes;
  for (Stage stage; stage < Stage(definition->GetStageCount()); ++stage) {
    sizes_bytes.push_back(StageEngine(definition, Digest(), stage, nullptr).GetStateSizeBytes());
  }
  return sizes_bytes;
}

// `state_size_bytes` is the sum over the stages whose snapshots the worker stores. As its site's
// only worker, it also gets the final step and the origins of all other stages.
uint64_t EstimateRequiredBytes(const Config& config, uint64_t state_size_bytes) {
  const auto policy = CreateRetentionPolicy(config.runtime, config.definition, config.history);
  uint64_t total_bytes = 0;
  for (const uint64_t size_bytes : ListStateSizes(config)) total_bytes += size_bytes;
  const uint64_t other_bytes = total_bytes - std::min(total_bytes, state_size_bytes);
  return EstimateCheckpointBytes(policy, state_size_bytes, kMaxTransientStepCount) +
         other_bytes * (1 + policy.origin_steps.size()) +
         (static_cast<uint64_t>(config.runtime.event_log_mib) << 20);
}

// CheckStateDirectoryCapacity covers the worker's first stage and kMaxCopyStageCount others.
int CountStorableStages(const WorkerOptions& options,
                        const std::vector<uint64_t>& state_sizes_bytes) {
  const uint64_t max_size_bytes =
      *std::max_element(state_sizes_bytes.begin(), state_sizes_bytes.end());
  for (size_t count = state_sizes_bytes.size(); count > kMaxCopyStageCount + 1; --count) {
    try {
      CheckStateDirectoryCapacity(options.state_directory,
                                  EstimateRequiredBytes(options.config, count * max_size_bytes),
                                  options.config);
      return static_cast<int>(count);
    } catch (const Error&) {
      continue;
    }
  }
  return kMaxCopyStageCount + 1;
}

// A copy of a state directory has another path or host, or a worker with another name. The port
// that is listened on may change between starts.
Digest ComputeDirectoryId(const WorkerOptions& options) {
  std::error_code ignored;
  const std::string path = std::filesystem::weakly_canonical(
                               std::filesystem::absolute(options.state_directory) / "", ignored) /
                           "";
  return ComputeDigest(
      Serialize(std::tuple(options.name, GetAdvertisedAddress(options, /*listen_port=*/0), path)));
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

std::vector<std::string> SetResourceLimits(const WorkerOptions& options, NodeOptions& node) {
  const Config& config = options.config;
  CheckWeightsFitMemory(*node.definition, {node.stage});
  std::vector<WorkerMemory> memories;
  std::vector<std::string> warnings;
  for (Stage stage; stage < Stage(config.definition.GetStageCount()); ++stage) {
    const StageEngine engine(node.definition, Digest(), stage, /*dataset=*/nullptr);
    memories.push_back(EstimateWorkerMemory(engine, config.runtime, options.thread_count));
    if (node.has_home_stage && stage != node.stage) continue;
    if (auto warning =
            CheckMemoryOption(memories.back(), stage, config.runtime, options.memory_mib)) {
      warnings = {*warning};
    }
    if (auto warning = CheckWorkerMemory(memories.back(), stage, GetMemorySizeBytes())) {
      warnings = {*warning};
    }
  }
  node.max_stage_count = CountStorableStages(options, ListStateSizes(config));
  node.max_stored_stage_count = node.max_stage_count;
  SetMemoryLimits(memories,
                  options.memory_mib > 0 ? options.memory_mib << 20 : GetMemorySizeBytes(), node);
  return warnings;
}

void CheckWorkerDisk(const WorkerOptions& options) {
  const uint64_t state_size_bytes =
      SumOwnAndCopiedStateBytes(ListStateSizes(options.config), Stage(std::max(options.stage, 0)));
  CheckStateDirectoryCapacity(options.state_directory,
                              EstimateRequiredBytes(options.config, state_size_bytes),
                              options.config);
}

StartupState LoadStartupState(WorkerOptions& options, bool is_dry_run) {
  CheckIsNotOutputDirectory(options.state_directory);
  CheckDirectoryIsCompatible(options.state_directory);
  StartupRun run = ReadStartupRun(options);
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
  const Config& config = options.config;
  const auto excess_retention = DescribeExcessRetention(options.state_directory, config);
  if (excess_retention && config.history.empty() && HasStoredRun(options.state_directory)) {
    throw Error("{}", *excess_retention);
  }
  state.node = CreateNodeOptions(options);
  state.node.definition = std::make_shared<RunDefinition>(state.computed_config.definition);
  state.node.replayed_run_index = replay.run_index;
  state.node.is_paused = run.is_paused;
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
      .no_proxy_addresses = {options.no_proxy_addresses.begin(), options.no_proxy_addresses.end()}};
  // The connections of a launched worker end on this machine.
  std::ranges::copy(ListSocketWarnings(config.runtime.socket_buffer_bytes,
                                       /*needs_bbr=*/!options.IsLaunched()),
                    std::back_inserter(state.warnings));
  try {
    std::ranges::copy(SetResourceLimits(options, state.node), std::back_inserter(state.warnings));
  } catch (const Error& error) {
    // A worker that exited could not follow the fork that undoes this one.
    if (config.history.empty()) throw;
    state.fork_error = error.what();
  }
  RunSelectorOptions& selector = state.selector;
  if (selector.is_history_damaged) GetPosixFileSystem().LockDirectory(options.state_directory);
  selector.has_stored_run = selector.is_history_damaged ||
                            InspectStateDirectory(options.state_directory, state.transport.run);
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
  if (const std::string error = selector.FindStartError(); !error.empty()) throw Error("{}", error);
  if (!is_dry_run) ActivateFork(options);
  try {
    CheckWorkerDisk(options);
  } catch (const Error& error) {
    if (!selector.has_stored_run) throw;
    state.warnings.emplace_back(error.what());  // The node retries failed writes, and reports them.
  }
  return state;
}

std::function<int()> CreateStageCounter(const WorkerOptions& options, NodeOptions node) {
  return [&options, node = std::move(node), sizes_bytes = ListStateSizes(options.config),
          storable_count = 0, max_stage_count = 0]() mutable {
    try {
      if (const int count = CountStorableStages(options, sizes_bytes); count > storable_count) {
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
