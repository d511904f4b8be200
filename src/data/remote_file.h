#pragma once

#include <memory>
#include <span>
#include <string>

#include "data/remote_buckets.h"

namespace farpipe {

// Opens the version of the object `url` that its directory's listing has. Reads throw
// ObjectMismatchError once that is gone, and RemoteReadError if a request fails.
std::shared_ptr<const DataFile> OpenRemoteFile(const std::string& url);

// For a loop that opens `paths` in order: prefetches the headers of the URLs after `index`.
void PrefetchHeaders(std::span<const std::string> paths, size_t index);

}  // namespace farpipe
