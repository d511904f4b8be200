#pragma once

#include <filesystem>
#include <memory>

#include "protocol/node.h"

namespace farpipe {

// Returns the SharedFiles of a worker's state directory.
std::shared_ptr<SharedFiles> OpenSharedFiles(const std::filesystem::path& directory,
                                             const NodeOptions& options);

}  // namespace farpipe
