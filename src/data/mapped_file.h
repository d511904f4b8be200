#pragma once

#include <filesystem>

#include "base/bytes.h"

namespace farpipe {

// Maps a regular file read-only until the last copy of the result is destroyed. Throws Error.
SharedBytes MapFile(const std::filesystem::path& path);

// Removes the pages in and around `range` from the process's resident memory. They stay in the page
// cache. `range` lies in `mapping`, which is a result of MapFile or a slice of one.
void ReleaseMappedPages(ByteSpan mapping, ByteSpan range);

}  // namespace farpipe
