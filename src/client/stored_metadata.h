#pragma once

#include <filesystem>
#include <optional>
#include <set>
#include <string>

#include "store/store_reader.h"

namespace farpipe {

// Returns `metadata`, or its copy if that is missing or damaged. Throws Error.
std::optional<StoreMetadata> ReadMetadataOrCopy(const std::filesystem::path& state_directory);

struct StoredSites {
  std::string own_site;              // Empty if it is not recorded.
  std::set<std::string> peer_sites;  // Of the stored roster.
  size_t peer_count = 0;
};

// Returns nothing of a directory whose metadata is unreadable.
StoredSites ReadStoredSites(const std::filesystem::path& state_directory);

}  // namespace farpipe
