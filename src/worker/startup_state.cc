#include "worker/startup_state.h"

#include <random>
#include <thread>

#include "base/memory_size.h"
#include "fork/directory_switch.h"
#include "model/fingerprint.h"
#include "protocol/context.h"
#include "stage/stage_engine.h"
#include "store/free_space.h"
#include "trainer/model_size.h"
#include "worker/memory_check.h"
#include "worker/state_directory.h"

namespace farpipe {
namespace {

constexpr size_t kMinSafeSecretBytes = 16;

RunIdentity CreateRunIdentity(const WorkerOptions& options, bool is_waiting) {
  const Config& config = options.config;
  RunIdentity run{.definition = ListDefinition(config.definition),
                  .numerics_fingerprint = GetExpectedNumericsFingerprint(),
                  .history = config.history,
                  .is_waiting = is_waiting};
  if (!config.history.empty()) {
    run.data_digest = config.history.back().data_digest;
    return run;
  }
  std::vector<std::string>& lines = run.required_settings.emplace(ListGivenSettings(config));
  if (options.fork_step) lines.push_back(fmt::format("fork_step = {}", *options.fork_step));
  if (config.definition.initial_weights) {
    lines.push_back(
        fmt::format("initial_weights = \"{}\"", config.definition.origin.initial_weights_digest));
  }
  return run;
}

// The switch needs a little space, so a full disk is waited for, as at any restart.
void SwitchStateDirectory(const std::filesystem::path& directory, const RunHistory& history) {
  if (history.empty()) return;
  const auto lock = GetPosixFileSystem().LockDirectory(directory);
  for (bool has_warned = false;; has_warned = true) {
    try {
      return SwitchToFork(directory, DirectoryKind::kState, history);
    } catch (const Error& error) {
      if (!has_warned) fmt::print(stderr, "farpipe: warning: {}; retrying\n", error.what());
      std::this_thread::sleep_for(std::chrono::seconds(1));
    }
  }
}

uint64_t EstimateRequiredBytes(const Config& config, uint64_t state_size_bytes) {
  return EstimateCheckpointBytes(CreateRetentionPolicy(config.runtime, config.definition),
                                 state_size_bytes, kMaxTransientStepCount) +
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
                                  EstimateRequiredBytes(options.config, count * max_size_bytes));
      return static_cast<int>(count);
    } catch (const Error&) {
      continue;
    }
  }
  return kMaxCopyStageCount + 1;
}

}  // namespace

StartupState LoadStartupState(WorkerOptions& options) {
  CheckIsNotOutputDirectory(options.state_directory);
  WorkerRun run = SelectWorkerRun(options.config, options.state_directory,
                                  Stage(std::max(options.stage, 0)), options.fork_step);
  options.config = std::move(run.config);
  if (run.wait && run.wait->has_deadline && options.join_addresses.empty()) {
    throw Error("{}", run.wait->reason);
  }
  ValidateWorkerOptions(options);
  const Config& config = options.config;
  std::random_device device;
  StartupState state{.wait = run.wait};
  state.node = {.name = options.name,
                .stage = Stage(std::max(options.stage, 0)),
                .has_home_stage = options.stage != kNoHomeStage,
                .site = options.site,
                .links = config.cluster.links,
                .join_addresses = options.join_addresses,
                .incarnation = std::uniform_int_distribution<uint64_t>()(device),
                .definition = std::make_shared<RunDefinition>(config.definition),
                .settings = config.runtime};
  state.transport = {
      .name = options.name,
      .incarnation = state.node.incarnation,
      .listen_address = options.listen_address,
      .secret = ReadSecretFile(options.secret_file),
      .run = CreateRunIdentity(options, run.wait.has_value()),
      .peer_timeout = std::chrono::milliseconds(config.runtime.peer_timeout_ms),
      .socket_buffer_bytes = config.runtime.socket_buffer_bytes,
      .proxy_address = options.proxy_address,
      .no_proxy_addresses = {options.no_proxy_addresses.begin(), options.no_proxy_addresses.end()}};
  if (state.transport.secret.size() < kMinSafeSecretBytes) {
    state.warnings.push_back(fmt::format(
        "the secret has fewer than {} characters and can be guessed", kMinSafeSecretBytes));
  }
  CheckWeightsFitMemory(config.definition, {state.node.stage});
  std::vector<WorkerMemory> memories;
  std::vector<uint64_t> state_sizes_bytes;
  std::optional<std::string> memory_warning;
  for (Stage stage; stage < Stage(config.definition.GetStageCount()); ++stage) {
    const StageEngine engine(state.node.definition, Digest(), stage, /*dataset=*/nullptr);
    memories.push_back(EstimateWorkerMemory(engine, config.runtime, options.thread_count));
    state_sizes_bytes.push_back(engine.GetStateSizeBytes());
    if (state.node.has_home_stage && stage != state.node.stage) continue;
    if (auto warning = CheckWorkerMemory(memories.back(), stage, GetMemorySizeBytes()))
      memory_warning = warning;
  }
  if (memory_warning) state.warnings.push_back(*memory_warning);
  state.node.max_stage_count = CountStorableStages(options, state_sizes_bytes);
  SetMemoryLimits(memories,
                  options.memory_mib > 0 ? options.memory_mib << 20 : GetMemorySizeBytes(),
                  state.node);
  const uint64_t required_bytes =
      EstimateRequiredBytes(config, SumOwnAndCopiedStateBytes(state_sizes_bytes, state.node.stage));
  SwitchStateDirectory(options.state_directory, config.history);
  state.is_restart = InspectStateDirectory(options.state_directory, state.transport.run);
  try {
    CheckStateDirectoryCapacity(options.state_directory, required_bytes);
  } catch (const Error& error) {
    if (!state.is_restart) throw;
    state.warnings.emplace_back(error.what());  // The node retries failed writes, and reports them.
  }
  return state;
}

}  // namespace farpipe
