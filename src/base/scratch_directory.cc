#include "base/scratch_directory.h"

#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "base/error.h"

namespace farpipe {

std::filesystem::path GetScratchRoot() {
  const char* variable = std::getenv("TMPDIR");
  return variable != nullptr && *variable != '\0' ? variable : "/var/tmp";
}

ScratchDirectory::ScratchDirectory() {
  std::string path = absolute(GetScratchRoot()) / "farpipe-XXXXXX";
  if (mkdtemp(path.data()) == nullptr) {
    throw Error("cannot create the temporary directory {}: {}; set TMPDIR", path,
                std::generic_category().message(errno));
  }
  path_ = path;
}

ScratchDirectory::~ScratchDirectory() {
  std::error_code ignored;
  remove_all(path_, ignored);
}

}  // namespace farpipe
