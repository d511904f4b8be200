#pragma once

// Outputs that are derived from a user's data are no more accessible than that data.

#include <sys/types.h>

#include <filesystem>

namespace farpipe {

// Returns the umask bits that deny an output at `output_path` to the group and to other users, if
// they cannot read the file or directory `input_path`. Ancestors of the input count, except those
// that contain the output too. Returns 0 for a pipe, a device or a missing input.
mode_t ComputeDeniedModes(const std::filesystem::path& input_path,
                          const std::filesystem::path& output_path);

// Adds bits to the umask of the whole process during its lifetime.
class ScopedUmask {
 public:
  explicit ScopedUmask(mode_t denied_modes);
  ScopedUmask(const ScopedUmask&) = delete;
  ScopedUmask& operator=(const ScopedUmask&) = delete;
  ~ScopedUmask();

 private:
  mode_t previous_mask_;
};

// Removes `denied_modes` from a new directory, with the ACLs that it inherited: below a default ACL
// the kernel ignores the umask. Does nothing if `denied_modes` is 0.
void RestrictNewDirectory(const std::filesystem::path& directory, mode_t denied_modes);

// Does nothing if the file system has no permissions, or `path` has another owner.
void DenyOtherUsers(const std::filesystem::path& path);

}  // namespace farpipe
