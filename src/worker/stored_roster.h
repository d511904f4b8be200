#pragma once

#include <filesystem>

#include "protocol/membership/roster_report.h"
#include "protocol/messages/membership.h"
#include "worker/worker_options.h"

namespace farpipe {

// Returns NodeOptions::directory_id.
Digest ComputeDirectoryId(const WorkerOptions& options);

// Returns the roster in `state_directory`, without addresses. Throws Error if it is unreadable.
std::vector<RosterEntry> ReadStoredRoster(const std::filesystem::path& state_directory);

// Returns NodeOptions::has_lost_roster, or false if the disk has failed.
bool HasLostRoster(const std::filesystem::path& state_directory);

// Adds the roster in `state_directory` to the report of a worker whose node has not restored it.
// `directory_id` is NodeOptions::directory_id. Throws Error if it is unreadable, and `report` names
// no other worker.
void AddStoredRoster(const std::filesystem::path& state_directory, Digest directory_id,
                     RosterReport& report);

}  // namespace farpipe
