#pragma once

#include <filesystem>

#include "base/bytes.h"

namespace farpipe {

// Maps a regular file read-only until the last copy of the result is destroyed. Throws Error.
SharedBytes MapFile(const std::filesystem::path& path);

}  // namespace farpipe
