#pragma once

#include <filesystem>

namespace farpipe {

// A new private directory in TMPDIR, which is removed with its content on destruction.
class ScratchDirectory {
 public:
  // Throws Error.
  ScratchDirectory();
  ScratchDirectory(const ScratchDirectory&) = delete;
  ScratchDirectory& operator=(const ScratchDirectory&) = delete;
  ~ScratchDirectory();

  const std::filesystem::path& path() const { return path_; }

 private:
  std::filesystem::path path_;
};

// Returns TMPDIR, or /var/tmp, which unlike /tmp is rarely in memory.
std::filesystem::path GetScratchRoot();

}  // namespace farpipe
