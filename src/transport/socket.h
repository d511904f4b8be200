#pragma once

#include <string>
#include <vector>

#include "transport/address.h"
#include "transport/asio.h"

namespace farpipe {

// Throws Error if `address` cannot be resolved or bound.
asio::ip::tcp::acceptor OpenListener(const asio::any_io_executor& executor, const Address& address,
                                     int socket_buffer_bytes);
// Takes over the descriptor of a listener that an earlier process has opened.
asio::ip::tcp::acceptor AdoptListener(const asio::any_io_executor& executor, int descriptor);

// Takes up to `max_count` connections from the listen queue without blocking, and returns those
// that their clients have not closed meanwhile.
std::vector<asio::ip::tcp::socket> AcceptQueuedConnections(asio::ip::tcp::acceptor& acceptor,
                                                           int max_count);

// Sets the options of every connection. `socket_buffer_bytes` 0 leaves the sizes to the kernel.
void ConfigureSocket(int descriptor, int socket_buffer_bytes);

// Makes both ends of the socket's later connections send packets that fit any path's MTU.
void LimitSegmentSize(int descriptor);

// Returns a warning for each option of ConfigureSocket that this kernel refuses or reduces.
// A refusal of BBR is listed only if `needs_bbr`.
std::vector<std::string> ListSocketWarnings(int socket_buffer_bytes, bool needs_bbr);

// Takes as long as the system's resolver does. Throws Error.
Task<std::vector<asio::ip::tcp::endpoint>> ResolveAddress(Address address);

// Asks the HTTP proxy at the other end of `socket` for a tunnel to `address`. Throws Error.
Task<> OpenProxyTunnel(asio::ip::tcp::socket& socket, std::string address);

}  // namespace farpipe
