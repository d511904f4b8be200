#pragma once

#include <map>
#include <string>

#include "transport/connection.h"

namespace farpipe {

// The accepted connections whose TLS handshake has not finished. Anyone can open them, so their
// count is limited, and the limit must not let those clients close the handshake of a worker.
class PendingHandshakes {
 public:
  // With `max_count` connections, it first closes one: the oldest from the host that has the most,
  // and one with Connection::HasVerifiedSecret only if all have that. Returns the new one's ID.
  uint64_t AddConnection(ConnectionPtr connection, const std::string& host, size_t max_count);
  // Does nothing if the connection was removed before.
  void RemoveConnection(uint64_t id);

 private:
  using HostCounts = std::map<std::string, size_t>;
  struct Handshake {
    ConnectionPtr connection;
    HostCounts::iterator host;
  };

  HostCounts host_counts_;
  std::map<uint64_t, Handshake> handshakes_;  // The IDs ascend in the order of arrival.
  uint64_t next_id_ = 0;
};

}  // namespace farpipe
