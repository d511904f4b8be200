#include "client/stored_metadata.h"

#include "protocol/storage/node_metadata.h"
#include "store/stored_record.h"

namespace farpipe {

std::optional<StoreMetadata> ReadMetadataOrCopy(const std::filesystem::path& state_directory) {
  const StoreReader reader(GetPosixFileSystem(), state_directory);
  const std::filesystem::path copy_path = state_directory / kFindingsName;
  try {
    if (std::optional<StoreMetadata> metadata = reader.ReadMetadata()) return metadata;
  } catch (const DamageError&) {
    if (!GetPosixFileSystem().Exists(copy_path)) throw;
  }
  return reader.ReadMetadata(copy_path);
}

StoredSites ReadStoredSites(const std::filesystem::path& state_directory) try {
  const std::optional<StoreMetadata> metadata = ReadMetadataOrCopy(state_directory);
  if (!metadata) return {};
  StoredSites sites{NodeMetadata::ParseSite(metadata->content)};
  for (const RosterEntry& entry : NodeMetadata::ParseRoster(metadata->content, Digest())) {
    sites.peer_sites.insert(entry.site);
    ++sites.peer_count;
  }
  return sites;
} catch (const Error&) {
  return {};
}

}  // namespace farpipe
