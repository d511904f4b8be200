#include "launcher/core_reservation.h"

#include <fcntl.h>

#include <filesystem>
#include <utility>

#include "base/cpu_count.h"

namespace farpipe {

// A lock on byte n of an empty file stands for core n.
CoreReservation::CoreReservation(int core_count) {
  const std::filesystem::path path =
      std::filesystem::temp_directory_path() / fmt::format("farpipe-cores-{}.lock", geteuid());
  FileDescriptor lock_file(
      CheckSystemCall(open(path.c_str(), O_RDWR | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600),
                      "open " + path.string()));

  // The highest cores come first, because core 0 tends to serve the interrupts.
  std::vector<int> cores;
  for (std::vector<int> candidates = ListAvailableCpus();
       !candidates.empty() && std::cmp_less(cores.size(), core_count); candidates.pop_back()) {
    const int core = candidates.back();
    struct flock range = {.l_type = F_WRLCK, .l_whence = SEEK_SET, .l_start = core, .l_len = 1};
    if (fcntl(lock_file.get(), F_OFD_SETLK, &range) == 0) cores.push_back(core);
  }
  if (std::cmp_less(cores.size(), core_count)) return;
  lock_file_ = std::move(lock_file);
  cores_ = std::move(cores);
}

}  // namespace farpipe
