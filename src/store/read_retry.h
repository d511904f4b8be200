#pragma once

// For the commands that may block at their start. A worker repeats Store::Open instead.

#include <filesystem>
#include <functional>

namespace farpipe {

// Calls `try_read` until it returns true, for at most kOpenRetryTimeout.
void RetryRead(const std::function<bool()>& try_read);

// The same for StoreReader::CheckReadable.
void WaitUntilReadable(const std::filesystem::path& state_directory);

}  // namespace farpipe
