#include "worker/fork_check.h"

#include "data/outage_scope.h"
#include "data/tokenizer_record.h"
#include "fork/run_selection.h"
#include "stage/run_inputs.h"
#include "worker/disk_check.h"
#include "worker/startup_state.h"
#include "worker/state_directory.h"

namespace farpipe {
namespace {

// Returns the error's text, or an empty string.
std::string CatchError(const std::function<void()>& check) {
  try {
    check();
    return "";
  } catch (const Error& error) {
    return error.what();
  }
}

StageCapacity ComputeStageCapacity(const WorkerOptions& options) {
  StageCapacity capacity{.home_stage = options.stage};
  if (options.stage >= 0 && options.config.runtime.rebalance_delay_ms == 0) return capacity;
  CatchError([&] {
    NodeOptions node = CreateNodeOptions(options);
    SetResourceLimits(options, node);
    capacity.max_stage_count = node.max_stage_count;
  });
  return capacity;
}

}  // namespace

ForkCheck CheckFork(WorkerOptions options, const RunHistory& history) {
  ForkCheck check{.current_capacity = ComputeStageCapacity(options)};
  CatchError([&] {
    check.tokenizer_digest = ReadRecordedTokenizer(options.state_directory).FindDigest();
  });
  // A disk that is short of space already must not prevent the fork that would need less.
  const bool had_space = CatchError([&] { DiskCheck(options).CheckCapacity(); }).empty();
  check.error = CatchError([&] {
    ValidateHistory(history);
    options.config = FollowHistory(options.config, history);
    // `launch` gives its workers every setting, so this one is not the user's choice.
    if (options.IsLaunched()) {
      options.config.given_settings.erase("training.end_of_document_token");
    }
    if (options.config.definition.HasRetiredInt8()) {
      throw Error("training.int8_version must be {}, got {}", kInt8Version,
                  options.config.definition.training.int8_version);
    }
    NodeOptions node = CreateNodeOptions(options);
    SetResourceLimits(options, node);
    check.fork_capacity = ComputeStageCapacity(options);
    if (had_space) DiskCheck(options).CheckCapacity();
  });
  if (!check.error.empty() || options.stage > 0) return check;
  const FailOnOutageScope outage_scope;
  const std::string data_error =
      CatchError([&] { OpenRunInputs(options.config, options.state_directory); });
  check.has_data = data_error.empty();
  if (options.stage == 0) check.error = data_error;
  if (!check.has_data) check.warnings.push_back("it cannot host stage 0: " + data_error);
  return check;
}

}  // namespace farpipe
