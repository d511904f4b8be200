#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/config.h"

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

  Config Read() const { return ReadConfig(path, overrides); }
};

// Each function registers options that write to its last argument, which must outlive `command`.
void AddConfigOptions(CLI::App& command, ConfigOptions& options);
void AddSetOption(CLI::App& command, std::vector<std::string>& overrides);
void AddForkOption(
    CLI::App& command, std::optional<Step>& fork_step,
    const char* description =
        "Continues the directory's run from this retained commit, with the settings now given");
// Adds --threads, whose default is the number of cores that this process may use.
void AddThreadsOption(CLI::App& command, int& thread_count);
// Adds --monitor, whose value is the argument of Monitor.
void AddMonitorOption(CLI::App& command, std::string& address);

}  // namespace farpipe
