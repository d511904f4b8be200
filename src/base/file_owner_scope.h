#pragma once

#include <sys/types.h>

#include <filesystem>
#include <optional>

namespace farpipe {

// While it exists, the owner of `path` can use the files that this thread creates. Those of root
// belong to that owner. Those of another user are open to their group, through the process's umask.
class FileOwnerScope {
 public:
  explicit FileOwnerScope(const std::filesystem::path& path);
  FileOwnerScope(const FileOwnerScope&) = delete;
  FileOwnerScope& operator=(const FileOwnerScope&) = delete;
  ~FileOwnerScope();

 private:
  std::optional<mode_t> previous_umask_;
};

}  // namespace farpipe
