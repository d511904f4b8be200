#include "archive/command_runner.h"

#include <algorithm>

namespace farpipe {
namespace {

constexpr int kCommandNiceIncrement = 10;

// One pass, so that a value which contains a placeholder stays as it is.
std::string ReplacePlaceholders(std::string_view argument,
                                const std::map<std::string, std::string>& values) {
  std::string result;
  while (!argument.empty()) {
    const auto entry = std::ranges::find_if(
        values, [&](const auto& value) { return argument.starts_with(value.first); });
    result += entry != values.end() ? entry->second : argument.substr(0, 1);
    argument.remove_prefix(entry != values.end() ? entry->first.size() : 1);
  }
  return result;
}

}  // namespace

std::vector<StepId> CommandRunner::ListPendingSteps() const {
  std::vector<StepId> steps;
  if (command_.empty()) return steps;
  for (const auto& [id, step] : writer_.archive().steps()) {
    if (!step.is_suspect && IsInLine(history_, id.run_index, id.step) &&
        writer_.archive().FindObject(step.GetKeys().GetCommandKey()) == nullptr) {
      steps.push_back(id);
    }
  }
  return steps;
}

void CommandRunner::StartCommand(StepId id) {
  const std::string& location = writer_.archive().location();
  const std::string step = fmt::to_string(id.step);
  const std::string run_id = history_[id.run_index].run_id.ToHex();
  ProcessOptions options{.environment = {"FARPIPE_ARCHIVE=" + location, "FARPIPE_STEP=" + step,
                                         "FARPIPE_RUN_ID=" + run_id},
                         .nice_increment = kCommandNiceIncrement,
                         .closes_other_descriptors = true};
  for (const std::string& argument : command_) {
    options.arguments.push_back(ReplacePlaceholders(
        argument, {{"{archive}", location}, {"{step}", step}, {"{run}", run_id}}));
  }
  process_.emplace(options);
  step_ = id;
}

bool CommandRunner::UpdateCommand() {
  TaskClaims& claims = writer_.claims();
  if (process_) {
    const std::optional<ExitStatus> status = process_->PollExitStatus();
    if (!status) return false;
    error_.clear();
    if (status->exit_code != 0 || status->signal_number != 0) {
      error_ = fmt::format("checkpoint.archive_command ended with {} {} for step {}",
                           status->signal_number != 0 ? "signal" : "status",
                           status->signal_number + status->exit_code, step_.step);
    }
    writer_.archive().store().PutBytes(StepKeys(history_, step_).GetCommandKey(), {});
    process_.reset();
    claims.ReleaseClaim(GetCommandTaskName(history_, step_));
    return true;
  }
  for (const StepId id : ListPendingSteps()) {
    const std::string task = GetCommandTaskName(history_, id);
    if (claims.IsClaimedByOther(task) || !claims.AcquireClaim(task)) continue;
    const StepKeys keys(history_, id);
    if (writer_.archive().FindObject(keys.GetCommandKey()) != nullptr ||
        writer_.archive().SelectObjects(keys.GetManifestPrefix()).empty()) {
      claims.ReleaseClaim(task);
      continue;
    }
    StartCommand(id);
    return true;
  }
  return false;
}

}  // namespace farpipe
