#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/file_descriptor.h"
#include "launcher/fault_schedule.h"
#include "launcher/proxy_process.h"

namespace farpipe {

// The addresses of a launch's workers, and the emulated links between them. Workers are identified
// by their index in FaultSchedule::workers.
class LocalNetwork {
 public:
  // Starts the link proxy, so it must be called while this process has only one thread.
  LocalNetwork(const FaultSchedule& schedule, const std::vector<LinkConfig>& links);

  std::string GetAddress(int worker) const;
  std::string GetProxyAddress(int worker) const;
  const std::string& proxy_token() const { return topology_.proxy_token; }
  // The addresses that `worker` connects to without the proxy, whose CPU time would distort a fast
  // local network: those in its site that no scheduled partition separates from it.
  std::vector<std::string> ListDirectAddresses(int worker) const;

  // `key` identifies the partition for RemovePartition.
  void AddPartition(int key, const Partition& partition);
  void RemovePartition(int key);
  void RemoveAllPartitions();

  LinkByteCounts GetLinkByteCounts() { return proxy_.GetLinkByteCounts(); }

 private:
  NetworkTopology BuildTopology(const std::vector<LinkConfig>& links);
  void SendPartitions();

  const FaultSchedule& schedule_;
  std::vector<FileDescriptor> port_reservations_;
  const NetworkTopology topology_;
  ProxyProcess proxy_;
  std::map<int, Partition> partitions_;
};

// Returns both directions of each link.
std::map<SitePair, LinkProperties> GetLinkProperties(const std::vector<LinkConfig>& links);

}  // namespace farpipe
