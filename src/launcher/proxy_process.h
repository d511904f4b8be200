#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "base/child_process.h"
#include "base/file_descriptor.h"
#include "launcher/network_topology.h"

namespace farpipe {

// A LinkProxy in a process of its own. Every method throws Error if that process has died.
class ProxyProcess {
 public:
  // Forks, so it must be called while this process has only one thread.
  explicit ProxyProcess(const NetworkTopology& topology);

  // Indexed like NetworkTopology::endpoints.
  const std::vector<uint16_t>& proxy_ports() const { return proxy_ports_; }
  // The partitions are in effect when this returns.
  void SetPartitions(const std::vector<Partition>& partitions);
  LinkByteCounts GetLinkByteCounts();

 private:
  FileDescriptor control_socket_;
  std::optional<ChildProcess> process_;
  std::vector<uint16_t> proxy_ports_;
};

}  // namespace farpipe
