#pragma once

#include <filesystem>
#include <memory>

#include "objects/object_store.h"

namespace farpipe {

// Keeps each object in the file `directory`/KEY. Several processes and machines may share it.
std::unique_ptr<ObjectStore> OpenDirectoryStore(const std::filesystem::path& directory);

}  // namespace farpipe
