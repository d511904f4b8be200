#pragma once

#include <sys/resource.h>

#include <algorithm>
#include <cstddef>

namespace farpipe {

// Raises the soft limit on open descriptors, often 1024, to the hard limit.
inline void RaiseDescriptorLimit() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  limit.rlim_cur = limit.rlim_max;
  setrlimit(RLIMIT_NOFILE, &limit);
}

// The open connections that a port may hold for clients that have not proved the secret. Both ports
// together leave three quarters of the descriptors to sessions and files.
inline size_t GetMaxAnonymousConnectionCount() {
  rlimit limit{};
  getrlimit(RLIMIT_NOFILE, &limit);
  return std::clamp<size_t>(limit.rlim_cur / 8, 1, 1024);
}

// The token files that a process keeps open. See ApplyOpenFileLimit.
inline size_t GetMaxOpenTokenFileCount() {
  return std::min<size_t>(GetMaxAnonymousConnectionCount(), 512);
}

}  // namespace farpipe
