#pragma once

#include <asio/io_context.hpp>
#include <asio/ip/tcp.hpp>
#include <deque>
#include <map>
#include <memory>
#include <string>
#include <vector>

#include "launcher/emulated_link.h"
#include "launcher/network_topology.h"

namespace farpipe {

// An HTTP CONNECT proxy that carries connections between endpoints over emulated links. Each
// endpoint has its own proxy port, which identifies the source of a connection. It connects only to
// the topology's endpoints. Not thread-safe; `io_context` must not run after its destruction.
class LinkProxy {
 public:
  LinkProxy(asio::io_context& io_context, NetworkTopology topology);

  // Indexed like NetworkTopology::endpoints.
  std::vector<uint16_t> GetProxyPorts() const;
  // Replaces the active partitions.
  void SetPartitions(std::vector<Partition> partitions);
  LinkByteCounts GetLinkByteCounts() const;

 private:
  struct Tunnel;
  using TunnelPtr = std::shared_ptr<Tunnel>;
  struct FlowEntry {
    int source;
    int destination;
    std::weak_ptr<EmulatedFlow> flow;
  };

  void AcceptConnection(int source);
  void WarnOfSocketError(const asio::error_code& error);
  void HandleRequest(const TunnelPtr& tunnel);
  void ConnectToDestination(const TunnelPtr& tunnel);
  void StartFlow(int source, int destination, SocketPtr source_socket,
                 SocketPtr destination_socket);
  EmulatedLink& GetLink(int source, int destination);
  bool IsFlowBlocked(int source, int destination) const;
  bool IsConnectBlocked(int source, int destination) const;

  asio::io_context& io_context_;
  const NetworkTopology topology_;
  const int receive_buffer_bytes_;
  std::map<std::string, int> endpoint_by_address_;
  std::deque<asio::ip::tcp::acceptor> acceptors_;
  std::map<SitePair, EmulatedLink> links_;
  std::vector<Partition> partitions_;
  std::vector<FlowEntry> flows_;
  std::deque<TunnelPtr> awaiting_request_;  // Of all ports, the oldest first.
  bool has_warned_ = false;
};

}  // namespace farpipe
