#pragma once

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

  // Settings that are not given take their values from the run in `run_directory`, if it has one.
  Config Load(const std::filesystem::path& run_directory = {}) const;
};

// Each function registers options that write to its last argument, which must outlive `command`.
void AddConfigOptions(CLI::App& command, ConfigOptions& options);
// Adds --threads, whose default is the number of cores that this process may use.
void AddThreadsOption(CLI::App& command, int& thread_count);
// Adds --monitor, whose value is the argument of Monitor.
void AddMonitorOption(CLI::App& command, std::string& address);

}  // namespace farpipe
