#pragma once

// The files that a worker keeps in its state directory besides the store's.

#include <filesystem>
#include <string>

#include "config/config.h"
#include "store/retention_policy.h"
#include "transport/handshake.h"

namespace farpipe {

// Throws Error if `directory` is that of `train` or `launch`.
void CheckIsNotOutputDirectory(const std::filesystem::path& directory);

// Writes nothing. Returns whether a worker has used `directory` before; `run` then adopts its data
// digest. Throws Error if the directory belongs to another run, or is in use.
bool InspectStateDirectory(const std::filesystem::path& directory, RunIdentity& run);

// Whether `policy` retains at most as many checkpoints as `other`, however long the run is.
bool RetainsAtMost(const RetentionPolicy& policy, const RetentionPolicy& other);

// Writes nothing. Returns an error message if `config` retains more checkpoints than a report to a
// leader can list. If a worker has used `directory`, it does so only for settings that retain more
// than those of the last start, so that a run of an earlier release continues.
std::optional<std::string> DescribeExcessRetention(const std::filesystem::path& directory,
                                                   const Config& config);

// Writes the process ID and the worker's address.
void WriteContactFiles(const std::filesystem::path& directory, const std::string& local_address);

// Creates `directory`, and writes the run's identity and the contact files.
void PrepareStateDirectory(const std::filesystem::path& directory, const RunIdentity& run,
                           const std::string& local_address);

// Makes `run`, which has a data digest, the one that the worker continues at its next start.
void RecordAdoptedRun(const std::filesystem::path& directory, const RunIdentity& run);

// RecordAdoptedRun for a client's request: if it throws, the next start does not switch to `run`.
void RecordRequestedFork(const std::filesystem::path& directory, const RunIdentity& run);

}  // namespace farpipe
