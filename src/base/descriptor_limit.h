#pragma once

#include <sys/resource.h>

namespace farpipe {

// Raises the soft limit on open descriptors, often 1024, to the hard limit.
inline void RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

}  // namespace farpipe
