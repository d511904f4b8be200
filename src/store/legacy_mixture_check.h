#pragma once

#include <filesystem>

#include "store/file_system.h"

namespace farpipe {

// The paths of releases up to 0.3.1 omit the run, so a copy of one moment over another can mix two
// runs. Throws IncompatibilityError if that has happened to `directory` before its migration. Needs
// no lock, and ignores damage.
void CheckLegacyFilesAreNotMixed(FileSystem& file_system, const std::filesystem::path& directory);

}  // namespace farpipe
