#include "base/permissions.h"

#include <sys/stat.h>
#include <unistd.h>

namespace farpipe {
namespace {

namespace fs = std::filesystem;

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
    if ((status.st_mode & (status.st_gid == output_group ? group_mode : others_mode)) == 0) {
      denied_modes |= S_IRWXG;
    }
  }
  return denied_modes;
}

ScopedUmask::ScopedUmask(mode_t denied_modes) : previous_mask_(umask(S_IRWXG | S_IRWXO)) {
  umask(previous_mask_ | denied_modes);
}

ScopedUmask::~ScopedUmask() { umask(previous_mask_); }

void DenyOtherUsers(const fs::path& path) {
  std::error_code ignored;
  fs::permissions(path, fs::perms::others_all, fs::perm_options::remove, ignored);
}

}  // namespace farpipe
