#pragma once

#include <optional>
#include <string>
#include <vector>

#include "config/config.h"
#include "monitor/run_locator.h"

namespace farpipe {

struct ForkResult {
  RunHistory history;
  int switched_count = 0;
  std::vector<std::string> absent_workers;  // They learn the fork in their next handshake.
};

// `farpipe fork`: makes a running cluster continue from the commit of `step`, or from its newest,
// with the settings that `config` gives. If `config` names data, it is read on this machine. Throws
// Error, with the run unchanged, unless the workers that answer hold every stage of that commit.
// `record_directory` is that of OpenRunInputs.
ForkResult ForkCluster(RunLocator& locator, const Config& config, std::optional<Step> step,
                       const std::filesystem::path& record_directory);

}  // namespace farpipe
