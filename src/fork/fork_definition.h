#pragma once

#include "config/config.h"
#include "store/checkpoint_query.h"

namespace farpipe {

// Reads the data that `config`, a result of ReadConfig, names for a fork of `history`.
Digest ComputeDataDigest(Config config, const RunHistory& history,
                         const std::filesystem::path& record_directory);

// Returns the record of a fork of `history` at `commit`. `config` is a result of ReadConfig; the
// settings that it does not give keep their values in the current run. Throws Error, naming the
// setting, if the commit's states cannot continue with them.
RunRecord CreateFork(const RunHistory& history, const RunCommit& commit, Config config,
                     Digest data_digest);

}  // namespace farpipe
