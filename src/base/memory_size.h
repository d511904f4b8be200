#pragma once

#include <unistd.h>

#include <cstddef>

namespace farpipe {

// Returns the size of this machine's physical memory.
inline size_t GetMemorySizeBytes() {
  return static_cast<size_t>(sysconf(_SC_PHYS_PAGES)) * static_cast<size_t>(sysconf(_SC_PAGESIZE));
}

}  // namespace farpipe
