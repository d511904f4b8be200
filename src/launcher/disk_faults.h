#pragma once

#include <filesystem>

#include "launcher/fault_schedule.h"

namespace farpipe {

// Applies one of the actions on disks to `state_directory`, whose worker must not be running.
// kBackupDisk replaces `backup_directory`, and kRestoreDisk copies it back.
void ApplyDiskFault(FaultAction action, const std::filesystem::path& state_directory,
                    const std::filesystem::path& backup_directory);

}  // namespace farpipe
