#include "worker/stored_roster.h"

#include "protocol/storage/node_metadata.h"
#include "store/store_reader.h"

namespace farpipe {

void AddStoredRoster(const std::filesystem::path& state_directory, Digest directory_id,
                     RosterReport& report) try {
  const std::optional<StoreMetadata> metadata =
      StoreReader(GetPosixFileSystem(), state_directory).ReadMetadata();
  if (!metadata) return;
  for (const RosterEntry& entry : NodeMetadata::ParseRoster(metadata->content, directory_id)) {
    report.workers.push_back(
        {.name = entry.name, .address = entry.address, .has_left = entry.has_left});
    report.has_stored_roster = true;
  }
} catch (const Error&) {
  if (report.workers.empty()) throw;
}

}  // namespace farpipe
