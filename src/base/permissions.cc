#include "base/permissions.h"

#include <sys/stat.h>
#include <sys/xattr.h>
#include <unistd.h>

#include <cerrno>
#include <cstring>

#include "base/error.h"

namespace farpipe {
namespace {

namespace fs = std::filesystem;

constexpr const char* kAccessAclName = "system.posix_acl_access";
constexpr const char* kDefaultAclName = "system.posix_acl_default";

// Returns the group of the files that this process creates below `path`, which may not exist yet.
gid_t PredictGroup(fs::path path) {
  struct stat status {};
  while (stat(path.c_str(), &status) != 0 && path.has_relative_path()) path = path.parent_path();
  return (status.st_mode & S_ISGID) != 0 ? status.st_gid : getegid();
}

}  // namespace

mode_t ComputeDeniedModes(const fs::path& input_path, const fs::path& output_path) {
  std::error_code error;
  const fs::path input = fs::canonical(input_path, error);
  if (error || !(fs::is_regular_file(input) || fs::is_directory(input))) return 0;
  const fs::path output = fs::weakly_canonical(fs::absolute(output_path));
  const gid_t output_group = PredictGroup(output);
  mode_t denied_modes = 0;
  for (fs::path path = input;
       path == input || output.lexically_relative(path).native().starts_with("..");
       path = path.parent_path()) {
    struct stat status {};
    if (!path.has_relative_path() || stat(path.c_str(), &status) != 0) break;
    const bool is_directory = S_ISDIR(status.st_mode);
    const mode_t others_mode = is_directory ? S_IXOTH : S_IROTH;
    const mode_t group_mode = is_directory ? S_IXGRP : S_IRGRP;
    if ((status.st_mode & others_mode) == 0) denied_modes |= S_IRWXO;
    // With an ACL, the group's bits are only an upper bound on its access.
    const bool uses_group_mode =
        status.st_gid == output_group && getxattr(path.c_str(), kAccessAclName, nullptr, 0) <= 0;
    if ((status.st_mode & (uses_group_mode ? group_mode : others_mode)) == 0) {
      denied_modes |= S_IRWXG;
    }
  }
  return denied_modes;
}

ScopedUmask::ScopedUmask(mode_t denied_modes) : previous_mask_(umask(S_IRWXG | S_IRWXO)) {
  umask(previous_mask_ | denied_modes);
}

ScopedUmask::~ScopedUmask() { umask(previous_mask_); }

void RestrictNewDirectory(const fs::path& directory, mode_t denied_modes) {
  if (denied_modes == 0) return;
  for (const char* name : {kDefaultAclName, kAccessAclName}) {
    if (removexattr(directory.c_str(), name) != 0 && errno != ENODATA && errno != ENOTSUP) {
      throw Error("cannot remove the ACL of {}: {}", directory.string(), std::strerror(errno));
    }
  }
  std::error_code ignored;  // The file system may have no permissions.
  fs::permissions(directory, static_cast<fs::perms>(denied_modes), fs::perm_options::remove,
                  ignored);
}

void DenyOtherUsers(const fs::path& path) {
  std::error_code ignored;
  fs::permissions(path, fs::perms::others_all, fs::perm_options::remove, ignored);
}

}  // namespace farpipe
