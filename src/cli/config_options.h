#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/config_source.h"
#include "fork/command_check.h"

namespace CLI {
class App;
class Option;
}  // namespace CLI

namespace farpipe {

// The arguments of every subcommand that reads a configuration: CONFIG, --set and --threads.
struct ConfigOptions {
  std::string path;
  std::vector<std::string> overrides;
  int thread_count = 1;

  bool is_dry_run = false;
  // Options of earlier releases, which RefuseForkOptions refuses.
  std::optional<Step> fork_step;
  std::vector<std::string> reverted_settings;

  bool HasForkOptions() const { return fork_step || !reverted_settings.empty(); }
  Config Read() const { return ReadConfig(path, overrides); }
};

// Throws Error, with the `farpipe fork` command that replaces them, if a start has --fork-at or
// --revert.
void RefuseForkOptions(const ConfigOptions& options, const ForkTarget& target);

// Whether a fork can change the setting called `name`.
bool IsForkSetting(const std::string& name);

// Each function registers options that write to its last argument, which must outlive `command`.
void AddConfigOptions(CLI::App& command, ConfigOptions& options);
void AddSetOption(CLI::App& command, std::vector<std::string>& overrides);
// Adds --dry-run to `train`, `launch` or `worker`, and the hidden options of RefuseForkOptions.
void AddStartOptions(CLI::App& command, ConfigOptions& options);
// Adds --fork-at, and returns it.
CLI::Option* AddForkStepOption(CLI::App& command, std::optional<Step>& fork_step);
// Adds --threads, whose default is the number of cores that this process may use.
void AddThreadsOption(CLI::App& command, int& thread_count);
// Adds --monitor, whose value is the argument of Monitor.
void AddMonitorOption(CLI::App& command, std::string& address);

}  // namespace farpipe
