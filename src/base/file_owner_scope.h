#pragma once

#include <filesystem>

namespace farpipe {

// While it exists, the files that this thread creates as root belong to the owner of `directory`,
// so that an unprivileged worker can use them. It has no effect for other users.
class FileOwnerScope {
 public:
  explicit FileOwnerScope(const std::filesystem::path& directory);
  FileOwnerScope(const FileOwnerScope&) = delete;
  FileOwnerScope& operator=(const FileOwnerScope&) = delete;
  ~FileOwnerScope();
};

}  // namespace farpipe
