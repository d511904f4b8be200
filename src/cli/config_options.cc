#include "cli/config_options.h"

#include <CLI/CLI.hpp>

#include "base/cpu_count.h"
#include "stage/initial_weights.h"
#include "stage/load_config.h"
#include "store/stored_definition.h"

namespace farpipe {

Config ConfigOptions::Load(const std::filesystem::path& run_directory) const {
  const std::optional<RunDefinition> stored =
      run_directory.empty() ? std::nullopt : ReadStoredDefinition(run_directory);
  Config config = CompleteConfig(ReadConfig(path, overrides), stored ? &*stored : nullptr);
  const auto& initial_weights = config.definition.initial_weights;
  if (!stored && initial_weights && initial_weights->has_untied_head()) {
    fmt::print(stderr,
               "farpipe: note: data.initial_weights ties lm_head to the embedding. This run unties "
               "them, because the first and the last stage may be in different sites\n");
  }
  return config;
}

void AddConfigOptions(CLI::App& command, ConfigOptions& options) {
  command.add_option("CONFIG", options.path, "The run's TOML configuration")->required();
  command.add_option("--set", options.overrides, "Overrides a setting; may be repeated")
      ->type_name("TABLE.KEY=VALUE")
      ->allow_extra_args(false);
  AddThreadsOption(command, options.thread_count);
}

void AddThreadsOption(CLI::App& command, int& thread_count) {
  thread_count = CountAvailableCpus();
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
