#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/target_options.h"
#include "monitor/live_fork.h"
#include "store/state_directories.h"

namespace farpipe {
namespace {

struct ForkOptions {
  TargetOptions target;
  ConfigOptions config;
};

// A run's directory completes a [data] table that the overrides change in part.
Config ReadForkConfig(const ForkOptions& options) {
  if (!options.config.path.empty()) return options.config.Read();
  Config config;
  ApplyOverrides(config, options.config.overrides);
  const auto data_setting = config.given_settings.lower_bound("data.");
  if (data_setting == config.given_settings.end() || !data_setting->starts_with("data.")) {
    return config;
  }
  const auto path = std::filesystem::path(options.target.target) / kResolvedConfigName;
  if (std::filesystem::exists(path)) {
    config.data = ReadConfig(path, options.config.overrides).data;
  } else if (!config.given_settings.contains("data.train") ||
             !config.given_settings.contains("data.validation")) {
    throw Error("to change {}, pass CONFIG, or set both data.train and data.validation",
                *data_setting);
  }
  return config;
}

void CheckOverridesAreForkable(const std::vector<std::string>& overrides) {
  Config config;
  ApplyOverrides(config, overrides);
  for (const std::string& name : config.given_settings) {
    if (name.starts_with("runtime.") || name.starts_with("checkpoint.")) {
      throw Error("{} is not part of a run's definition: restart the workers to change it", name);
    }
  }
}

}  // namespace

void AddForkCommand(CLI::App& app) {
  CLI::App& command = *app.add_subcommand(
      "fork", "Continues a running cluster from a commit, with other settings or data");
  command.footer(
      "Settings that are not given keep their values. See docs/steering.md.\n\n"
      "Examples:\n  farpipe fork runs/fenmark --set training.steps=800\n"
      "  farpipe fork 198.51.100.1:7400 --secret-file secret --fork-at 300 \\\n"
      "    --set optimizer.learning_rate=0.01");
  const auto options = std::make_shared<ForkOptions>();
  AddTargetOptions(command, options->target);
  command.add_option("CONFIG", options->config.path, "A TOML configuration for the fork");
  AddSetOption(command, options->config.overrides);
  AddForkOption(command, options->config.fork_step, "A retained commit; default: the newest");
  command.callback([options] {
    CheckOverridesAreForkable(options->config.overrides);
    const Config config = ReadForkConfig(*options);
    RunLocator locator(options->target.target, options->target.secret_file);
    const std::string& target = options->target.target;
    const ForkResult result = ForkCluster(locator, config, options->config.fork_step,
                                          std::filesystem::is_directory(target) ? target : "");
    fmt::print("{}\n{} workers have switched to it.\n", DescribeFork(result.history),
               result.switched_count);
    if (result.absent_workers.empty()) return;
    fmt::print("These follow when they reach one of them: {}.\n",
               fmt::join(result.absent_workers, ", "));
  });
}

}  // namespace farpipe
