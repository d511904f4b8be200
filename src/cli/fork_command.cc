#include <fmt/format.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <memory>

#include "cli/commands.h"
#include "cli/config_options.h"
#include "cli/target_options.h"
#include "client/live_fork.h"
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
  Config config = ReadOverrides(options.config.overrides);
  const auto data_setting = std::ranges::find_if(config.given_settings, IsDataSetting);
  if (data_setting == config.given_settings.end()) return config;
  const auto path = std::filesystem::path(options.target.target) / kResolvedConfigName;
  if (IsDirectoryTarget(options.target.target) && std::filesystem::exists(path)) {
    const Config resolved = ReadConfig(path, options.config.overrides);
    config.data = resolved.data;
    config.file_data = resolved.file_data;
  } else if (!config.given_settings.contains("data.train") ||
             !config.given_settings.contains("data.validation")) {
    throw Error("to change {}, pass CONFIG, or set both data.train and data.validation",
                *data_setting);
  }
  return config;
}

void CheckOverridesAreForkable(const std::vector<std::string>& overrides) {
  for (const std::string& name : ReadOverrides(overrides).given_settings) {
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
  AddForkOptions(command, options->config, "A retained commit; default: the newest");
  command.callback([options] {
    CheckOverridesAreForkable(options->config.overrides);
    const std::string& target = options->target.target;
    const LiveForkOptions fork{ReadForkConfig(*options), options->config.fork_step,
                               IsDirectoryTarget(target) ? target : "", options->config.is_dry_run};
    RunLocator locator(target, options->target.secret_file);
    const ForkResult result = ForkCluster(locator, fork);
    for (const std::string& warning : result.warnings) {
      fmt::print(stderr, "farpipe: warning: {}\n", warning);
    }
    fmt::print("{}\n{} workers {}\n", DescribeFork(result.history), result.worker_count,
               fork.is_dry_run ? "can run it. Nothing was changed." : "have switched to it.");
    if (result.absent_workers.empty()) return;
    fmt::print("These did not answer, and follow unchecked when they reach the others: {}.\n",
               fmt::join(result.absent_workers, ", "));
  });
}

}  // namespace farpipe
