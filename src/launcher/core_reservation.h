#pragma once

#include <vector>

#include "base/file_descriptor.h"

namespace farpipe {

// Reserves cores against this user's other farpipe processes, so that concurrent launches do not
// pin their workers to the same cores. The kernel releases the reservation if the process dies.
class CoreReservation {
 public:
  // Reserves `core_count` of the cores in this process's affinity mask, or none if fewer are free.
  explicit CoreReservation(int core_count);

  const std::vector<int>& cores() const { return cores_; }

 private:
  FileDescriptor lock_file_;
  std::vector<int> cores_;
};

}  // namespace farpipe
