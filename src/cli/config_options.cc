#include "cli/config_options.h"

#include <CLI/CLI.hpp>

#include "base/cgroup.h"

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

void AddForkOptions(CLI::App& command, ConfigOptions& options, const char* description) {
  command
      .add_option_function<int64_t>(
          "--fork-at", [&options](int64_t step) { options.fork_step = Step(step); }, description)
      ->type_name("STEP")
      ->check(CLI::Range(int64_t{1}, int64_t{1'000'000'000}).description(""))
      ->take_last();
  command
      .add_option(
          "--revert", options.reverted_settings,
          "Lets the fork return this setting, or `data`, to a value that an earlier fork replaced")
      ->type_name("TABLE.KEY")
      ->allow_extra_args(false);
  command.add_flag("--dry-run", options.is_dry_run,
                   "Checks and describes the run or the fork, and changes nothing");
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
