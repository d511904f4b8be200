#include "launcher/proxy_process.h"

#include <sys/prctl.h>
#include <sys/socket.h>

#include <array>
#include <asio/posix/stream_descriptor.hpp>
#include <functional>

#include "base/log_output.h"
#include "base/serialize.h"
#include "launcher/link_proxy.h"

namespace farpipe {
namespace {

// The proxy first sends its ports. It then answers each request, which replaces the partitions
// unless it is empty, with its LinkByteCounts.
using ProxyRequest = std::optional<std::vector<Partition>>;

template <typename Message>
void SendMessage(int socket, const Message& message) {
  const Bytes bytes = Serialize(message);
  CheckSystemCall(TEMP_FAILURE_RETRY(send(socket, bytes.data(), bytes.size(), MSG_NOSIGNAL)),
                  "reach the link proxy");
}

template <typename Message>
Message ReceiveMessage(int socket) {
  const ssize_t size = TEMP_FAILURE_RETRY(recv(socket, nullptr, 0, MSG_PEEK | MSG_TRUNC));
  if (size <= 0) throw Error("the link proxy has exited");
  Bytes bytes(size);
  CheckSystemCall(recv(socket, bytes.data(), bytes.size(), 0), "reach the link proxy");
  return Deserialize<Message>(bytes, "link proxy message");
}

void RunProxy(const NetworkTopology& topology, int control_socket) {
  asio::io_context io_context(1);
  LinkProxy proxy(io_context, topology);
  SendMessage(control_socket, proxy.GetProxyPorts());
  asio::posix::stream_descriptor control(io_context, control_socket);
  std::function<void()> wait_for_request = [&] {
    control.async_wait(asio::posix::descriptor_base::wait_read, [&](const asio::error_code&) {
      if (auto partitions = ReceiveMessage<ProxyRequest>(control_socket)) {
        proxy.SetPartitions(std::move(*partitions));
      }
      SendMessage(control_socket, proxy.GetLinkByteCounts());
      wait_for_request();
    });
  };
  wait_for_request();
  io_context.run();
}

}  // namespace

ProxyProcess::ProxyProcess(const NetworkTopology& topology) {
  std::array<int, 2> sockets{};
  CheckSystemCall(socketpair(AF_UNIX, SOCK_SEQPACKET | SOCK_CLOEXEC, 0, sockets.data()),
                  "create a socket pair");
  control_socket_ = FileDescriptor(sockets[0]);
  {
    const FileDescriptor child_socket(sockets[1]);
    process_.emplace(std::function<int()>([&] {
      prctl(PR_SET_NAME, "farpipe-proxy");
      try {
        RunProxy(topology, child_socket.get());
      } catch (const std::exception& error) {
        LogToStderr("farpipe: error: {}", error.what());
      }
      return 1;
    }));
  }
  proxy_ports_ = ReceiveMessage<std::vector<uint16_t>>(control_socket_.get());
}

void ProxyProcess::SetPartitions(const std::vector<Partition>& partitions) {
  SendMessage(control_socket_.get(), ProxyRequest(partitions));
  ReceiveMessage<LinkByteCounts>(control_socket_.get());
}

LinkByteCounts ProxyProcess::GetLinkByteCounts() {
  SendMessage(control_socket_.get(), ProxyRequest());
  return ReceiveMessage<LinkByteCounts>(control_socket_.get());
}

}  // namespace farpipe
