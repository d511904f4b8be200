#include "monitor/http_server.h"

#include <fcntl.h>
#include <gtest/gtest.h>
#include <sys/mman.h>

#include <asio/ip/tcp.hpp>
#include <asio/read_until.hpp>
#include <asio/write.hpp>

namespace farpipe {
namespace {

using asio::ip::tcp;

void RequestPage(tcp::socket& client, const std::string& connection_header) {
  asio::write(client,
              asio::buffer("GET / HTTP/1.1\r\nConnection: " + connection_header + "\r\n\r\n"));
  std::string response;
  asio::read_until(client, asio::dynamic_buffer(response), "page body");
}

// Returns the descriptor of this process that is connected to `client`, or -1.
int FindServerDescriptor(const tcp::socket& client) {
  for (int descriptor = 0; descriptor < 1024; ++descriptor) {
    tcp::endpoint peer;
    socklen_t size = peer.capacity();
    if (getpeername(descriptor, peer.data(), &size) == 0 && peer == client.local_endpoint()) {
      return descriptor;
    }
  }
  return -1;
}

TEST(HttpServerTest, DoesNotReadTheDescriptorOfAClosedConnection) {
  auto server = std::make_unique<HttpServer>(Address{"127.0.0.1", 0});
  server->Start({{"/", {"text/plain", [](const std::string&) { return "page body"; }}}});
  asio::io_context io_context;
  tcp::socket client(io_context);
  tcp::socket other_client(io_context);
  for (tcp::socket* socket : {&client, &other_client}) {
    socket->connect({asio::ip::address_v4::loopback(), server->port()});
    RequestPage(*socket, "keep-alive");
  }
  const int file = memfd_create("file", 0);
  ASSERT_EQ(pwrite(file, "content", 7, 0), 7);
  const int descriptor = FindServerDescriptor(client);
  // The duplicate keeps the socket in the epoll set, which makes the race deterministic.
  const int duplicate = fcntl(descriptor, F_DUPFD, 0);
  ASSERT_GE(duplicate, 0);

  RequestPage(client, "close");
  while (fcntl(descriptor, F_GETFD) >= 0) std::this_thread::yield();
  RequestPage(other_client, "keep-alive");
  ASSERT_EQ(fcntl(file, F_DUPFD, descriptor), descriptor);
  client.close();
  for (int count = 0; count < 3; ++count) RequestPage(other_client, "keep-alive");
  EXPECT_EQ(lseek(file, 0, SEEK_CUR), 0);
  server.reset();
  for (const int open_descriptor : {file, descriptor, duplicate}) close(open_descriptor);
}

}  // namespace
}  // namespace farpipe
