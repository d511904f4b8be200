#include "launcher/local_network.h"

#include <netinet/in.h>
#include <sys/socket.h>

#include <algorithm>

#include "launcher/random_secret.h"

namespace farpipe {
namespace {

// Binds `socket` to a free port without listening. The kernel then assigns that port to no other
// socket, a worker with SO_REUSEADDR can still listen on it, and while the worker is dead,
// connections are refused.
uint16_t ReservePort(int socket) {
  const int enabled = 1;
  CheckSystemCall(setsockopt(socket, SOL_SOCKET, SO_REUSEADDR, &enabled, sizeof enabled),
                  "set SO_REUSEADDR");
  sockaddr_in address{.sin_family = AF_INET, .sin_addr = {htonl(INADDR_LOOPBACK)}};
  socklen_t size = sizeof address;
  auto* generic_address = reinterpret_cast<sockaddr*>(&address);
  CheckSystemCall(bind(socket, generic_address, size), "reserve a port");
  CheckSystemCall(getsockname(socket, generic_address, &size), "reserve a port");
  return ntohs(address.sin_port);
}

}  // namespace

std::map<SitePair, LinkProperties> GetLinkProperties(const std::vector<LinkConfig>& links) {
  std::map<SitePair, LinkProperties> properties;
  for (const LinkConfig& link : links) {
    properties[{link.sites[0], link.sites[1]}] = properties[{link.sites[1], link.sites[0]}] = {
        .bytes_per_second = link.mbit_per_second * 1e6 / 8,
        .delay_seconds = link.round_trip_ms / 2e3};
  }
  return properties;
}

LocalNetwork::LocalNetwork(const FaultSchedule& schedule, const std::vector<LinkConfig>& links)
    : schedule_(schedule), topology_(BuildTopology(links)), proxy_(topology_) {}

NetworkTopology LocalNetwork::BuildTopology(const std::vector<LinkConfig>& links) {
  NetworkTopology topology{.links = GetLinkProperties(links)};
  topology.proxy_token = GenerateSecret();
  for (const WorkerConfig& worker : schedule_.workers) {
    port_reservations_.emplace_back(
        CheckSystemCall(socket(AF_INET, SOCK_STREAM | SOCK_CLOEXEC, 0), "create a socket"));
    topology.endpoints.push_back({worker.site, ReservePort(port_reservations_.back().get())});
  }
  return topology;
}

std::string LocalNetwork::GetAddress(int worker) const {
  return FormatLoopbackAddress(topology_.endpoints[worker].port);
}

std::string LocalNetwork::GetProxyAddress(int worker) const {
  return FormatLoopbackAddress(proxy_.proxy_ports()[worker]);
}

std::vector<std::string> LocalNetwork::ListDirectAddresses(int worker) const {
  std::vector<std::string> addresses;
  for (int peer = 0; peer < std::ssize(topology_.endpoints); ++peer) {
    const auto separates_peer = [&](const Fault& fault) {
      return fault.partition.Separates(worker, peer) || fault.partition.Separates(peer, worker);
    };
    if (topology_.endpoints[peer].site == topology_.endpoints[worker].site &&
        std::none_of(schedule_.faults.begin(), schedule_.faults.end(), separates_peer)) {
      addresses.push_back(GetAddress(peer));
    }
  }
  return addresses;
}

void LocalNetwork::AddPartition(int key, const Partition& partition) {
  partitions_[key] = partition;
  SendPartitions();
}

void LocalNetwork::RemovePartition(int key) {
  partitions_.erase(key);
  SendPartitions();
}

void LocalNetwork::RemoveAllPartitions() {
  partitions_.clear();
  SendPartitions();
}

void LocalNetwork::SendPartitions() {
  std::vector<Partition> partitions;
  for (const auto& [key, partition] : partitions_) partitions.push_back(partition);
  proxy_.SetPartitions(partitions);
}

}  // namespace farpipe
