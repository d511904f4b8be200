#include "worker/startup_state.h"

#include <random>

#include "base/memory_size.h"
#include "model/fingerprint.h"
#include "protocol/context.h"
#include "stage/stage_engine.h"
#include "store/free_space.h"
#include "worker/memory_check.h"
#include "worker/state_directory.h"

namespace farpipe {
namespace {

constexpr size_t kMinSafeSecretBytes = 16;

}  // namespace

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
  if (state.transport.secret.size() < kMinSafeSecretBytes) {
    state.warnings.push_back(fmt::format(
        "the secret has fewer than {} characters and can be guessed", kMinSafeSecretBytes));
  }
  const auto create_engine = [&](Stage stage) {
    return StageEngine(state.node.definition, Digest(), stage, /*dataset=*/nullptr);
  };
  const std::optional<std::string> memory_warning = CheckWorkerMemory(
      EstimateWorkerMemory(create_engine(state.node.stage), config.runtime, options.thread_count),
      state.node.stage, GetMemorySizeBytes());
  if (memory_warning) state.warnings.push_back(*memory_warning);
  std::vector<uint64_t> state_sizes_bytes;
  for (Stage stage; stage < Stage(config.definition.GetStageCount()); ++stage) {
    state_sizes_bytes.push_back(create_engine(stage).GetStateSizeBytes());
  }
  const uint64_t required_bytes =
      EstimateCheckpointBytes(CreateRetentionPolicy(config.runtime, config.definition),
                              SumOwnAndCopiedStateBytes(state_sizes_bytes, state.node.stage),
                              kMaxTransientStepCount) +
      (static_cast<uint64_t>(config.runtime.event_log_mib) << 20);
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
