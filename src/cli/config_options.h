#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/config_source.h"

namespace CLI {
class App;
}

namespace farpipe {

// The arguments of every subcommand that reads a configuration: CONFIG, --set and --threads.
struct ConfigOptions {
  std::string path;
  std::vector<std::string> overrides;
  int thread_count = 1;

  std::optional<Step> fork_step;
  std::vector<std::string> reverted_settings;
  bool is_dry_run = false;

  Config Read() const { return Parse(ReadConfigSource(path, overrides)); }
  Config Parse(const ConfigSource& source) const {
    Config config = ParseConfigSource(source);
    config.reverted_settings = {reverted_settings.begin(), reverted_settings.end()};
    return config;
  }
};

// Each function registers options that write to its last argument, which must outlive `command`.
void AddConfigOptions(CLI::App& command, ConfigOptions& options);
void AddSetOption(CLI::App& command, std::vector<std::string>& overrides);
// Adds --fork-at, with this description, --revert and --dry-run.
void AddForkOptions(
    CLI::App& command, ConfigOptions& options,
    const char* description =
        "Continues the directory's run from this retained commit, with the settings now given");
// Adds --threads, whose default is the number of cores that this process may use.
void AddThreadsOption(CLI::App& command, int& thread_count);
// Adds --monitor, whose value is the argument of Monitor.
void AddMonitorOption(CLI::App& command, std::string& address);

}  // namespace farpipe
