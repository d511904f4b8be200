#include "cli/config_options.h"

#include <CLI/CLI.hpp>
#include <algorithm>

#include "base/cgroup.h"
#include "base/error.h"

namespace farpipe {

void AddConfigOptions(CLI::App& command, ConfigOptions& options) {
  command.add_option("CONFIG", options.path, "The run's TOML configuration")->required();
  AddSetOption(command, options.overrides);
  AddThreadsOption(command, options.thread_count);
}

void AddSetOption(CLI::App& command, std::vector<std::string>& overrides) {
  command.add_option("--set", overrides, "Overrides a setting; may be repeated")
      ->type_name("TABLE.KEY=VALUE")
      ->allow_extra_args(false);
}

CLI::Option* AddForkStepOption(CLI::App& command, std::optional<Step>& fork_step) {
  return command
      .add_option_function<int64_t>(
          "--fork-at", [&fork_step](int64_t step) { fork_step = Step(step); },
          "A retained commit; default: the last commit")
      ->type_name("STEP")
      ->check(CLI::Range(int64_t{1}, int64_t{1'000'000'000}).description(""))
      ->take_last();
}

void AddStartOptions(CLI::App& command, ConfigOptions& options) {
  AddForkStepOption(command, options.fork_step)->group("");
  command.add_option("--revert", options.reverted_settings)->allow_extra_args(false)->group("");
  command.add_flag("--dry-run", options.is_dry_run,
                   "Checks and describes the run, and changes nothing");
}

bool IsForkSetting(const std::string& name) {
  return !name.starts_with("runtime") && !name.starts_with("checkpoint") &&
         !name.starts_with("cluster") && name != "data.initial_weights" && name != "data.cache_mib";
}

void RefuseForkOptions(const ConfigOptions& options, const ForkTarget& target) {
  if (!options.HasForkOptions()) return;
  std::vector<std::string> overrides;
  std::ranges::copy_if(options.overrides, std::back_inserter(overrides), IsForkSetting,
                       GetSettingName);
  ForkTarget arguments = target;
  arguments.insert(arguments.begin() + 1, options.path);
  throw Error(
      "only `farpipe fork` forks, and a start resumes the current run: remove --fork-at and "
      "--revert. Unless the fork has been made already, {}run this first:\n  {}",
      target.size() == 1 ? "" : "start stopped workers with --paused, and ",
      FormatForkCommand(arguments, options.fork_step, overrides));
}

void AddThreadsOption(CLI::App& command, int& thread_count) {
  thread_count = CountUsableCpus();
  command.add_option("--threads", thread_count, "Compute threads; results do not depend on it")
      ->check(CLI::Range(1, 1024))
      ->capture_default_str();
}

void AddMonitorOption(CLI::App& command, std::string& address) {
  address = "0";
  command
      .add_option("--monitor", address,
                  "Serves the status page and Prometheus metrics on HOST:PORT, on a loopback PORT "
                  "(by default a free one), or not at all (off)")
      ->type_name("ADDR");
}

}  // namespace farpipe
