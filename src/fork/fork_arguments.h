#pragma once

// The options of a command that ask for a fork. They often stay in the command afterwards, and must
// never fork a second time.

#include <string>
#include <vector>

#include "config/config.h"

namespace farpipe {

// Returns --fork-at, --revert, and the --set options for the definition and the data, in a
// canonical form. RunRecord::superseded_settings of the fork that they made has this line.
std::string FormatForkArguments(const Config& config, Step fork_step);

// The lines of ListGivenSettings that come from --set, and those that come from the file.
std::vector<std::string> ListOverriddenSettings(const Config& config);
std::vector<std::string> ListFileSettings(const Config& config);

// Whether `run` has this step, the values of --set and the --revert options. Ignores the data.
bool MatchesForkArguments(const RunRecord& run, const Config& config, Step fork_step);
// False for a live fork, and for a fork of release 0.3.0 or earlier.
bool HasForkArguments(const RunRecord& run);

// Whether `run` was made with a --set of [data], and `config` matches it but drops that option.
bool DropsDataArguments(const RunRecord& run, const Config& config, Step fork_step);

// Returns a result of FormatForkArguments without its --set options of the [data] table.
std::string RemoveDataArguments(std::string arguments);

}  // namespace farpipe
