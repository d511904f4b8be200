#include "base/file_owner_scope.h"

#include <linux/securebits.h>
#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace farpipe {

FileOwnerScope::FileOwnerScope(const std::filesystem::path& path) {
  struct stat status {};
  if (stat(path.c_str(), &status) != 0) return;
  if (geteuid() != 0) {
    if (geteuid() == status.st_uid) return;
    previous_umask_ = umask(S_IRWXO);
    umask(*previous_umask_ & ~S_IRWXG);
    return;
  }
  // Root keeps its access to the directory's ancestors.
  prctl(PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP);
  setfsgid(status.st_gid);
  setfsuid(status.st_uid);
}

FileOwnerScope::~FileOwnerScope() {
  if (previous_umask_) umask(*previous_umask_);
  setfsuid(geteuid());
  setfsgid(getegid());
}

}  // namespace farpipe
