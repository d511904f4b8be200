#pragma once

#include <optional>
#include <string>
#include <vector>

#include "client/run_locator.h"
#include "config/config.h"

namespace farpipe {

struct LiveForkOptions {
  Config config;                           // If it names data, that is read on this machine.
  std::optional<Step> step;                // Empty for the newest commit.
  std::filesystem::path record_directory;  // That of OpenRunInputs.
  bool is_dry_run = false;
};

struct ForkResult {
  RunHistory history;
  int worker_count = 0;                     // Of those that have switched or, in a dry run, could.
  std::vector<std::string> absent_workers;  // They learn the fork in their next handshake.
  std::vector<std::string> warnings;
};

// `farpipe fork`: makes a running cluster continue from a commit with other settings. Throws Error,
// with the run unchanged, unless the workers that answer hold every stage of that commit, and each
// of them can run the fork.
ForkResult ForkCluster(RunLocator& locator, const LiveForkOptions& options);

}  // namespace farpipe
