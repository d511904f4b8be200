#include "base/file_owner_scope.h"

#include <linux/securebits.h>
#include <sys/fsuid.h>
#include <sys/prctl.h>
#include <sys/stat.h>
#include <unistd.h>

namespace farpipe {

FileOwnerScope::FileOwnerScope(const std::filesystem::path& directory) {
  struct stat status {};
  if (geteuid() != 0 || stat(directory.c_str(), &status) != 0) return;
  // Root keeps its access to the directory's ancestors.
  prctl(PR_SET_SECUREBITS, SECBIT_NO_SETUID_FIXUP);
  setfsgid(status.st_gid);
  setfsuid(status.st_uid);
}

FileOwnerScope::~FileOwnerScope() {
  setfsuid(geteuid());
  setfsgid(getegid());
}

}  // namespace farpipe
