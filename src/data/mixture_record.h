#pragma once

// A run's directory remembers the sources of all data that the run has used, so that a fork can
// continue them after some of their files are gone.

#include <filesystem>
#include <map>

#include "data/mixture.h"

namespace farpipe {

// Throws Error.
void WriteMixtureRecord(const std::filesystem::path& directory, Digest data_digest,
                        const Mixture& mixture);
// Returns the intact records, by data digest.
std::map<Digest, Mixture> ReadMixtureRecords(const std::filesystem::path& directory);

}  // namespace farpipe
