#include "worker/machine_id.h"

#include <linux/magic.h>
#include <sys/vfs.h>

#include <array>
#include <fstream>

#include "base/error.h"

namespace farpipe {
namespace {

// The second is in the unmodified procfs that systemd-nspawn provides to some containers.
constexpr std::array kBootIdPaths = {"/proc/sys/kernel/random/boot_id",
                                     "/run/host/proc/sys/kernel/random/boot_id"};

// Otherwise another file is mounted over it.
bool IsKernelFile(const char* path) {
  struct statfs status {};
  return statfs(path, &status) == 0 && status.f_type == PROC_SUPER_MAGIC;
}

}  // namespace

MachineIdentity ReadMachineIdentity() {
  std::string boot_id;
  for (const char* path : kBootIdPaths) {
    if (IsKernelFile(path) && std::ifstream(path) >> boot_id) return {boot_id};
  }
  if (std::ifstream(kBootIdPaths.front()) >> boot_id) return {boot_id, /*identifies_host=*/false};
  throw Error("cannot read {}; pass --machine", kBootIdPaths.front());
}

}  // namespace farpipe
