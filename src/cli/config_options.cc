#include "cli/config_options.h"

#include <sched.h>

#include <CLI/CLI.hpp>

namespace farpipe {

void AddConfigOptions(CLI::App& command, ConfigOptions& options) {
  command.add_option("CONFIG", options.path, "The run's TOML configuration")->required();
  command.add_option("--set", options.overrides, "Overrides a setting; may be repeated")
      ->type_name("TABLE.KEY=VALUE")
      ->allow_extra_args(false);
  AddThreadsOption(command, options.thread_count);
}

void AddThreadsOption(CLI::App& command, int& thread_count) {
  cpu_set_t cores;
  thread_count = sched_getaffinity(0, sizeof(cores), &cores) == 0 ? CPU_COUNT(&cores) : 1;
  command.add_option("--threads", thread_count, "Compute threads; results do not depend on it")
      ->check(CLI::Range(1, CPU_SETSIZE))
      ->capture_default_str();
}

}  // namespace farpipe
