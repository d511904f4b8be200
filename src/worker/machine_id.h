#pragma once

#include <string>

namespace farpipe {

// The default of --machine.
struct MachineIdentity {
  // The kernel's boot ID. Containers share it with their host, and clones of a disk image do not.
  std::string value;
  // False in a container that hides it, as systemd-nspawn does. `value` is then the container's.
  bool identifies_host = true;
};

// Throws Error if there is no boot ID.
MachineIdentity ReadMachineIdentity();

}  // namespace farpipe
