#pragma once

#include <filesystem>

namespace farpipe {

// Throws IncompatibilityError if `directory` itself mixes the files of a fork with a backup from
// before it. Needs no lock, and ignores damage.
void CheckDirectoryIsNotMixed(const std::filesystem::path& directory);

// Throws IncompatibilityError if an output directory or a state directory has a newer format, or
// mixes the files of a fork with a backup from before it. Writes nothing, and ignores damage.
void CheckDirectoryIsCompatible(const std::filesystem::path& directory);

}  // namespace farpipe
