#pragma once

#include <memory>

#include "data/data_file.h"

namespace farpipe {

// A corpus may have more token files than a process has descriptors. The result keeps the local
// `file` open while fewer than GetMaxOpenTokenFileCount such results exist. Otherwise it opens the
// file's path for each read, so the caller must verify what it reads. Thread-safe.
std::shared_ptr<const DataFile> ApplyOpenFileLimit(std::shared_ptr<const DataFile> file);

}  // namespace farpipe
