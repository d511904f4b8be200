#pragma once

// The files that a worker keeps in its state directory besides the store's.

#include <filesystem>
#include <string>

#include "transport/handshake.h"

namespace farpipe {

// Writes nothing. Returns whether a worker has used `directory` before; `run` then adopts its data
// digest. Throws Error if the directory belongs to another run or command, is in use, is not
// writable, or cannot grow to `required_bytes`.
bool InspectStateDirectory(const std::filesystem::path& directory, uint64_t required_bytes,
                           RunIdentity& run);

// Creates `directory`, and writes the run's identity, the process ID and the worker's address.
void PrepareStateDirectory(const std::filesystem::path& directory, const RunIdentity& run,
                           const std::string& local_address);

}  // namespace farpipe
